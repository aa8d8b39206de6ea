#pragma once

#include <algorithm>
#include <cstddef>
#include <list>
#include <optional>
#include <vector>

#include "base/async.h"
#include "base/result.h"
#include "base/scope_exit.h"

namespace stripeflow {

// Sends a repeatable request to one of several equivalent endpoints, starting with the one that
// answered last. An endpoint that is slow keeps its request while the next one gets a copy, so a
// paused endpoint costs `hedge_delay` and an overloaded one loses no work. Once one call has failed
// over, the waiting ones follow it.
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
  // attempts. At `deadline` it returns ETIMEDOUT with the message of the last error. The hedge
  // delay counts from `get_response_time(endpoint_index)`, if that is set and later than the
  // attempt's start.
  template <typename T>
  Task<Result<T>> Call(Function<Task<Result<T>>(std::size_t)> send, TimePoint deadline,
                       Function<TimePoint(std::size_t)> get_response_time = {}) {
    State<T> state(loop_, endpoint_count_);
    const auto registration = waiting_calls_->insert(waiting_calls_->end(), &state.changed);
    const ScopeExit unregister([&, calls = waiting_calls_] { calls->erase(registration); });
    TaskScope attempts;
    std::size_t index = state.first_index = preferred_index_;
    for (std::size_t round = 0; !state.result && loop_.Now() < deadline; ++round) {
      if (!state.is_pending[index]) attempts.Spawn(RunAttempt(state, send(index), index));
      TimePoint hedge_time = std::min(deadline, loop_.Now() + hedge_delay_);
      const std::uint64_t failover_count = failover_count_;
      const auto has_failed_over = [&] {
        return failover_count_ != failover_count && !state.is_pending[preferred_index_];
      };
      while (!state.result && state.is_pending[index] && loop_.Now() < hedge_time &&
             !has_failed_over()) {
        co_await state.changed.WaitUntil(hedge_time);
        if (get_response_time) {
          hedge_time = std::clamp(get_response_time(index) + hedge_delay_, hedge_time, deadline);
        }
      }
      index = has_failed_over() ? preferred_index_ : (index + 1) % endpoint_count_;
      if (!state.result && (round + 1) % endpoint_count_ == 0) {
        const Duration backoff =
            AddJitter(loop_, GetBackoff(round / endpoint_count_, state.is_last_error_busy));
        co_await state.changed.WaitUntil(std::min(deadline, loop_.Now() + backoff));
      }
    }
    if (state.result) co_return std::move(*state.result);
    co_return Status(ETIMEDOUT, state.last_error);
  }

  // Later calls start with the endpoint at `index`, and the waiting ones follow.
  void Prefer(std::size_t index) {
    if (std::exchange(preferred_index_, index) == index) return;
    ++failover_count_;
    for (Condition* call : *waiting_calls_) call->NotifyAll();
  }
  void PreferForLaterCalls(std::size_t index) { preferred_index_ = index; }
  std::size_t preferred_index() const { return preferred_index_; }

 private:
  template <typename T>
  struct State {
    State(EventLoop& loop, std::size_t endpoint_count)
        : is_pending(endpoint_count), changed(loop) {}
    std::size_t first_index = 0;
    std::vector<bool> is_pending;
    std::optional<Result<T>> result;
    std::string last_error = "no reply";
    bool is_last_error_busy = false;
    Condition changed;
  };

  // Each refusal takes some time of an endpoint that is overloaded, so it gets fewer retries.
  static Duration GetBackoff(std::size_t retry_count, bool is_busy) {
    return 10ms * (1 << std::min<std::size_t>(retry_count, is_busy ? 8 : 5));
  }

  template <typename T>
  Task<> RunAttempt(State<T>& state, Task<Result<T>> attempt, std::size_t index) {
    state.is_pending[index] = true;
    Result<T> result = co_await attempt;
    state.is_pending[index] = false;
    if (!result.ok() && is_retryable_(result.status())) {
      state.last_error = result.status().message();
      state.is_last_error_busy = result.status().code() == EBUSY;
    } else if (!state.result) {
      state.result.emplace(std::move(result));
      if (index != state.first_index) Prefer(index);
    }
    state.changed.NotifyAll();
  }

  EventLoop& loop_;
  std::size_t endpoint_count_;
  Duration hedge_delay_;
  ErrorPredicate is_retryable_;
  std::size_t preferred_index_ = 0;
  std::uint64_t failover_count_ = 0;
  // Shared, because a suspended call may be destroyed after this object.
  std::shared_ptr<std::list<Condition*>> waiting_calls_ = std::make_shared<std::list<Condition*>>();
};

}  // namespace stripeflow
