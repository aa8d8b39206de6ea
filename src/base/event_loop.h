#pragma once

#include <chrono>
#include <cstdint>
#include <utility>

#include "base/bytes.h"
#include "base/function.h"

namespace stripeflow {

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;
using std::chrono_literals::operator""min;

inline double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}
inline std::uint64_t ToMicroseconds(Duration duration) {
  return static_cast<std::uint64_t>(duration / 1us);
}

class Clock {
 public:
  virtual ~Clock() = default;
  // Monotonic time that keeps advancing while the process is paused or the host is suspended.
  virtual TimePoint Now() const = 0;
  // Nanoseconds since the Unix epoch. Only for file times, never for ordering or leases.
  virtual std::int64_t GetUnixTimeNs() const = 0;
};

// The single-threaded scheduler and the only source of time and randomness for protocol logic.
// Callbacks run one at a time and must not block. Only Post is thread-safe.
class EventLoop : public Clock {
 public:
  using TimerId = std::uint64_t;  // Never 0.

  // Runs `callback` after the events that are ready now, in the order of the Defer calls.
  virtual void Defer(Callback callback) = 0;
  // Defer, for any thread.
  virtual void Post(Callback callback) = 0;
  virtual TimerId StartTimer(TimePoint expiry, Callback callback) = 0;
  // Does nothing if the timer has already run.
  virtual void CancelTimer(TimerId id) = 0;
  // Not for secrets.
  virtual std::uint64_t GenerateRandom() = 0;
  // For nonces: cryptographically secure, except in the simulator.
  virtual void FillSecureRandom(MutableByteView bytes) = 0;
};

// A restartable timer that is cancelled on destruction.
class Timer {
 public:
  explicit Timer(EventLoop& loop) : loop_(loop) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { Cancel(); }

  // Replaces the pending callback, if any. `callback` may destroy this timer.
  void StartAt(TimePoint expiry, Callback callback) {
    Cancel();
    id_ = loop_.StartTimer(expiry, [this, callback = std::move(callback)] {
      id_ = 0;
      callback();
    });
  }
  void StartAfter(Duration delay, Callback callback) {
    StartAt(loop_.Now() + delay, std::move(callback));
  }
  void Cancel() {
    if (id_ != 0) loop_.CancelTimer(std::exchange(id_, 0));
  }
  bool is_pending() const { return id_ != 0; }

 private:
  EventLoop& loop_;
  EventLoop::TimerId id_ = 0;
};

// Member that disables an object's deferred callbacks when the object is destroyed.
class LifetimeGuard {
 public:
  LifetimeGuard() = default;
  LifetimeGuard(const LifetimeGuard&) = delete;
  LifetimeGuard& operator=(const LifetimeGuard&) = delete;

  template <typename Callable>
  auto Bind(Callable callable) const {
    return [token = GetToken(), callable = std::move(callable)](auto&&... arguments) mutable {
      if (!token.expired()) callable(std::forward<decltype(arguments)>(arguments)...);
    };
  }
  std::weak_ptr<void> GetToken() const { return token_; }

 private:
  std::shared_ptr<void> token_ = std::make_shared<char>();
};

// Returns a uniformly random duration from `delay` / 2 to `delay`.
inline Duration AddJitter(EventLoop& loop, Duration delay) {
  const auto half = static_cast<std::uint64_t>(delay.count() / 2);
  return Duration(half + loop.GenerateRandom() % (half + 1));
}

}  // namespace stripeflow
