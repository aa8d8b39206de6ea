#include "check/check_options.h"

#include <gtest/gtest.h>

namespace stripeflow::check {
namespace {

TEST(CheckOptionsTest, OnlyAnExistingClusterOrSmallDisksMayBecomeFull) {
  CheckOptions options;
  EXPECT_TRUE(options.MayFillDisks());
  options.cluster_path = "/cluster";
  EXPECT_FALSE(options.MayFillDisks());
  options.layout.settings.server["capacity"] = "256MiB";
  EXPECT_TRUE(options.MayFillDisks());
  options.file_size = kMiB;
  EXPECT_FALSE(options.MayFillDisks());
}

}  // namespace
}  // namespace stripeflow::check
