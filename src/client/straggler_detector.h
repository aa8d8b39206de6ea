#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/event_loop.h"
#include "protocol/data_messages.h"

namespace stripeflow::client {

// Finds slow servers by comparing their latest load reports for one direction. A long queue alone
// is not slow: a server is slow when it has a queue and its service rate is far below the
// median. A new process can use it during its first call.
class StragglerDetector {
 public:
  // Differences in expected time below this are noise.
  static constexpr Duration kDelayMargin = 30ms;
  // A server stays slow for this long after its last slow report, unless its rate recovers.
  static constexpr Duration kSlowDuration = 30s;
  // A server becomes slow only in a comparison of this many reports of at most this age. Loads from
  // different times differ on every server.
  static constexpr std::size_t kSampleSize = 5;
  static constexpr Duration kMaxReportAge = 500ms;
  // Its reports must stay slow for a time that grows with the queues, within these bounds. Rates
  // scatter widely during the first seconds of a large job.
  static constexpr Duration kMinConfirmationTime = 500ms;
  static constexpr Duration kMaxConfirmationTime = 15s;

  explicit StragglerDetector(const Clock& clock) : clock_(clock) {}

  void AddReport(ServerId server, const LoadReport& load);
  void RecordFlowTime(ServerId server, Duration flow_time);

  // Whether a flow that has waited for `wait_time` justifies a probe: the rate of `server` is
  // unknown or very low, or the wait far exceeds both its reported delay and its previous flow.
  bool NeedsReport(ServerId server, Duration wait_time);
  bool IsSlow(ServerId server);
  // Whether the latest reports, however old, suggest that `server` is very slow.
  bool IsSuspect(ServerId server);
  // Whether `server` is slow and would need over half of the median server's time for its queue and
  // `size` more bytes. With a shorter queue it is not bypassed, so it keeps the share that it can
  // sustain, and the small records that every call needs from it do not wait long.
  bool ShouldBypass(ServerId server, std::uint64_t size);

  // Whether to give `server` a flow of `size` bytes in spite of ShouldBypass. An idle server gets
  // one now and then, because it cannot otherwise measure that it has recovered.
  bool StartTrial(ServerId server, std::uint64_t size);

  // The time that `server` needs for its queue and `size` more bytes. 0 if it never reported.
  Duration GetExpectedTime(ServerId server, std::uint64_t size = 0) const;
  // The rate of `server` over the median rate. 0 if either is unknown.
  double GetRateFraction(ServerId server);
  Duration GetMedianDelay() { return GetMedian().delay; }
  bool HasCurrentMedian();
  std::size_t server_count() const { return servers_.size(); }

 private:
  struct Load {
    Duration GetExpectedTime(std::uint64_t size) const;
    bool IsSlowerThan(const Load& median, double rate_fraction) const;

    Duration delay{};
    double bytes_per_second = 0;  // 0 if unknown.
  };
  // Consecutive reports below a rate threshold.
  struct ReportRun {
    // Adds a report and returns the duration of the run.
    Duration Extend(TimePoint report_time);

    std::optional<TimePoint> first_time;
    TimePoint last_time;
  };
  struct Server {
    Load load;
    TimePoint report_time;
    Duration last_flow_time{};
    ReportRun slow_run;
    ReportRun very_slow_run;
    TimePoint slow_until;
    TimePoint next_trial_time;
  };

  const Load& GetMedian();

  const Clock& clock_;
  std::map<ServerId, Server> servers_;
  Load median_;
  TimePoint median_expiry_;
  bool has_current_median_ = false;
};

}  // namespace stripeflow::client
