#include "client/write/write_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <list>

#include "simulator/simulator.h"

namespace stripeflow::client {
namespace {

class WritePacerTest : public testing::Test {
 protected:
  // Ends `count` writes together, after many others with the same `latency`.
  void EndWrites(int count, Duration latency) {
    for (int index = 0; index < 1000; ++index) pacer_.RecordEnd(latency);
    simulator_.RunFor(1s);
    for (int index = 0; index < count; ++index) pacer_.RecordEnd(latency);
  }
  // Adds `count` writes, 1 ms apart.
  void AddWrites(int count) {
    for (int index = 0; index < count; ++index) {
      writes_.push_back(pacer_.WaitForStart());
      writes_.back().Start();
      simulator_.RunFor(1ms);
    }
  }
  std::ptrdiff_t CountStartedWrites() const {
    return std::ranges::count_if(writes_, &Task<>::is_done);
  }

  simulator::Simulator simulator_{1};
  simulator::Process process_{simulator_, "client"};
  WritePacer pacer_{process_.loop()};
  std::list<Task<>> writes_;
};

TEST_F(WritePacerTest, TheSuccessorsOfABatchStartWithTheLastOfThem) {
  EndWrites(20, 100ms);
  AddWrites(19);
  EXPECT_EQ(CountStartedWrites(), 0);
  AddWrites(1);
  EXPECT_EQ(CountStartedWrites(), 20);
}

TEST_F(WritePacerTest, MissingSuccessorsDelayTheOthersOnceForHalfOfTheQueueingTime) {
  EndWrites(100, 100ms);
  AddWrites(29);
  EXPECT_EQ(CountStartedWrites(), 0);
  AddWrites(5);
  EXPECT_EQ(CountStartedWrites(), 34);
}

TEST_F(WritePacerTest, NoWriteWaitsWhileWritesAreNotQueued) {
  EndWrites(100, 39ms);
  AddWrites(1);
  EXPECT_EQ(CountStartedWrites(), 1);
}

TEST_F(WritePacerTest, FewWritersNeverWait) {
  EndWrites(8, 1s);
  AddWrites(1);
  EXPECT_EQ(CountStartedWrites(), 1);
}

TEST_F(WritePacerTest, ALaterWriteDoesNotWait) {
  EndWrites(100, 1s);
  simulator_.RunFor(100ms);
  AddWrites(1);
  EXPECT_EQ(CountStartedWrites(), 1);
}

TEST_F(WritePacerTest, AFewWritesToAPausedServerDelayNoOthers) {
  EndWrites(0, 10ms);
  for (int index = 0; index < 20; ++index) pacer_.RecordEnd(1min);
  AddWrites(1);
  EXPECT_EQ(CountStartedWrites(), 1);
}

TEST_F(WritePacerTest, ACancelledWriteDoesNotBlockTheOthers) {
  EndWrites(20, 100ms);
  AddWrites(19);
  writes_.pop_front();
  AddWrites(1);
  EXPECT_EQ(CountStartedWrites(), 19);
}

}  // namespace
}  // namespace stripeflow::client
