#pragma once

#include <cstdint>
#include <map>

#include "base/event_loop.h"
#include "protocol/data_messages.h"

namespace stripeflow::client {

// Finds slow servers by comparing their latest load reports for one direction. A long queue alone
// is not slow: a server is slow when its queue is longer and its service rate lower than the
// median's. It needs no history, so a new process can use it during its first call.
class StragglerDetector {
 public:
  // A server whose expected time is within this margin of the median's keeps its requests.
  static constexpr Duration kDelayMargin = 30ms;
  // A server stays slow for at least this long after its last slow report.
  static constexpr Duration kMinSlowDuration = 3s;

  explicit StragglerDetector(const Clock& clock) : clock_(clock) {}

  void AddReport(ServerId server, const LoadReport& load);

  bool IsSlow(ServerId server);
  // Whether `server` is slow and would finish `size` more bytes later than the median server. A
  // slow server with a short queue is not bypassed, so it keeps the share that it can sustain.
  bool ShouldBypass(ServerId server, std::uint64_t size);

  // The time that `server` needs for its queue and `size` more bytes. 0 if it never reported.
  Duration GetExpectedTime(ServerId server, std::uint64_t size = 0) const;
  Duration GetMedianDelay() { return GetMedian().delay; }
  std::size_t server_count() const { return servers_.size(); }

 private:
  struct Load {
    Duration GetExpectedTime(std::uint64_t size) const;
    Duration delay{};
    double bytes_per_second = 0;  // 0 if unknown.
  };
  struct Server {
    Load load;
    TimePoint report_time;
    TimePoint slow_until;
  };

  const Load& GetMedian();

  const Clock& clock_;
  std::map<ServerId, Server> servers_;
  Load median_;
  bool is_median_current_ = true;
};

}  // namespace stripeflow::client
