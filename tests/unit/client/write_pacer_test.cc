#include "client/write_pacer.h"

#include <gtest/gtest.h>

#include <list>

#include "simulator/simulator.h"

namespace stripeflow::client {
namespace {

class WritePacerTest : public testing::Test {
 protected:
  struct Slice {
    explicit Slice(WritePacer& pacer) : entry(pacer), start(entry.WaitForBatch()) { start.Start(); }
    WritePacer::Entry entry;
    Task<> start;
  };

  // Leaves `running_count` slices running, after one that took `duration`.
  void StartSlices(std::size_t running_count, Duration duration) {
    for (std::size_t index = 0; index <= running_count; ++index) running_.emplace_back(pacer_);
    simulator_.RunFor(duration);
    running_.pop_front();
  }
  bool IsStartedAfter(const Slice& slice, Duration delay) {
    simulator_.RunFor(delay);
    return slice.start.is_done();
  }

  simulator::Simulator simulator_{1};
  simulator::Process process_{simulator_, "client"};
  WritePacer pacer_{process_.loop()};
  std::list<Slice> running_;
  std::list<Slice> waiting_;
};

TEST_F(WritePacerTest, SlicesDoNotWaitWhileOthersFinishQuickly) {
  StartSlices(100, 15ms);
  EXPECT_TRUE(waiting_.emplace_back(pacer_).start.is_done());
}

TEST_F(WritePacerTest, ALoneWriterNeverWaits) {
  StartSlices(0, 10s);
  EXPECT_TRUE(waiting_.emplace_back(pacer_).start.is_done());
}

TEST_F(WritePacerTest, AFullBatchStartsAtOnce) {
  StartSlices(100, 1s);
  while (waiting_.size() + 1 < WritePacer::kMaxBatchSize) waiting_.emplace_back(pacer_);
  EXPECT_FALSE(IsStartedAfter(waiting_.front(), 1ms));
  waiting_.emplace_back(pacer_);
  EXPECT_TRUE(IsStartedAfter(waiting_.front(), 1ms));
}

TEST_F(WritePacerTest, AtMostHalfOfTheSlicesWait) {
  StartSlices(3, 1s);
  waiting_.emplace_back(pacer_);
  waiting_.emplace_back(pacer_);
  EXPECT_FALSE(IsStartedAfter(waiting_.front(), 1ms));
  running_.pop_front();
  EXPECT_TRUE(IsStartedAfter(waiting_.front(), 1ms));
}

TEST_F(WritePacerTest, StalledSlicesDelayOthersByAFractionOfTheLatency) {
  StartSlices(100, 100ms);
  const Slice& slice = waiting_.emplace_back(pacer_);
  EXPECT_FALSE(IsStartedAfter(slice, 9ms));
  EXPECT_TRUE(IsStartedAfter(slice, 2ms));
}

TEST_F(WritePacerTest, ACancelledSliceNoLongerCounts) {
  StartSlices(2, 1s);
  waiting_.emplace_back(pacer_);
  waiting_.clear();
  EXPECT_FALSE(IsStartedAfter(waiting_.emplace_back(pacer_), 1ms));
}

}  // namespace
}  // namespace stripeflow::client
