#pragma once

#include <coroutine>
#include <cstdlib>
#include <list>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/function.h"

namespace stripeflow {
namespace internal {

template <typename T>
struct TaskValue {
  void return_value(T result) { value.emplace(std::move(result)); }
  T TakeValue() { return std::move(*value); }
  std::optional<T> value;
};
template <>
struct TaskValue<void> {
  void return_void() {}
  void TakeValue() {}
};

}  // namespace internal

// A coroutine that starts when it is first awaited or started. Destroying a suspended Task cancels
// it: its local variables are destroyed and it never resumes.
//
// GCC 12 destroys lambdas and brace-initialized aggregates twice when they are temporaries of a
// co_await expression, and miscompiles co_await inside ?:, && and ||. Use named variables.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type;
  using Handle = std::coroutine_handle<promise_type>;

  struct FinalAwaiter : std::suspend_always {
    std::coroutine_handle<> await_suspend(Handle handle) const noexcept {
      return handle.promise().continuation;
    }
  };
  struct promise_type : internal::TaskValue<T> {
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() const { return {}; }
    FinalAwaiter final_suspend() const noexcept { return {}; }
    void unhandled_exception() const { std::terminate(); }
    std::coroutine_handle<> continuation = std::noop_coroutine();
    bool is_started = false;
  };
  struct Awaiter {
    bool await_ready() const {
      task->Start();
      return task->is_done();
    }
    void await_suspend(std::coroutine_handle<> caller) const {
      task->handle_.promise().continuation = caller;
    }
    T await_resume() const { return task->handle_.promise().TakeValue(); }
    Task* task;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  // Runs the coroutine to its first suspension, so that it proceeds concurrently with the caller.
  void Start() {
    if (!std::exchange(handle_.promise().is_started, true)) handle_.resume();
  }
  bool is_done() const { return handle_.done(); }
  Awaiter operator co_await() { return Awaiter{this}; }

 private:
  explicit Task(Handle handle) : handle_(handle) {}
  Handle handle_;
};

// Owns detached tasks and cancels the unfinished ones on destruction. Declare it after the members
// that the tasks use. A task must not destroy or cancel its own scope.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { CancelAll(); }

  // Runs `task` to its first suspension before returning.
  void Spawn(Task<> task) { Run(std::move(task)); }
  // Passes the result of `task` to `on_done`.
  template <typename T, typename Handler>
  void Spawn(Task<T> task, Handler on_done) {
    Run(Forward(std::move(task), std::move(on_done)));
  }
  void CancelAll() {
    while (!roots_.empty()) roots_.back().destroy();
  }
  std::size_t size() const { return roots_.size(); }

 private:
  using RootList = std::list<std::coroutine_handle<>>;
  struct Root {
    struct promise_type {
      promise_type(TaskScope& scope, Task<>& /*task*/)
          : roots(scope.roots_),
            position(roots.insert(roots.end(),
                                  std::coroutine_handle<promise_type>::from_promise(*this))) {}
      ~promise_type() { roots.erase(position); }
      Root get_return_object() const { return {}; }
      std::suspend_never initial_suspend() const { return {}; }
      std::suspend_never final_suspend() const noexcept { return {}; }
      void return_void() const {}
      void unhandled_exception() const { std::terminate(); }
      RootList& roots;
      RootList::iterator position;
    };
  };

  Root Run(Task<> task) { co_await task; }
  template <typename T, typename Handler>
  static Task<> Forward(Task<T> task, Handler on_done) {
    T result = co_await task;
    on_done(std::move(result));
  }

  RootList roots_;
};

// Runs `tasks` concurrently and returns their results in the same order.
template <typename T>
Task<std::vector<T>> WhenAll(std::vector<Task<T>> tasks) {
  for (Task<T>& task : tasks) task.Start();
  std::vector<T> results;
  results.reserve(tasks.size());
  for (Task<T>& task : tasks) {
    T result = co_await task;
    results.push_back(std::move(result));
  }
  co_return results;
}

inline Task<> WhenAll(std::vector<Task<>> tasks) {
  for (Task<>& task : tasks) task.Start();
  for (Task<>& task : tasks) co_await task;
}

}  // namespace stripeflow
