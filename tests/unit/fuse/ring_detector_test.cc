#include "fuse/io_uring/ring_detector.h"

#include <fcntl.h>
#include <gtest/gtest.h>

namespace stripeflow::mount {
namespace {

TEST(RingDetectorTest, APollDuringTheProbeDoesNotDisablePolls) {
  static std::optional<RingDetector> detector;
  // Linux 6.12 advances the offset only without O_DIRECT.
  const auto probe_behavior = [](const KernelConnection& /*connection*/, int flags) {
    EXPECT_TRUE(detector->RecordPoll(1, 1, 1, POLLIN)) << "flags=" << flags;
    return std::optional(RingBehavior{.advances_offset = flags == 0, .polls_first = true});
  };
  detector.emplace().ProbeKernel({}, probe_behavior);
  EXPECT_EQ(detector->ClassifyRequest(1, 1, 1, 0), RingUse::kNone);
  EXPECT_EQ(detector->ClassifyRequest(1, 1, 1, O_DIRECT), RingUse::kFirstRequest);
}

}  // namespace
}  // namespace stripeflow::mount
