#pragma once

#include <optional>
#include <utility>

#include "base/async.h"
#include "base/result.h"
#include "base/task.h"

namespace stripeflow {

// Starts a task that its owner can wait for with a deadline. Destruction cancels the task.
template <typename T>
class RunningTask {
 public:
  RunningTask(EventLoop& loop, Task<T> task) : done_(loop), runner_(Run(std::move(task))) {
    runner_.Start();
  }
  RunningTask(const RunningTask&) = delete;
  RunningTask& operator=(const RunningTask&) = delete;

  // Returns whether the task has finished.
  Task<bool> WaitUntil(TimePoint deadline) {
    if (!result_) co_await done_.WaitUntil(deadline);
    co_return result_.has_value();
  }
  Task<T> Wait() {
    co_await WaitUntil(TimePoint::max());
    co_return TakeResult();
  }
  // The task must have finished.
  T TakeResult() {
    SF_CHECK(result_.has_value());
    return std::move(*result_);
  }

 private:
  Task<> Run(Task<T> task) {
    T result = co_await task;
    result_.emplace(std::move(result));
    done_.NotifyAll();
  }

  Condition done_;
  std::optional<T> result_;
  Task<> runner_;
};

// Runs tasks concurrently until the first one fails. Destruction cancels the unfinished ones, so
// declare it after the objects that they use. Only one coroutine may wait.
class TaskGroup {
 public:
  explicit TaskGroup(EventLoop& loop) : changed_(loop) {}

  // Runs `task` to its first suspension. A task of this group may call it.
  void Spawn(Task<Status> task) {
    ++running_count_;
    scope_.Spawn(Run(std::move(task)));
  }

  // Waits until at most `max_running_count` tasks are unfinished, or returns the first error.
  Task<Status> Wait(std::size_t max_running_count = 0) {
    max_running_count_ = max_running_count;
    while (!IsWaitOver()) co_await changed_.Wait();
    co_return first_error_;
  }

 private:
  bool IsWaitOver() const { return !first_error_.ok() || running_count_ <= max_running_count_; }
  Task<> Run(Task<Status> task) {
    Status status = co_await task;
    --running_count_;
    if (first_error_.ok()) first_error_ = std::move(status);
    if (IsWaitOver()) changed_.NotifyAll();
  }

  Condition changed_;
  std::size_t running_count_ = 0;
  std::size_t max_running_count_ = 0;
  Status first_error_;
  TaskScope scope_;
};

}  // namespace stripeflow
