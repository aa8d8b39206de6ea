#pragma once

#include <algorithm>
#include <optional>

#include "base/async.h"

namespace stripeflow {

// Makes background work yield to clients. While they are active, each background task works for an
// eighth of the time, so it slows down further when its own requests queue behind theirs.
class Throttle {
 public:
  explicit Throttle(EventLoop& loop) : loop_(loop) {}

  void NoteForegroundRequest() { last_request_time_ = loop_.Now(); }
  // On a slow disk, a client's record can wait for longer than kIdleTime.
  void BeginForegroundAppend() { ++pending_append_count_; }
  void EndForegroundAppend() { --pending_append_count_; }
  bool IsForegroundActive() const {
    if (pending_append_count_ > 0) return true;
    return last_request_time_ && loop_.Now() - *last_request_time_ < kIdleTime;
  }

  // Nothing yields while `is_urgent` returns true.
  void SetUrgencyCheck(Function<bool()> is_urgent) { is_urgent_ = std::move(is_urgent); }

  // Call after a step of work that began at `start_time`.
  Task<> YieldToForeground(TimePoint start_time) const {
    return PauseUntil(GetResumeTime(start_time));
  }

  // The two halves of YieldToForeground, for work that replies before its pause.
  TimePoint GetResumeTime(TimePoint start_time) const {
    return loop_.Now() + std::min(kPauseFactor * (loop_.Now() - start_time), kMaxPause);
  }
  bool MustPause(TimePoint end_time) const {
    return IsForegroundActive() && loop_.Now() < end_time && !is_urgent_();
  }
  Task<> PauseUntil(TimePoint end_time) const {
    while (MustPause(end_time)) {
      co_await SleepUntil(loop_, std::min(end_time, loop_.Now() + kCheckInterval));
    }
  }

 private:
  static constexpr Duration kIdleTime = 500ms;
  static constexpr Duration kCheckInterval = 50ms;
  static constexpr int kPauseFactor = 7;
  static constexpr Duration kMaxPause = 5s;

  EventLoop& loop_;
  std::optional<TimePoint> last_request_time_;
  std::size_t pending_append_count_ = 0;
  Function<bool()> is_urgent_ = [] { return false; };
};

}  // namespace stripeflow
