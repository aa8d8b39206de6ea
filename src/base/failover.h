#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "base/async.h"
#include "base/result.h"

namespace stripeflow {

// Sends a repeatable request to one of several equivalent endpoints, starting with the one that
// answered last. An endpoint that is slow keeps its request while the next one gets a copy, so a
// paused endpoint costs `hedge_delay` and an overloaded one loses no work.
class Failover {
 public:
  using ErrorPredicate = bool (*)(const Status&);

  Failover(EventLoop& loop, std::size_t endpoint_count, Duration hedge_delay,
           ErrorPredicate is_retryable)
      : loop_(loop),
        endpoint_count_(endpoint_count),
        hedge_delay_(hedge_delay),
        is_retryable_(is_retryable) {
    SF_CHECK(endpoint_count > 0);
    preferred_index_ = loop.GenerateRandom() % endpoint_count;
  }

  // Returns the first result of `send(endpoint_index)` that is not retryable, and cancels the other
  // attempts. At `deadline` it returns ETIMEDOUT with the message of the last error.
  template <typename T>
  Task<Result<T>> Call(Function<Task<Result<T>>(std::size_t)> send, TimePoint deadline) {
    State<T> state(loop_, endpoint_count_);
    TaskScope attempts;
    std::size_t index = state.first_index = preferred_index_;
    for (std::size_t round = 0; !state.result && loop_.Now() < deadline; ++round) {
      if (!state.is_pending[index]) attempts.Spawn(RunAttempt(state, send(index), index));
      const TimePoint hedge_time = std::min(deadline, loop_.Now() + hedge_delay_);
      while (!state.result && state.is_pending[index] && loop_.Now() < hedge_time) {
        co_await state.changed.WaitUntil(hedge_time);
      }
      index = (index + 1) % endpoint_count_;
      if (!state.result && (round + 1) % endpoint_count_ == 0) {
        const Duration backoff = AddJitter(loop_, GetBackoff(round / endpoint_count_));
        co_await state.changed.WaitUntil(std::min(deadline, loop_.Now() + backoff));
      }
    }
    if (state.result) co_return std::move(*state.result);
    co_return Status(ETIMEDOUT, state.last_error);
  }

  // Later calls start with the endpoint at `index`.
  void Prefer(std::size_t index) { preferred_index_ = index; }

 private:
  template <typename T>
  struct State {
    State(EventLoop& loop, std::size_t endpoint_count)
        : is_pending(endpoint_count), changed(loop) {}
    std::size_t first_index = 0;
    std::vector<bool> is_pending;
    std::optional<Result<T>> result;
    std::string last_error = "no reply";
    Condition changed;
  };

  static Duration GetBackoff(std::size_t retry_count) {
    return 10ms * (1 << std::min<std::size_t>(retry_count, 5));
  }

  template <typename T>
  Task<> RunAttempt(State<T>& state, Task<Result<T>> attempt, std::size_t index) {
    state.is_pending[index] = true;
    Result<T> result = co_await attempt;
    state.is_pending[index] = false;
    if (!result.ok() && is_retryable_(result.status())) {
      state.last_error = result.status().message();
    } else if (!state.result) {
      state.result.emplace(std::move(result));
      if (index != state.first_index) preferred_index_ = index;
    }
    state.changed.NotifyAll();
  }

  EventLoop& loop_;
  std::size_t endpoint_count_;
  Duration hedge_delay_;
  ErrorPredicate is_retryable_;
  std::size_t preferred_index_ = 0;
};

}  // namespace stripeflow
