#pragma once

#include "base/async.h"
#include "server/health/stall_detector.h"

namespace stripeflow {

// In the order of severity. From kLatencyLimitExceeded on, the server is unfit to own its shard.
enum class Health : std::uint8_t {
  kGood,
  kSlow,  // Its rate in one direction is far below its peers', so clients bypass it.
  kLatencyLimitExceeded,  // It is slow, and the requests that cannot be handed off limit the calls'
                          // rate.
  kStalling,     // Its process or disk has been stopped for much more of the time than its peers'.
  kUnreachable,  // A client that reaches the other failure domains gets no answer from it.
  kDiskFull,     // Its catch-up cannot store its records, so it cannot answer reads.
  kDiskHung,     // An append or a read has been pending without any progress of its kind.
};

// Collects all evidence of a server that still renews its lease, and derives its one health state.
// One pause of the whole process is never enough evidence.
class HealthMonitor {
 public:
  struct Options {
    ServerId server_id = 0;
    SecretKey cluster_key{};
    // Whether reads wait for the catch-up after a return. They do not count as load then.
    Function<bool()> is_returning;
    // Whether the server has refused connections lately, which clients see as silence.
    Function<bool()> is_refusing;
    Function<bool()> lacks_space_for_catch_up;
    Callback on_sample;
  };

  // A condition must last for about the lease duration to make the server unfit.
  HealthMonitor(EventLoop& loop, Network& network, Store& store, const ClusterView& view,
                Options options);

  Health GetHealth() const;
  FlowHealth& writes() { return writes_; }
  FlowHealth& reads() { return reads_; }
  StallReport ReportStalls() { return stalls_.ReportStalls(); }

  void UpdateView(const ClusterView& view);
  // Call when the server starts to answer clients.
  void StartServing() { serving_start_time_ = loop_.Now(); }
  // Bracket the commit of a location record. `latency` is unset if it has failed.
  void BeginLocation();
  void EndLocation(std::optional<Duration> latency);

 private:
  Task<> Run();
  // Whether the server is slow, and its event loop's `lateness` or its location records take much
  // longer than a whole flow takes at its peers.
  bool IsBottleneck(Duration lateness);
  // A moving average, or 0 while no call has recently waited for a location record.
  Duration GetLocationLatency() const;

  EventLoop& loop_;
  Options options_;
  const Duration timeout_;
  // Shorter, because finding that the server is slow has already taken seconds.
  const Duration crawl_timeout_;
  PeerLoadSampler peer_loads_;
  FlowHealth writes_;
  FlowHealth reads_;
  StallDetector stalls_;

  Duration location_latency_{};
  std::size_t pending_location_count_ = 0;
  TimePoint last_location_time_;
  // The time for which it has been the bottleneck, less the time for which it has not.
  Duration crawl_time_{};

  std::optional<TimePoint> serving_start_time_;
  Revision unfit_revision_ = 0;
  TimePoint unreachable_end_time_;
  TaskScope tasks_;
};

}  // namespace stripeflow
