#include "server/flows/flow_scheduler.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "server/flows/delivery_tracker.h"

namespace stripeflow {
namespace {

constexpr Duration kScanInterval = 100ms;
constexpr Duration kMinRetryDelay = 5ms;
constexpr Duration kMaxRetryDelay = 1s;
// Waiting peers are probed after a stall if idle peers hold this fraction of the pool.
constexpr std::uint32_t kProbeIdleDivisor = 8;
constexpr int kMaxStallTimeoutFactor = 20;

// Data that is queued for a slow link would delay the Bypass or the client's next request.
void ResetIfDataIsInTransit(const FlowPeer& peer, std::size_t chunk_size) {
  peer.session->MeasureUndeliveredSize(
      [session = peer.session, is_awaited = peer.awaited_count > 0, chunk_size](std::size_t size) {
        if (is_awaited || size > GetAckTolerance(chunk_size)) {
          session->Reset({ECONNRESET, "the link is slow"});
        }
      });
}

}  // namespace

BufferReservation::BufferReservation(FlowScheduler& scheduler, Flow& flow)
    : scheduler_(&scheduler), token_(scheduler.GetToken()), flow_(flow.shared_from_this()) {}

BufferReservation::~BufferReservation() {
  if (FlowScheduler* scheduler = GetScheduler()) scheduler->ReleaseBuffers(*flow_, 1);
}

bool FlowScheduler::ServiceOrder::operator()(const Flow* left, const Flow* right) const {
  const auto get_key = [](const Flow& flow) {
    return std::tuple(!flow.parameters_.is_urgent, flow.order_time_, flow.sequence_number_);
  };
  return get_key(*left) < get_key(*right);
}

FlowScheduler::FlowScheduler(EventLoop& loop, const FlowOptions& options, std::size_t pool_size,
                             std::size_t buffer_size, StallHandler on_stall, FlowHealth& health)
    : loop_(loop),
      options_(options),
      buffer_size_(buffer_size),
      buffer_count_(pool_size / buffer_size),
      on_stall_(std::move(on_stall)),
      reserved_count_(buffer_count_ / 8),
      session_buffer_limit_(std::max(buffer_count_ / 4, 1U)),
      ring_depth_(std::min(options.ring_depth, session_buffer_limit_)),
      load_(health.load),
      stragglers_(health.stragglers),
      backlog_(loop),
      scan_timer_(loop) {}

FlowScheduler::~FlowScheduler() {
  while (!peers_.empty()) RemoveSession(*peers_.begin()->second->session);
}

void FlowScheduler::AdmitFlow(const SessionPtr& session, std::shared_ptr<Flow> flow) {
  std::shared_ptr<FlowPeer>& peer = peers_[session->id()];
  if (!peer) {
    // A stalled reader loses its session, so the age of its retry stands for its earlier stalls.
    peer = std::make_shared<FlowPeer>(
        FlowPeer{.session = session, .min_stall_timeout = flow->parameters_.age});
  }
  if (peer->flows.contains(flow->stream_id())) {
    return session->Close(MakeError(EPROTO, "stream_id={} is in use", flow->stream_id()));
  }
  StartScanTimer();
  peer->allows_bypass = flow->parameters_.allows_bypass;
  if (flow->parameters_.allows_bypass && stragglers_.DecideBypass(flow->remaining_size_)) {
    return SendBypass(*session, *flow);
  }
  flow->sequence_number_ = ++last_sequence_number_;
  flow->arrival_time_ = loop_.Now();
  flow->order_time_ = flow->start_time() - history_.GetAgeBonus(peer->served_size);
  if (peer->flows.size() >= options_.max_flow_count_per_session ||
      (counters_.active_count >= options_.max_flow_count && !EvictYoungerFlow(*flow))) {
    return SendBusy(*session, flow->stream_id());
  }
  flow->peer_ = peer;
  flow->is_active_ = true;
  peer->flows.emplace(flow->stream_id(), flow);
  ++counters_.active_count;
  SF_CHECK(counters_.active_count <= options_.max_flow_count);  // I2
  load_.BeginFlow();
  load_.AddBacklog(flow->remaining_size_);
  RequestBuffers(*flow);
}

// A refused client retries with its age, so it eventually displaces a newer flow.
bool FlowScheduler::EvictYoungerFlow(const Flow& flow) {
  if (queue_.empty()) return false;
  Flow& youngest = **queue_.rbegin();
  if (youngest.has_started_ || !ServiceOrder()(&flow, &youngest)) return false;
  SendBusy(youngest.session(), youngest.stream_id());
  EndFlow(youngest);
  return true;
}

void FlowScheduler::SendBusy(Session& session, StreamId stream_id) {
  ++counters_.busy_count;
  const Duration delay = std::clamp(load_.GetLoad().delay / 4, kMinRetryDelay, kMaxRetryDelay);
  session.Send(stream_id, Busy{static_cast<std::uint32_t>(ToMicroseconds(delay)), GetLoadReport()});
}

FlowPeer* FlowScheduler::FindPeer(const Session& session) const {
  const auto found = peers_.find(session.id());
  return found == peers_.end() ? nullptr : found->second.get();
}

Flow* FlowScheduler::FindFlow(const Session& session, StreamId stream_id) const {
  const FlowPeer* peer = FindPeer(session);
  if (peer == nullptr) return nullptr;
  const auto found = peer->flows.find(stream_id);
  return found == peer->flows.end() ? nullptr : found->second.get();
}

std::vector<std::shared_ptr<Flow>> FlowScheduler::ListFlows() const {
  std::vector<std::shared_ptr<Flow>> flows;
  for (const auto& [session_id, peer] : peers_) {
    for (const auto& [stream_id, flow] : peer->flows) flows.push_back(flow);
  }
  return flows;
}

void FlowScheduler::RequestBuffers(Flow& flow) {
  if (!flow.is_active_ || flow.is_queued_ || flow.GetDemand() == 0) return;
  flow.is_queued_ = true;
  queue_.insert(&flow);
  if (*queue_.begin() == &flow) ScheduleDispatch();
}

void FlowScheduler::ReleaseBuffers(Flow& flow, std::uint32_t count) {
  FlowPeer& peer = flow.peer();
  SF_CHECK(count <= flow.buffer_count_ && count <= peer.buffer_count);  // I3
  flow.buffer_count_ -= count;
  peer.buffer_count -= count;
  used_count_ -= count;
  if (!flow.is_active_) TrimBacklog(flow);
  RequeueDeferredFlows(peer);
  RequestBuffers(flow);
  ScheduleDispatch();
}

void FlowScheduler::RequeueDeferredFlows(FlowPeer& peer) {
  if (!std::exchange(peer.has_deferred_flows, false)) return;
  for (const auto& entry : peer.flows) RequestBuffers(*entry.second);
}

void FlowScheduler::RecordProbeAnswer(const Session& session) {
  FlowPeer* peer = FindPeer(session);
  if (peer != nullptr && std::exchange(peer->probe_time, std::nullopt)) RequeueDeferredFlows(*peer);
}

void FlowScheduler::StartAwaitingPeer(Flow& flow, std::uint32_t count) {
  FlowPeer& peer = flow.peer();
  if (peer.awaited_count == 0) peer.progress_time = loop_.Now();
  peer.awaited_count += count;
}

void FlowScheduler::StopAwaitingPeer(Flow& flow, std::uint32_t count) {
  flow.peer().awaited_count -= count;
}

void FlowScheduler::RecordPeerProgress(FlowPeer& peer) {
  const TimePoint now = loop_.Now();
  ++peer.chunk_count;
  const Duration peer_delay = now - std::exchange(peer.progress_time, now);
  if (2 * peer_delay < options_.credit_timeout)
    peer.min_stall_timeout -= peer.min_stall_timeout / 32;
  const Duration delay = std::min(peer_delay, GetStallTimeout(peer));
  // Most samples are the gaps within a burst, so the mean rises faster than it falls.
  mean_peer_delay_ += (delay - mean_peer_delay_) / (delay > mean_peer_delay_ ? 4 : 128);
}

void FlowScheduler::RecordTransfer(Flow& flow, std::uint64_t byte_count) {
  counters_.byte_count += byte_count;
  if (!flow.parameters_.is_urgent) flow.peer().served_size += byte_count;
  const std::uint64_t size = std::min(byte_count, flow.remaining_size_);
  flow.remaining_size_ -= size;
  load_.CompleteBacklog(size);
}

void FlowScheduler::CompleteFlow(Flow& flow) {
  if (!flow.is_active_) return;
  ++counters_.completed_count;
  const Duration latency = loop_.Now() - flow.arrival_time_;
  latencies_.Record(latency);
  if (!flow.parameters_.is_urgent) stragglers_.RecordFlowLatency(latency);
  EndFlow(flow);
}

void FlowScheduler::FailFlow(Flow& flow, const Status& error) {
  if (flow.is_active_) flow.session().SendError(flow.stream_id(), error);
  CancelFlow(flow);
}

void FlowScheduler::CancelFlow(Flow& flow) {
  if (!flow.is_active_) return;
  ++counters_.failed_count;
  EndFlow(flow);
}

void FlowScheduler::RemoveSession(const Session& session) {
  const std::uint64_t session_id = session.id();
  FlowPeer* peer = FindPeer(session);
  if (peer == nullptr) return;
  while (!peer->flows.empty()) CancelFlow(*peer->flows.begin()->second);
  peers_.erase(session_id);
}

void FlowScheduler::EndFlow(Flow& flow) {
  const std::shared_ptr<Flow> owner = flow.shared_from_this();
  Dequeue(flow);
  flow.is_active_ = false;
  --counters_.active_count;
  load_.EndFlow();
  TrimBacklog(flow);
  flow.peer().flows.erase(flow.stream_id());
  flow.OnEnd();
  ScheduleDispatch();
}

// The disk still works on the buffers of an ended flow, so they remain load until released.
void FlowScheduler::TrimBacklog(Flow& flow) {
  const std::uint64_t size = std::min(flow.remaining_size_, flow.buffer_count_ * buffer_size_);
  load_.CancelBacklog(std::exchange(flow.remaining_size_, size) - size);
}

void FlowScheduler::Dequeue(Flow& flow) {
  if (std::exchange(flow.is_queued_, false)) queue_.erase(&flow);
}

// Deferred, so that the buffers of one store batch go out as one Credit for each flow.
void FlowScheduler::ScheduleDispatch() {
  if (queue_.empty() || std::exchange(is_dispatch_scheduled_, true)) return;
  loop_.Defer(guard_.Bind([this] { DispatchBuffers(); }));
}

// From the second half of the pool, a peer then holds only as many buffers as it has recently used.
// That doubles with each round trip of a fast peer.
std::uint32_t FlowScheduler::LimitGrant(const FlowPeer& peer, std::uint32_t count) const {
  if (!has_slow_links_ || used_count_ + count <= buffer_count_ / 2) return count;
  const std::uint32_t limit = 1 + peer.chunk_count + peer.previous_chunk_count;
  return std::min(count, limit - std::min(limit, peer.buffer_count));
}

void FlowScheduler::DispatchBuffers() {
  const std::uint32_t backlog_limit = std::max(backlog_.GetChunkLimit(), ring_depth_);
  is_pool_exhausted_ = false;
  while (!queue_.empty()) {
    Flow& flow = **queue_.begin();
    FlowPeer& peer = flow.peer();
    const std::uint32_t demand = flow.GetDemand();
    const std::uint32_t count = LimitGrant(peer, demand);
    const bool is_urgent = flow.parameters_.is_urgent;
    // Small flows would otherwise keep the session at its limit, and starve a deferred larger one.
    const std::uint32_t needed_count = peer.has_deferred_flows && !is_urgent ? ring_depth_ : count;
    if (count == 0 || peer.probe_time || peer.buffer_count + needed_count > session_buffer_limit_) {
      peer.has_deferred_flows |= demand != 0;
      Dequeue(flow);
      continue;
    }
    is_pool_exhausted_ = used_count_ + count > buffer_count_ - (is_urgent ? 0 : reserved_count_);
    if (is_pool_exhausted_ || (!is_urgent && used_count_ + count > backlog_limit + idle_count_)) {
      break;
    }
    Dequeue(flow);
    used_count_ += count;
    peer.buffer_count += count;
    flow.buffer_count_ += count;
    SF_CHECK(used_count_ <= buffer_count_ && peer.buffer_count <= session_buffer_limit_);  // I2, I3
    SF_CHECK(is_urgent || used_count_ + reserved_count_ <= buffer_count_);                 // I4
    if (!is_urgent && !flow.has_started_) history_.RecordWait(loop_.Now() - flow.start_time());
    const std::shared_ptr<Flow> owner = flow.shared_from_this();
    flow.OnGrant(count);
    flow.has_started_ = true;
  }
  is_dispatch_scheduled_ = false;
}

Duration FlowScheduler::GetStallTimeout(const FlowPeer& peer) const {
  return std::clamp(std::max(4 * mean_peer_delay_, peer.min_stall_timeout), options_.credit_timeout,
                    GetMaxStallTimeout());
}

Duration FlowScheduler::GetMaxStallTimeout() const {
  return kMaxStallTimeoutFactor * options_.credit_timeout;
}

void FlowScheduler::SendBypass(Session& session, Flow& flow) {
  session.Send(flow.stream_id(), Bypass{GetLoadReport(), flow.GrantBypassVersion()});
}

void FlowScheduler::BypassAdmittedFlows() {
  std::vector<std::shared_ptr<Flow>> flows;
  for (const auto& entry : peers_) {
    const FlowPeer& peer = *entry.second;
    if (stragglers_.IsLimitedByLink() && peer.allows_bypass) {
      ResetIfDataIsInTransit(peer, buffer_size_);
    }
    for (const auto& [stream_id, flow] : peer.flows) {
      if (flow->parameters_.allows_bypass) flows.push_back(flow);
    }
  }
  for (const std::shared_ptr<Flow>& flow : flows) {
    SendBypass(flow->session(), *flow);
    EndFlow(*flow);
  }
}

void FlowScheduler::UpdateHistory() {
  const double decay = history_.AdvanceTo(loop_.Now());
  double total_size = 0;
  std::size_t peer_count = 0;
  for (const auto& entry : peers_) {
    FlowPeer& peer = *entry.second;
    peer.served_size *= decay;
    if (peer.flows.empty()) continue;
    total_size += peer.served_size;
    ++peer_count;
  }
  history_.SetMeanServedSize(peer_count == 0 ? 0 : total_size / peer_count);
}

void FlowScheduler::StartScanTimer() {
  if (scan_timer_.is_pending()) return;
  scan_timer_.StartAfter(std::min(kScanInterval, options_.credit_timeout), [this] { ScanFlows(); });
}

bool FlowScheduler::IsStalled(const FlowPeer& peer, TimePoint now, bool needs_buffers) const {
  if (peer.probe_time && !peer.flows.empty() && now - *peer.probe_time >= GetMaxStallTimeout()) {
    return true;
  }
  return needs_buffers && peer.awaited_count > 0 &&
         now - peer.progress_time >= GetStallTimeout(peer);
}

// Clients often pause together. Each would otherwise take its turn at holding buffers for a
// timeout, and a reader's data would be loaded in vain.
void FlowScheduler::ProbeWaitingPeers() {
  const TimePoint now = loop_.Now();
  for (const auto& entry : peers_) {
    FlowPeer& peer = *entry.second;
    if (peer.flows.empty() || peer.buffer_count > 0 || peer.probe_time) continue;
    peer.probe_time = now;
    peer.session->Send(0, LivenessProbe());
  }
}

// One periodic scan replaces several timers for each flow.
void FlowScheduler::ScanFlows() {
  const TimePoint now = loop_.Now();
  const bool needs_buffers = is_pool_exhausted_ && !queue_.empty();
  std::vector<std::shared_ptr<Flow>> expired_flows;
  std::vector<FlowPeer*> stalled_peers;
  std::uint32_t awaited_count = 0;
  std::uint32_t slow_count = 0;
  idle_count_ = 0;
  for (const auto& entry : peers_) {
    FlowPeer& peer = *entry.second;
    awaited_count += peer.awaited_count;
    peer.previous_chunk_count = std::exchange(peer.chunk_count, 0);
    const std::uint32_t count = std::exchange(peer.scanned_awaited_count, peer.awaited_count);
    slow_count += std::min(peer.awaited_count, count - std::min(count, peer.previous_chunk_count));
    if (now - peer.progress_time >= kScanInterval) idle_count_ += peer.awaited_count;
    if (IsStalled(peer, now, needs_buffers)) stalled_peers.push_back(&peer);
    for (const auto& [stream_id, flow] : peer.flows) {
      if (now >= flow->deadline()) expired_flows.push_back(flow);
    }
  }
  has_slow_links_ = slow_count >= buffer_count_ / 4;
  for (const std::shared_ptr<Flow>& flow : expired_flows) {
    FailFlow(*flow,
             MakeError(ETIMEDOUT, "flow exceeded timeout_ms={}", flow->parameters_.timeout / 1ms));
  }
  for (FlowPeer* peer : stalled_peers) {
    peer->min_stall_timeout = 2 * GetStallTimeout(*peer);
    on_stall_(*peer);
  }
  if (!stalled_peers.empty() && idle_count_ >= buffer_count_ / kProbeIdleDivisor) {
    ProbeWaitingPeers();
  }
  UpdateHistory();
  const auto has_flows = [](const auto& entry) { return !entry.second->flows.empty(); };
  stragglers_.Update({used_count_ + prefetch_count_, awaited_count, idle_count_},
                     std::ranges::count_if(peers_, has_flows));
  if (stragglers_.IsBacklogExcessive()) BypassAdmittedFlows();
  ScheduleDispatch();
  if (counters_.active_count > 0) StartScanTimer();
}

FlowStatus FlowScheduler::GetStatus() const {
  FlowStatus status = counters_;
  status.total_latency_us = ToMicroseconds(latencies_.total_latency);
  status.buffer_used_bytes = used_count_ * buffer_size_;
  status.buffer_capacity_bytes = buffer_count_ * buffer_size_;
  status.load = GetLoadReport();
  return status;
}

}  // namespace stripeflow
