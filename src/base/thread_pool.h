#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/event_loop.h"
#include "base/executor.h"
#include "base/result.h"

namespace stripeflow {

// The production Executor. It starts a thread only when all others are busy. Use and destroy it on
// `loop`, which must outlive it. The caller bounds the number of queued jobs.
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

  Status StartThread();
  void RunJobs();
  void DeliverCompletions();

  EventLoop& loop_;
  const std::string name_;
  const std::size_t max_thread_count_;
  std::vector<std::thread> threads_;
  LifetimeGuard guard_;

  std::mutex mutex_;
  std::condition_variable job_available_;
  std::deque<Job> queued_;
  std::vector<Job> finished_;
  std::size_t running_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace stripeflow
