#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>

#include "base/event_loop.h"
#include "net/service.h"
#include "protocol/data_messages.h"

namespace stripeflow {

class Flow;
class FlowScheduler;

// What one scheduler keeps for one session.
struct FlowPeer {
  SessionPtr session;
  std::map<StreamId, std::shared_ptr<Flow>> flows;
  std::uint32_t buffer_count = 0;
  // The part of `buffer_count` that waits for the peer to send or to receive.
  std::uint32_t awaited_count = 0;
  std::uint32_t scanned_awaited_count = 0;  // As of the last scan.
  TimePoint progress_time;
  // The chunks that the peer has transferred since the last scan, and in the interval before it.
  std::uint32_t chunk_count = 0;
  std::uint32_t previous_chunk_count = 0;
  // A lower bound of the stall timeout, which doubles with each stall of this peer. Otherwise a
  // peer that is slower than the others would lose its buffers on every retry.
  Duration min_stall_timeout{};
  // Set while a LivenessProbe is unanswered. The peer's flows get no buffers meanwhile.
  std::optional<TimePoint> probe_time;
  // Whether a flow left the queue because the session was at its buffer limit or was probed.
  bool has_deferred_flows = false;
  bool allows_bypass = false;  // That of the latest flow.
  double served_size = 0;      // It decays. See ServiceHistory.
};

struct FlowParameters {
  StreamId stream_id = 0;
  std::uint64_t byte_count = 0;
  Duration age{};
  Duration timeout{};
  // Served first, and may use the reserved buffers.
  bool is_urgent = false;
  bool allows_bypass = false;
};

// One admitted write or read. The FlowScheduler owns it until it ends.
class Flow : public std::enable_shared_from_this<Flow> {
 public:
  explicit Flow(const FlowParameters& parameters)
      : parameters_(parameters), remaining_size_(parameters.byte_count) {}
  virtual ~Flow() = default;

  // The number of buffers that the flow could use now.
  virtual std::uint32_t GetDemand() const = 0;
  // Takes `count` buffers. Each must be released through the scheduler, also after the end.
  virtual void OnGrant(std::uint32_t count) = 0;
  // The flow has ended, for any reason. Gives up the buffers that only wait for the peer.
  virtual void OnEnd() = 0;
  // Returns the version for a Bypass, if the flow needs one. The flow may not be admitted yet.
  virtual std::optional<VersionGrant> GrantBypassVersion() { return std::nullopt; }

  Session& session() const { return *peer_->session; }
  FlowPeer& peer() const { return *peer_; }
  StreamId stream_id() const { return parameters_.stream_id; }
  bool is_active() const { return is_active_; }
  bool has_started() const { return has_started_; }
  std::uint32_t buffer_count() const { return buffer_count_; }
  // Of the client's first attempt.
  TimePoint start_time() const { return arrival_time_ - parameters_.age; }
  TimePoint deadline() const { return arrival_time_ + parameters_.timeout; }

 private:
  friend class FlowScheduler;

  const FlowParameters parameters_;
  std::shared_ptr<FlowPeer> peer_;
  std::uint64_t sequence_number_ = 0;
  TimePoint arrival_time_;
  TimePoint order_time_;  // The start time, less the session's bonus.
  std::uint64_t remaining_size_;
  std::uint32_t buffer_count_ = 0;
  bool is_active_ = false;
  bool is_queued_ = false;
  bool has_started_ = false;
};

// Releases one granted buffer on destruction. It may outlive the scheduler.
class BufferReservation {
 public:
  BufferReservation(FlowScheduler& scheduler, Flow& flow);
  BufferReservation(const BufferReservation&) = delete;
  BufferReservation& operator=(const BufferReservation&) = delete;
  ~BufferReservation();

  // Null once the scheduler is destroyed.
  FlowScheduler* GetScheduler() const { return token_.expired() ? nullptr : scheduler_; }
  Flow& flow() const { return *flow_; }

 private:
  FlowScheduler* scheduler_;
  std::weak_ptr<void> token_;
  std::shared_ptr<Flow> flow_;
};

}  // namespace stripeflow
