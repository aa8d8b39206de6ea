#include "fuse/data/write_routing.h"

#include <gtest/gtest.h>

namespace stripeflow::mount {
namespace {

TEST(WriteRoutingTest, BusyLoopsGetMoreUpToTheLimit) {
  EXPECT_EQ(ChooseLoopCount(/*loop_count=*/0, /*busy_loop_count=*/0, /*max_loop_count=*/8), 1);
  EXPECT_EQ(ChooseLoopCount(1, 1.0, 8), 2);
  EXPECT_EQ(ChooseLoopCount(6, 6.0, 8), 8);
  EXPECT_EQ(ChooseLoopCount(6, 6.0, 7), 7);
  EXPECT_EQ(ChooseLoopCount(1, 1.0, 1), 1);
}

TEST(WriteRoutingTest, TheCountFallsOnlyWellBelowTheLoadThatRaisedIt) {
  EXPECT_EQ(ChooseLoopCount(1, 0.8, 8), 1);
  EXPECT_EQ(ChooseLoopCount(2, 0.8, 8), 2);
  EXPECT_EQ(ChooseLoopCount(2, 0.3, 8), 1);
  // The wait times of other threads are sampled at slightly different times.
  EXPECT_EQ(ChooseLoopCount(8, -0.01, 8), 1);
}

}  // namespace
}  // namespace stripeflow::mount
