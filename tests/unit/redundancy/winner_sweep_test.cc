#include "redundancy/reconciler/winner_sweep.h"

#include <gtest/gtest.h>

namespace stripeflow {
namespace {

// After a rollback the original may be corrupt, and only the copy still has a group.
TEST(WinnerSweepTest, MissingTrimmedCopyWinsOverItsStoredOriginal) {
  constexpr ServerId kHome = 1;
  const Version version = MakeStamp(1, 9);
  RangeSnapshot snapshot;
  snapshot.fragments.resize(2);
  snapshot.fragments[0].entry = {{.home = kHome, .version = version, .extents = {{0, 8192}}}};
  snapshot.fragments[1].entry = {
      {.home = kHome, .version = version, .tag = version + 1, .extents = {{0, 4096}}},
      FragmentState::kMissing};
  WinnerSweep sweep(snapshot, kHome);
  std::uint64_t end = 4096;
  const WinnerSweep::Candidate* winner = sweep.FindWinner(0, end);
  ASSERT_NE(winner, nullptr);
  EXPECT_EQ(winner->fragment_index, 1);
}

}  // namespace
}  // namespace stripeflow
