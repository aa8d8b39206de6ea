#pragma once

#include <algorithm>
#include <optional>

#include "base/async.h"
#include "store/io/load_monitor.h"

namespace stripeflow {

// The budget of background work: the share of the time for which each task may run. It is 1 without
// clients. While they are active it is an eighth, and rises with the data that waits to be freed.
class Throttle {
 public:
  static constexpr double kMinShare = 0.125;

  explicit Throttle(EventLoop& loop) : loop_(loop) {}

  void NoteForegroundRequest() { last_request_time_ = loop_.Now(); }
  // On a slow disk, a client's record can wait for longer than kIdleTime.
  void BeginForegroundIo() { foreground_timer_.Begin(loop_.Now()); }
  void EndForegroundIo() { foreground_timer_.End(loop_.Now()); }
  // The total time in which a client has waited for the disk.
  Duration GetForegroundTime() const { return foreground_timer_.GetTotal(loop_.Now()); }
  // The total size of the reads and writes for other servers' repairs.
  void AddRepairBytes(std::uint64_t size) { repair_bytes_ += size; }
  std::uint64_t repair_bytes() const { return repair_bytes_; }
  bool IsIdleFor(Duration duration) const {
    return foreground_timer_.count() == 0 &&
           (!last_request_time_ || loop_.Now() - *last_request_time_ >= duration);
  }
  bool IsForegroundActive() const { return !IsIdleFor(kIdleTime); }

  // New files leave an acting owner out, so it learns of clients from the replies of its delegates.
  void NoteDelegateReply(bool has_clients) {
    if (has_clients) last_active_reply_time_ = loop_.Now();
    are_delegates_active_ =
        last_active_reply_time_ && loop_.Now() - *last_active_reply_time_ < kIdleTime;
  }
  bool IsClusterActive() const { return are_delegates_active_ || IsForegroundActive(); }

  // The share reaches 1 when `reclaimable_bytes` is half of `available_bytes`.
  void SetBacklog(std::uint64_t reclaimable_bytes, std::uint64_t available_bytes) {
    backlog_share_ = std::clamp(2.0 * reclaimable_bytes / (available_bytes + 1), kMinShare, 1.0);
  }
  // The share while clients are active.
  double backlog_share() const { return backlog_share_; }
  // `min_share` is the backlog share of another server, for work on its behalf.
  double GetShare(double min_share = 0) const {
    return IsForegroundActive() ? std::max(backlog_share_, min_share) : 1;
  }

  // When a task may continue after a step from `start_time` to `end_time`.
  static TimePoint GetResumeTime(TimePoint start_time, TimePoint end_time, double share) {
    const auto pause =
        std::chrono::duration_cast<Duration>((end_time - start_time) * (1 / share - 1));
    return end_time + std::min(pause, kMaxPause);
  }
  // Call after a step of work that began at `start_time`.
  Task<> YieldToForeground(TimePoint start_time, double min_share = 0) const {
    const TimePoint end_time = loop_.Now();
    while (true) {
      const TimePoint resume_time = GetResumeTime(start_time, end_time, GetShare(min_share));
      if (loop_.Now() >= resume_time) co_return;
      co_await SleepUntil(loop_, std::min(resume_time, loop_.Now() + kCheckInterval));
    }
  }

  // How often a pause checks whether the share has risen.
  static constexpr Duration kCheckInterval = 50ms;

 private:
  static constexpr Duration kIdleTime = 500ms;
  static constexpr Duration kMaxPause = 5s;

  EventLoop& loop_;
  std::optional<TimePoint> last_request_time_;
  std::optional<TimePoint> last_active_reply_time_;
  bool are_delegates_active_ = true;  // As of the latest reply.
  BusyTimer foreground_timer_;
  std::uint64_t repair_bytes_ = 0;
  double backlog_share_ = kMinShare;
};

}  // namespace stripeflow
