#include "base/async.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/scope_exit.h"
#include "net/epoll_loop.h"

namespace stripeflow {
namespace {

class AsyncTest : public ::testing::Test {
 protected:
  void RunFor(Duration duration) {
    loop_->StartTimer(loop_->Now() + duration, [this] { loop_->Stop(); });
    loop_->Run();
  }

  std::unique_ptr<EpollLoop> loop_ = *EpollLoop::Create();
};

TEST_F(AsyncTest, CancelledTaskRunsDestructorsAndNeverResumes) {
  Condition condition(*loop_);
  std::vector<std::string> events;
  const auto wait = [&]() -> Task<> {
    const ScopeExit on_exit([&] { events.emplace_back("destroyed"); });
    co_await condition.Wait();
    events.emplace_back("resumed");
  };
  TaskScope scope;
  scope.Spawn(wait());
  condition.NotifyAll();
  scope.CancelAll();
  RunFor(1ms);
  EXPECT_THAT(events, ::testing::ElementsAre("destroyed"));
}

TEST_F(AsyncTest, ConditionResumesItsRemainingWaitersInOrderAfterAMove) {
  Condition condition(*loop_);
  std::vector<int> order;
  const auto wait = [&](int index) -> Task<> {
    co_await condition.Wait();
    order.push_back(index);
  };
  TaskScope cancelled;
  TaskScope scope;
  for (int index = 0; index < 5; ++index) (index % 2 == 0 ? cancelled : scope).Spawn(wait(index));
  cancelled.CancelAll();
  scope.Spawn(wait(5));
  Condition(std::move(condition)).NotifyAll();
  RunFor(1ms);
  EXPECT_THAT(order, ::testing::ElementsAre(1, 3, 5));
}

TEST_F(AsyncTest, WaiterTimesOutAfterItsConditionIsDestroyed) {
  auto condition = std::make_unique<Condition>(*loop_);
  Task<bool> wait = condition->WaitUntil(loop_->Now() + 1ms);
  wait.Start();
  condition.reset();
  EXPECT_FALSE(loop_->RunTask(std::move(wait)));
}

TEST_F(AsyncTest, PromiseKeepsItsFirstValueAndTimesOutWithoutOne) {
  const Promise<int> promise(*loop_);
  EXPECT_EQ(loop_->RunTask(promise.WaitUntil(loop_->Now() + 1ms)), std::nullopt);
  promise.Set(1);
  promise.Set(2);
  EXPECT_EQ(loop_->RunTask(promise.Wait()), 1);
}

TEST_F(AsyncTest, SemaphorePassesThePermitOfACancelledWaiterOn) {
  Semaphore semaphore(*loop_, 1);
  std::vector<int> order;
  const auto acquire = [&](int index) -> Task<> {
    const Semaphore::Permit permit = co_await semaphore.Acquire();
    order.push_back(index);
  };
  Semaphore::Permit held = loop_->RunTask(semaphore.Acquire());
  TaskScope cancelled;
  TaskScope scope;
  cancelled.Spawn(acquire(1));
  scope.Spawn(acquire(2));
  scope.Spawn(acquire(3));
  held.reset();
  cancelled.CancelAll();
  RunFor(1ms);
  EXPECT_THAT(order, ::testing::ElementsAre(2, 3));
}

TEST_F(AsyncTest, ForEachConcurrentlyRespectsItsLimit) {
  int running_count = 0;
  int peak_count = 0;
  std::size_t index_sum = 0;
  TaskScope scope;
  scope.Spawn(ForEachConcurrently(10, 3, [&](std::size_t index) -> Task<> {
    peak_count = std::max(peak_count, ++running_count);
    co_await SleepFor(*loop_, 1ms);
    --running_count;
    index_sum += index;
  }));
  while (scope.size() > 0) RunFor(1ms);
  EXPECT_EQ(peak_count, 3);
  EXPECT_EQ(index_sum, 45U);
}

}  // namespace
}  // namespace stripeflow
