#pragma once

#include <coroutine>
#include <list>
#include <memory>
#include <optional>
#include <utility>

#include "base/event_loop.h"
#include "base/task.h"

// Awaitable primitives for one event loop. A waiter always resumes from the loop, never inside the
// call that wakes it, and may be cancelled at any suspension.
namespace stripeflow {

// Suspends until `expiry`. An expiry in the past still yields to the loop.
Task<> SleepUntil(EventLoop& loop, TimePoint expiry);
inline Task<> SleepFor(EventLoop& loop, Duration delay) {
  return SleepUntil(loop, loop.Now() + delay);
}

// Resumes after the callbacks that are deferred now, without a timer.
Task<> YieldToLoop(EventLoop& loop);

// A condition variable. Waiters check their predicate again after waking.
class Condition {
 public:
  // One suspension until a notification. As a local variable of the waiting coroutine it needs no
  // allocation, and cancellation withdraws it.
  class Waiter : public std::suspend_always {
   public:
    explicit Waiter(Condition& condition);
    Waiter(const Waiter&) = delete;
    Waiter& operator=(const Waiter&) = delete;
    ~Waiter();

    // Also resumes the coroutine at `deadline`.
    void SetDeadline(TimePoint deadline);
    void await_suspend(std::coroutine_handle<> caller) { handle_ = caller; }
    bool is_notified() const { return is_notified_; }

   private:
    friend class Condition;
    class Resumption;

    void Unlink();

    Condition* condition_;  // Null unless this is in its list.
    Waiter* previous_;
    Waiter* next_ = nullptr;
    Resumption* resumption_ = nullptr;  // In the loop's queue.
    std::coroutine_handle<> handle_;
    Timer timer_;
    bool is_notified_ = false;
  };

  explicit Condition(EventLoop& loop) : loop_(loop) {}
  Condition(Condition&& other) noexcept;
  ~Condition();

  // Returns false if `deadline` passed before a notification.
  Task<bool> WaitUntil(TimePoint deadline);
  Task<> Wait();
  void NotifyAll();

 private:
  EventLoop& loop_;
  Waiter* first_ = nullptr;
  Waiter* last_ = nullptr;
};

// Carries one value from a callback to a coroutine. Copies share the value.
template <typename T>
class Promise {
 public:
  explicit Promise(EventLoop& loop) : state_(std::make_shared<State>(loop)) {}

  // Only the first call has an effect.
  template <typename Source = T>
  void Set(Source&& value) const {
    if (state_->value) return;
    state_->value.emplace(std::forward<Source>(value));
    state_->condition.NotifyAll();
  }
  bool is_set() const { return state_->value.has_value(); }
  // Moves the value out, so only one coroutine may wait.
  Task<T> Wait() const { return WaitForValue(state_); }
  // Returns nullopt if `deadline` passed first.
  Task<std::optional<T>> WaitUntil(TimePoint deadline) const {
    return WaitForValueUntil(state_, deadline);
  }

 private:
  struct State {
    explicit State(EventLoop& loop) : condition(loop) {}
    Condition condition;
    std::optional<T> value;
  };
  static Task<T> WaitForValue(std::shared_ptr<State> state) {
    if (!state->value) {
      Condition::Waiter waiter(state->condition);
      co_await waiter;
    }
    co_return std::move(*state->value);
  }
  static Task<std::optional<T>> WaitForValueUntil(std::shared_ptr<State> state,
                                                  TimePoint deadline) {
    if (!state->value) {
      Condition::Waiter waiter(state->condition);
      waiter.SetDeadline(deadline);
      co_await waiter;
    }
    co_return std::move(state->value);
  }

  std::shared_ptr<State> state_;
};

// A counting semaphore that serves waiters in arrival order. It must outlive its permits and
// waiters.
class Semaphore {
 public:
  struct Releaser {
    void operator()(Semaphore* semaphore) const { semaphore->Release(); }
  };
  // Released on destruction.
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  Semaphore(EventLoop& loop, std::size_t permit_count) : loop_(loop), free_count_(permit_count) {}

  Task<Permit> Acquire();

 private:
  struct Waiter;
  void Release();

  EventLoop& loop_;
  std::size_t free_count_;
  std::list<Waiter*> waiters_;
};

// Runs `run(0)` to `run(count - 1)`, at most `concurrency` at a time.
Task<> ForEachConcurrently(std::size_t count, std::size_t concurrency,
                           Function<Task<>(std::size_t)> run);

}  // namespace stripeflow
