#include "base/thread_pool.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <atomic>
#include <latch>

#include "base/async.h"
#include "net/epoll_loop.h"

namespace stripeflow {
namespace {

// The later rounds find idle threads, of which the loop wakes only one.
TEST(ThreadPoolTest, RunsAsManyBlockedJobsAtOnceAsItHasThreads) {
  constexpr int kThreadCount = 6;
  const std::unique_ptr<EpollLoop> loop = *EpollLoop::Create();
  ThreadPool pool(*loop, "test", kThreadCount);
  for (int round = 0; round < 100; ++round) {
    const int job_count = 1 + round % kThreadCount;
    std::latch all_started(job_count);
    int finished_count = 0;
    const Promise<bool> done(*loop);
    for (int index = 0; index < job_count; ++index) {
      pool.Run([&] { all_started.arrive_and_wait(); },
               [&] {
                 if (++finished_count == job_count) done.Set(true);
               });
    }
    ASSERT_TRUE(loop->RunTask(done.WaitUntil(loop->Now() + 1min))) << "round=" << round;
  }
}

TEST(ThreadPoolTest, StartsAThreadForAQueuedJobOnceThatIsPossibleAgain) {
  const std::unique_ptr<EpollLoop> loop = *EpollLoop::Create();
  std::latch second_started(1);
  ThreadPool pool(*loop, "test", 2);
  ASSERT_TRUE(pool.EnsureThread().ok());
  // No thread can have this stack.
  pthread_attr_t attributes;
  std::size_t stack_size = 0;
  ::pthread_getattr_default_np(&attributes);
  ::pthread_attr_getstacksize(&attributes, &stack_size);
  ::pthread_attr_setstacksize(&attributes, std::size_t{1} << 60);
  ::pthread_setattr_default_np(&attributes);
  const Promise<bool> done(*loop);
  pool.Run([&] { second_started.wait(); }, [&] { done.Set(true); });
  pool.Run([&] { second_started.count_down(); }, [] {});
  ::pthread_attr_setstacksize(&attributes, stack_size);
  ::pthread_setattr_default_np(&attributes);
  ::pthread_attr_destroy(&attributes);
  const bool is_done = loop->RunTask(done.WaitUntil(loop->Now() + 1min)).has_value();
  EXPECT_TRUE(is_done);
  if (!is_done) second_started.count_down();
}

TEST(ThreadPoolTest, EndsIdleThreadsAndStartsOthersLater) {
  constexpr int kThreadCount = 20;
  static std::atomic<int> live_count = 0;
  struct ThreadCounter {
    ThreadCounter() { ++live_count; }
    ~ThreadCounter() { --live_count; }
  };
  const std::unique_ptr<EpollLoop> loop = *EpollLoop::Create();
  ThreadPool pool(*loop, "test", kThreadCount);
  for (int round = 0; round < 2; ++round) {
    std::latch all_started(kThreadCount);
    int finished_count = 0;
    for (int index = 0; index < kThreadCount; ++index) {
      pool.Run(
          [&] {
            thread_local const ThreadCounter counter;
            all_started.arrive_and_wait();
          },
          [&] { ++finished_count; });
    }
    const TimePoint deadline = loop->Now() + 1min;
    while ((finished_count < kThreadCount || live_count > 1) && loop->Now() < deadline)
      loop->RunTask(Promise<bool>(*loop).WaitUntil(loop->Now() + 10ms));
    ASSERT_EQ(finished_count, kThreadCount);
    ASSERT_EQ(live_count, 1);
  }
}

}  // namespace
}  // namespace stripeflow
