#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/connections/flow_window.h"
#include "client/write/staging.h"
#include "simulator/simulator.h"

namespace stripeflow::client {
namespace {

using testing::ElementsAre;

class WaitOrderTest : public testing::Test {
 protected:
  static constexpr std::size_t kSliceSize = 64;
  static constexpr int kSliceCountPerServer = 4;

  // Slices are named by their start times, unless those are equal.
  void StartSlice(int id, const std::vector<ServerId>& servers, std::optional<int> start_ms = {}) {
    std::vector<StagingLimiter::AccountId> accounts;
    for (const ServerId server : servers)
      accounts.emplace_back(server, StagingLimiter::Role::kHome);
    tasks_[id].Spawn(StageSlice(id, accounts, TimePoint() + start_ms.value_or(id) * 1ms));
  }
  void FillServer(ServerId server, int first_id) {
    for (int id = first_id; id < first_id + kSliceCountPerServer; ++id) StartSlice(id, {server});
    admitted_.clear();
  }
  void EndSlice(int id) {
    tasks_.erase(id);
    simulator_.RunFor(1ms);
  }
  void StartFlow(int id) { tasks_[id].Spawn(OpenFlow(id)); }

  Task<> StageSlice(int id, std::vector<StagingLimiter::AccountId> accounts, TimePoint start_time) {
    co_await limiter_.WaitForCapacity(accounts, start_time);
    std::vector<StagingLimiter::Charge> charges;
    for (const auto& account : accounts)
      charges.push_back(limiter_.AddCharge(account, kSliceSize, start_time));
    admitted_.push_back(id);
    co_await SleepFor(process_.loop(), 1min);
  }
  Task<> OpenFlow(int id) {
    const FlowWindow::Permit permit = co_await window_.Acquire(TimePoint() + id * 1ms);
    admitted_.push_back(id);
    co_await SleepFor(process_.loop(), 1min);
  }

  simulator::Simulator simulator_{1};
  simulator::Process process_{simulator_, "client"};
  StagingLimiter limiter_{process_.loop(), kSliceCountPerServer* kSliceSize};
  FlowWindow window_{process_.loop(), 1};
  std::vector<int> admitted_;
  std::map<int, TaskScope> tasks_;
};

TEST_F(WaitOrderTest, NewSliceDoesNotTakeTheRoomOfAWaiter) {
  FillServer(0, 0);
  StartSlice(10, {0});
  tasks_.erase(0);
  StartSlice(11, {0});
  simulator_.RunFor(1ms);
  EXPECT_THAT(admitted_, ElementsAre(10));
}

TEST_F(WaitOrderTest, SliceKeepsItsTurnAtItsNextServer) {
  FillServer(0, 0);
  FillServer(1, 4);
  StartSlice(10, {0, 1});
  StartSlice(11, {1});
  EndSlice(0);
  EndSlice(4);
  EXPECT_THAT(admitted_, ElementsAre(10));
}

TEST_F(WaitOrderTest, WaiterBlocksNoOtherServerAndIsNotBlockedByLaterSlices) {
  FillServer(0, 0);
  StartSlice(10, {0, 1});
  for (int id = 11; id <= 15; ++id) StartSlice(id, {1});
  EXPECT_THAT(admitted_, ElementsAre(11, 12, 13, 14));
  EndSlice(0);
  EXPECT_THAT(admitted_, ElementsAre(11, 12, 13, 14, 10));
}

TEST_F(WaitOrderTest, OvertakenSlicesExceedTheLimitByAtMostHalf) {
  FillServer(0, 0);
  for (int id = 10; id < 14; ++id) StartSlice(id, {0, 1});
  FillServer(1, 20);
  for (int id = 0; id < kSliceCountPerServer; ++id) EndSlice(id);
  EXPECT_THAT(admitted_, ElementsAre(10, 11));
  EndSlice(20);
  EXPECT_THAT(admitted_, ElementsAre(10, 11, 12));
}

TEST_F(WaitOrderTest, SlicesWithEqualStartTimesDoNotYieldToEachOtherForever) {
  FillServer(0, 0);
  FillServer(1, 4);
  for (int id = 10; id < 14; ++id) {
    const ServerId first = id % 2;
    StartSlice(id, {first, 1 - first}, /*start_ms=*/10);
  }
  for (int id = 0; id < 2 * kSliceCountPerServer; ++id) tasks_.erase(id);
  simulator_.RunFor(1ms);
  EXPECT_EQ(admitted_.size(), 4);
}

TEST_F(WaitOrderTest, CancelledWaiterPassesItsTurnOn) {
  FillServer(0, 0);
  StartSlice(10, {0});
  StartSlice(11, {0});
  tasks_.erase(0);
  EndSlice(10);
  EXPECT_THAT(admitted_, ElementsAre(11));
}

TEST_F(WaitOrderTest, WindowServesTheOldestSliceFirst) {
  for (const int id : {5, 8, 7, 2, 3}) StartFlow(id);
  tasks_.erase(5);
  StartFlow(9);
  for (const int id : {2, 3, 7, 8}) EndSlice(id);  // 2 is cancelled after its notification.
  EXPECT_THAT(admitted_, ElementsAre(5, 3, 7, 8, 9));
}

}  // namespace
}  // namespace stripeflow::client
