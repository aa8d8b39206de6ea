#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/event_loop.h"
#include "base/executor.h"
#include "base/result.h"

namespace stripeflow {

// The production Executor. It starts a thread only when all others are busy, and ends all but one
// once they have been idle for some seconds. Use and destroy it on `loop`, which must outlive it.
// The caller bounds the number of queued jobs.
//
// A wake-up costs more than a short job. So the loop wakes one thread for all jobs of its current
// events, and each thread that leaves a job in the queue wakes the next before it starts its own.
class ThreadPool final : public Executor {
 public:
  // `name` is the threads' name in profiles, at most 15 characters.
  ThreadPool(EventLoop& loop, std::string name, std::size_t max_thread_count);
  ~ThreadPool() override;

  // Starts the first thread, unless there is one. Run aborts if it has no thread and cannot start
  // one, so call this first where that must be an error.
  Status EnsureThread();
  // The CPU time that its threads have used.
  Duration GetCpuTime();
  void Run(Callback work, Callback on_done) override;

 private:
  struct Job {
    Callback work;
    Callback on_done;
  };

  struct Worker {
    std::thread thread;
    std::condition_variable wakeup;
    bool is_idle = false;
    bool is_retired = false;
  };

  Status StartThread();
  // Ends the threads that have stayed idle since the previous call.
  void RetireIdleThreads();
  // Releases `lock`.
  void WakeWorkerIfNeeded(std::unique_lock<std::mutex>& lock);
  void RunJobs(Worker& worker);
  void DeliverCompletions();

  EventLoop& loop_;
  const std::string name_;
  const std::size_t max_thread_count_;
  std::list<Worker> workers_;
  std::list<Worker> retired_workers_;  // They are joined later, so that the loop does not wait.
  Duration retired_cpu_time_{};
  Timer retirement_timer_{loop_};
  bool is_wakeup_deferred_ = false;
  LifetimeGuard guard_;

  std::mutex mutex_;
  // The last one is woken first, because its stack and heap are the likeliest to be cached.
  std::vector<Worker*> idle_workers_;
  std::size_t min_idle_count_ = 0;
  // Whether a worker has been woken, and has not yet looked at the queue.
  bool is_waking_ = false;
  std::deque<Job> queued_;
  std::vector<Job> finished_;
  std::size_t running_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace stripeflow
