#pragma once

#include <array>
#include <optional>

#include "protocol/data_messages.h"
#include "server/health/load_meter.h"

namespace stripeflow {

// Decides, for one direction, whether this server is slow and which flows clients should take
// elsewhere. A long queue alone is not slow: the service rate must also be far below that of the
// other servers. The measurements behind the limits are in journal/straggler-detection.md.
class StragglerDetector {
 public:
  // Returns the median load of other servers, or nullopt while none is known. It is called only
  // while this server has a queue or is slow.
  using PeerLoadSource = Function<std::optional<Load>()>;

  // Each count is a part of the one before it.
  struct BufferUsage {
    std::uint32_t used_count = 0;
    std::uint32_t in_transit_count = 0;  // Their data is on its way from or to a client.
    std::uint32_t idle_count = 0;        // That client has made no progress lately.
  };

  // `load` must outlive the detector.
  StragglerDetector(const Clock& clock, const LoadMeter& load, PeerLoadSource get_peer_load)
      : clock_(clock), load_(load), get_peer_load_(std::move(get_peer_load)) {}

  // Makes the server slow on other evidence than its rate.
  void MarkSlow();
  // Records the time from the arrival of an ordinary flow to its completion.
  void RecordFlowLatency(Duration latency);
  // Call it about every 100 ms while there are flows, which belong to `client_count` clients.
  void Update(const BufferUsage& buffers, std::size_t client_count);
  // Whether to bypass a new flow of `size` bytes. A slow server keeps the flows that it can finish
  // about as soon as the other servers finish theirs, so it stays busy and delays no call.
  bool DecideBypass(std::uint64_t size);
  // Whether the admitted flows should be bypassed too, because their backlog is far too long.
  bool IsBacklogExcessive() const;
  // Whether most of the backlog has lately been on the link rather than at the disk.
  bool IsLimitedByLink() const { return 2 * mean_in_transit_count_ > mean_used_count_; }
  bool IsSlow() const { return clock_.Now() < slow_end_time_; }
  LoadReport GetReport() const;

 private:
  // Measures for how long a condition has held in consecutive updates.
  class ConditionTimer {
   public:
    // Returns whether `condition` has held for `duration`.
    bool Update(bool condition, TimePoint now, Duration duration);

   private:
    std::optional<TimePoint> start_time_;
    TimePoint update_time_;
  };

  // Returns whether the load of the peers is known.
  bool UpdatePeerLoad();
  // `fraction` is this server's rate over that of its peers.
  void CompareRates(double fraction, bool are_flows_late, Duration min_confirmation_time);
  Duration GetDelayLimit() const;

  const Clock& clock_;
  const LoadMeter& load_;
  const PeerLoadSource get_peer_load_;
  Load peer_load_;
  TimePoint peer_load_time_;
  // Of the flows that completed since the last update.
  Duration total_latency_{};
  std::int64_t completed_count_ = 0;
  std::array<ConditionTimer, 3> low_rates_;  // One for each threshold.
  ConditionTimer recovered_rate_;
  TimePoint slow_end_time_;
  TimePoint last_admission_time_;
  double mean_used_count_ = 0;
  double mean_in_transit_count_ = 0;
};

// The flows of one direction report here, and ask which of them to bypass.
struct FlowHealth {
  FlowHealth(const Clock& clock, std::size_t chunk_size, StragglerDetector::PeerLoadSource source)
      : load(clock, chunk_size), stragglers(clock, load, std::move(source)) {}

  LoadMeter load;
  StragglerDetector stragglers;
};

}  // namespace stripeflow
