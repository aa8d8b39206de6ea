#pragma once

#include <memory>
#include <set>
#include <unordered_map>

#include "monitoring/latency_buckets.h"
#include "protocol/status_messages.h"
#include "server/flows/backlog_limiter.h"
#include "server/flows/flow.h"
#include "server/flows/service_history.h"
#include "server/health/health_monitor.h"
#include "server/server_options.h"

namespace stripeflow {

// Admits the flows of one direction and lends them a fixed number of buffers (I2, I3). The oldest
// call is served first, so overload finishes calls one after another and starves none. Reads and
// writes have separate schedulers (I4).
class FlowScheduler {
 public:
  // Takes back the buffers of a peer that makes no progress while other flows need them.
  using StallHandler = Function<void(FlowPeer&)>;

  FlowScheduler(EventLoop& loop, const FlowOptions& options, std::size_t pool_size,
                std::size_t buffer_size, StallHandler on_stall, FlowHealth& health);
  ~FlowScheduler();

  // Admits `flow`, or answers Busy or Bypass. A stream id that is in use closes the session.
  void AdmitFlow(const SessionPtr& session, std::shared_ptr<Flow> flow);
  void SendBusy(Session& session, StreamId stream_id);
  void SendBypass(Session& session, Flow& flow);
  // Return null if there is none.
  FlowPeer* FindPeer(const Session& session) const;
  Flow* FindFlow(const Session& session, StreamId stream_id) const;
  std::vector<std::shared_ptr<Flow>> ListFlows() const;

  // Queues `flow` if it has demand. Call it when the demand may have grown.
  void RequestBuffers(Flow& flow);
  void ReleaseBuffers(Flow& flow, std::uint32_t count);
  // Bracket the time for which `count` granted buffers wait for the peer.
  void StartAwaitingPeer(Flow& flow, std::uint32_t count);
  void StopAwaitingPeer(Flow& flow, std::uint32_t count);
  // Bracket the time for which a flow waits for the disk without a buffer.
  void StartPrefetch() { ++prefetch_count_; }
  void FinishPrefetch() { --prefetch_count_; }
  // The peer has sent or received a chunk. The stall timeout adapts to how long that takes, so that
  // a slow link is not mistaken for paused clients.
  void RecordPeerProgress(FlowPeer& peer);
  // The peer has sent a LivenessProbe back.
  void RecordProbeAnswer(const Session& session);
  // `byte_count` more bytes of `flow` are durable or sent.
  void RecordTransfer(Flow& flow, std::uint64_t byte_count);
  // Call after flows have waited for a reason other than this server's speed.
  void ResetRate() { load_.ResetRate(); }
  // The bytes that the admitted flows have yet to transfer.
  std::uint64_t GetBacklogSize() const { return load_.backlog_size(); }

  // These end `flow` and may destroy it. They do nothing if it has already ended.
  void CompleteFlow(Flow& flow);
  void FailFlow(Flow& flow, const Status& error);
  void CancelFlow(Flow& flow);
  void RemoveSession(const Session& session);

  std::uint64_t active_count() const { return counters_.active_count; }
  std::uint32_t ring_depth() const { return ring_depth_; }
  // It sets no limit unless the flows report their disk transfers to it.
  BacklogLimiter& backlog() { return backlog_; }
  LoadReport GetLoadReport() const { return stragglers_.GetReport(); }
  FlowStatus GetStatus() const;
  const LatencyBuckets& latencies() const { return latencies_; }
  std::weak_ptr<void> GetToken() const { return guard_.GetToken(); }

 private:
  struct ServiceOrder {
    bool operator()(const Flow* left, const Flow* right) const;
  };

  bool EvictYoungerFlow(const Flow& flow);
  void EndFlow(Flow& flow);
  void TrimBacklog(Flow& flow);
  void Dequeue(Flow& flow);
  void RequeueDeferredFlows(FlowPeer& peer);
  void ScheduleDispatch();
  // Lowers `count` while slow links hold much of the pool.
  std::uint32_t LimitGrant(const FlowPeer& peer, std::uint32_t count) const;
  void DispatchBuffers();
  Duration GetStallTimeout(const FlowPeer& peer) const;
  Duration GetMaxStallTimeout() const;
  bool IsStalled(const FlowPeer& peer, TimePoint now, bool needs_buffers) const;
  void ProbeWaitingPeers();
  void BypassAdmittedFlows();
  void UpdateHistory();
  void StartScanTimer();
  void ScanFlows();

  EventLoop& loop_;
  const FlowOptions options_;
  const std::size_t buffer_size_;
  const std::uint32_t buffer_count_;
  const StallHandler on_stall_;
  const std::uint32_t reserved_count_;
  const std::uint32_t session_buffer_limit_;
  const std::uint32_t ring_depth_;

  std::unordered_map<std::uint64_t, std::shared_ptr<FlowPeer>> peers_;
  std::set<Flow*, ServiceOrder> queue_;
  std::uint64_t last_sequence_number_ = 0;
  std::uint32_t used_count_ = 0;
  std::uint32_t prefetch_count_ = 0;
  // As of the last scan: buffers that wait for idle peers, and so are not the store's backlog.
  std::uint32_t idle_count_ = 0;
  // As of the last scan: a quarter of the pool has waited for peers since the scan before it.
  bool has_slow_links_ = false;
  bool is_dispatch_scheduled_ = false;
  bool is_pool_exhausted_ = false;
  Duration mean_peer_delay_{};

  LoadMeter& load_;
  StragglerDetector& stragglers_;
  BacklogLimiter backlog_;
  ServiceHistory history_;
  FlowStatus counters_;
  LatencyBuckets latencies_;
  Timer scan_timer_;
  LifetimeGuard guard_;
};

}  // namespace stripeflow
