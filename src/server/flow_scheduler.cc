#include "server/flow_scheduler.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <tuple>
#include <vector>

namespace stripeflow {
namespace {

constexpr Duration kScanInterval = 100ms;
constexpr Duration kMinReportedDelay = 20ms;
constexpr Duration kMinNoticeDelay = 250ms;
constexpr Duration kMinRetryDelay = 5ms;
constexpr Duration kMaxRetryDelay = 1s;
constexpr Duration kMaxQueueDelay = 60min;
constexpr Duration kStallSuspicionTime = 5s;
constexpr int kMaxStallTimeoutFactor = 20;
constexpr std::uint64_t kSaturationChunkCount = 16;

std::uint32_t ClampToUint32(double value) {
  return static_cast<std::uint32_t>(
      std::min<double>(value, std::numeric_limits<std::uint32_t>::max()));
}

}  // namespace

BufferReservation::BufferReservation(FlowScheduler& scheduler, Flow& flow)
    : scheduler_(&scheduler), token_(scheduler.GetToken()), flow_(flow.shared_from_this()) {}

BufferReservation::~BufferReservation() {
  if (FlowScheduler* scheduler = GetScheduler()) scheduler->ReleaseBuffers(*flow_, 1);
}

bool FlowScheduler::ServiceOrder::operator()(const Flow* left, const Flow* right) const {
  const auto get_key = [](const Flow& flow) {
    return std::tuple(!flow.parameters_.is_urgent, flow.arrival_time_ - flow.parameters_.age,
                      flow.sequence_number_);
  };
  return get_key(*left) < get_key(*right);
}

FlowScheduler::FlowScheduler(EventLoop& loop, const FlowOptions& options, std::size_t pool_size,
                             std::size_t buffer_size, StallHandler on_stall)
    : loop_(loop),
      options_(options),
      buffer_size_(buffer_size),
      buffer_count_(pool_size / buffer_size),
      on_stall_(std::move(on_stall)),
      reserved_count_(buffer_count_ / 8),
      session_buffer_limit_(std::max(buffer_count_ / 4, 1U)),
      ring_depth_(std::min(options.ring_depth, session_buffer_limit_)),
      service_rate_(loop, /*decays_while_idle=*/false),
      unsaturated_rate_(loop),
      backlog_(loop),
      scan_timer_(loop) {}

FlowScheduler::~FlowScheduler() {
  while (!peers_.empty()) RemoveSession(*peers_.begin()->second->session);
}

void FlowScheduler::AdmitFlow(const SessionPtr& session, std::shared_ptr<Flow> flow) {
  std::shared_ptr<FlowPeer>& peer = peers_[session->id()];
  if (!peer) peer = std::make_shared<FlowPeer>(FlowPeer{.session = session});
  if (peer->flows.contains(flow->stream_id())) {
    return session->Close(MakeError(EPROTO, "stream_id={} is in use", flow->stream_id()));
  }
  flow->sequence_number_ = ++last_sequence_number_;
  flow->arrival_time_ = loop_.Now();
  if (peer->flows.size() >= options_.max_flow_count_per_session ||
      (counters_.active_count >= options_.max_flow_count && !EvictYoungerFlow(*flow))) {
    return SendBusy(*session, flow->stream_id());
  }
  flow->peer_ = peer;
  flow->is_active_ = true;
  peer->flows.emplace(flow->stream_id(), flow);
  ++counters_.active_count;
  const Duration delay = GetQueueDelay();
  SetRemainingSize(remaining_size_ + flow->remaining_size_);
  flow->next_notice_time_ = flow->arrival_time_ + std::max(kMinNoticeDelay, 2 * delay);
  // Each notice wakes a client, so one is sent only when it tells that client something new.
  if (!flow->parameters_.is_urgent && delay >= kMinReportedDelay &&
      2 * delay > 3 * (peer->reported_delay_us * 1us)) {
    SendQueuedNotice(*flow);
  }
  RequestBuffers(*flow);
  StartScanTimer();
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
  const Duration delay = std::clamp(GetQueueDelay() / 4, kMinRetryDelay, kMaxRetryDelay);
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

void FlowScheduler::RequestBuffers(Flow& flow) {
  if (!flow.is_active_ || flow.is_queued_ || flow.GetDemand() == 0) return;
  flow.is_queued_ = true;
  queue_.insert(&flow);
  if (*queue_.begin() == &flow) ScheduleDispatch();
}

void FlowScheduler::ReleaseBuffers(Flow& flow, std::uint32_t count) {
  FlowPeer& peer = flow.peer();
  flow.buffer_count_ -= count;
  peer.buffer_count -= count;
  used_count_ -= count;
  if (!flow.is_active_) SetRemainingSize(remaining_size_ - count * buffer_size_);
  if (peer.has_deferred_flows && peer.buffer_count + ring_depth_ <= session_buffer_limit_) {
    peer.has_deferred_flows = false;
    for (const auto& entry : peer.flows) RequestBuffers(*entry.second);
  }
  RequestBuffers(flow);
  ScheduleDispatch();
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
  const Duration peer_delay = now - std::exchange(peer.progress_time, now);
  if (2 * peer_delay < options_.credit_timeout)
    peer.min_stall_timeout -= peer.min_stall_timeout / 32;
  const Duration delay = std::min(peer_delay, GetStallTimeout(peer));
  // Most samples are the gaps within a burst, so the mean rises faster than it falls.
  mean_peer_delay_ += (delay - mean_peer_delay_) / (delay > mean_peer_delay_ ? 4 : 128);
}

void FlowScheduler::RecordTransfer(Flow& flow, std::uint64_t byte_count) {
  counters_.byte_count += byte_count;
  if (!flow.is_active_) return RecordCompletion(byte_count);
  const std::uint64_t size = std::min(byte_count, flow.remaining_size_);
  flow.remaining_size_ -= size;
  RecordCompletion(size);
  SetRemainingSize(remaining_size_ - size);
}

void FlowScheduler::CompleteFlow(Flow& flow) {
  if (!flow.is_active_) return;
  ++counters_.completed_count;
  latencies_.Record(loop_.Now() - flow.arrival_time_);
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
  // The disk still works on the buffers of a cancelled flow, so they remain load until released.
  SetRemainingSize(remaining_size_ - flow.remaining_size_ + flow.buffer_count_ * buffer_size_);
  flow.peer().flows.erase(flow.stream_id());
  flow.OnEnd();
  ScheduleDispatch();
}

void FlowScheduler::Dequeue(Flow& flow) {
  if (std::exchange(flow.is_queued_, false)) queue_.erase(&flow);
}

// Deferred, so that the buffers of one store batch go out as one Credit for each flow.
void FlowScheduler::ScheduleDispatch() {
  if (queue_.empty() || std::exchange(is_dispatch_scheduled_, true)) return;
  loop_.Defer(guard_.Bind([this] { DispatchBuffers(); }));
}

void FlowScheduler::DispatchBuffers() {
  const std::uint32_t backlog_limit = std::max(backlog_.GetChunkLimit(), ring_depth_);
  is_pool_exhausted_ = false;
  while (!queue_.empty()) {
    Flow& flow = **queue_.begin();
    FlowPeer& peer = flow.peer();
    const std::uint32_t count = flow.GetDemand();
    if (count == 0 || peer.buffer_count + count > session_buffer_limit_) {
      peer.has_deferred_flows |= count != 0;
      Dequeue(flow);
      continue;
    }
    const bool is_urgent = flow.parameters_.is_urgent;
    is_pool_exhausted_ = used_count_ + count > buffer_count_ - (is_urgent ? 0 : reserved_count_);
    if (is_pool_exhausted_ || (!is_urgent && used_count_ + count > backlog_limit + idle_count_)) {
      break;
    }
    Dequeue(flow);
    used_count_ += count;
    peer.buffer_count += count;
    flow.buffer_count_ += count;
    const std::shared_ptr<Flow> owner = flow.shared_from_this();
    flow.OnGrant(count);
    flow.has_started_ = true;
  }
  is_dispatch_scheduled_ = false;
}

void FlowScheduler::SetRemainingSize(std::uint64_t size) {
  remaining_size_ = size;
  service_rate_.SetBusy(size >= kSaturationChunkCount * buffer_size_);
  unsaturated_rate_.SetBusy(size > 0);
}

void FlowScheduler::RecordCompletion(std::uint64_t size) {
  service_rate_.RecordCompletion(static_cast<double>(size));
  unsaturated_rate_.RecordCompletion(static_cast<double>(size));
}

// A recovered straggler is never saturated while clients bypass it, so its old rate would stay.
double FlowScheduler::GetServiceRate() const {
  const double rate = service_rate_.GetRate();
  return rate == 0 ? 0 : std::max(rate, unsaturated_rate_.GetRate());
}

Duration FlowScheduler::GetQueueDelay() const {
  const double byte_rate = GetServiceRate();
  if (byte_rate == 0) return {};
  const std::chrono::duration<double> delay(
      std::min(static_cast<double>(remaining_size_) / byte_rate, ToSeconds(kMaxQueueDelay)));
  return std::chrono::duration_cast<Duration>(delay);
}

Duration FlowScheduler::GetStallTimeout(const FlowPeer& peer) const {
  return std::clamp(std::max(4 * mean_peer_delay_, peer.min_stall_timeout), options_.credit_timeout,
                    kMaxStallTimeoutFactor * options_.credit_timeout);
}

// The next one is due when the wait has far exceeded this estimate.
void FlowScheduler::SendQueuedNotice(Flow& flow) {
  const TimePoint now = loop_.Now();
  flow.next_notice_time_ = now + 2 * std::max(GetQueueDelay(), now - flow.arrival_time_);
  flow.session().Send(flow.stream_id(), Queued{ReportLoad(flow)});
}

void FlowScheduler::StartScanTimer() {
  if (scan_timer_.is_pending()) return;
  scan_timer_.StartAfter(std::min(kScanInterval, options_.credit_timeout), [this] { ScanFlows(); });
}

// One periodic scan replaces several timers for each flow.
void FlowScheduler::ScanFlows() {
  const TimePoint now = loop_.Now();
  const bool needs_buffers = is_pool_exhausted_ && !queue_.empty();
  std::vector<std::shared_ptr<Flow>> expired_flows;
  std::vector<FlowPeer*> stalled_peers;
  idle_count_ = 0;
  for (const auto& entry : peers_) {
    FlowPeer& peer = *entry.second;
    if (now - peer.progress_time >= kScanInterval) idle_count_ += peer.awaited_count;
    if (needs_buffers && peer.awaited_count > 0 &&
        now - peer.progress_time >= GetStallTimeout(peer)) {
      stalled_peers.push_back(&peer);
    }
    for (const auto& [stream_id, flow] : peer.flows) {
      if (now >= flow->deadline()) {
        expired_flows.push_back(flow);
      } else if (!flow->has_started_ && now >= flow->next_notice_time_) {
        SendQueuedNotice(*flow);
      }
    }
  }
  for (const std::shared_ptr<Flow>& flow : expired_flows) {
    FailFlow(*flow,
             MakeError(ETIMEDOUT, "flow exceeded timeout_ms={}", flow->parameters_.timeout / 1ms));
  }
  for (FlowPeer* peer : stalled_peers) {
    peer->min_stall_timeout = 2 * GetStallTimeout(*peer);
    on_stall_(*peer);
    stall_suspicion_end_ = now + kStallSuspicionTime;
  }
  ScheduleDispatch();
  if (counters_.active_count > 0) StartScanTimer();
}

LoadReport FlowScheduler::GetLoadReport() const {
  return {static_cast<std::uint32_t>(ToMicroseconds(GetQueueDelay())),
          service_rate_.IsSettled() ? ClampToUint32(std::ceil(GetServiceRate() / kKiB)) : 0};
}

LoadReport FlowScheduler::ReportLoad(Flow& flow) const {
  const LoadReport report = GetLoadReport();
  flow.peer().reported_delay_us = report.queue_delay_us;
  return report;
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
