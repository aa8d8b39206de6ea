#include "server/flows/write_service.h"

#include <algorithm>

#include "server/membership/membership.h"

namespace stripeflow {
namespace {

// The last part of the capacity is for the fragments that find no delegate.
constexpr std::uint64_t kRoomMarginDivisor = 64;
constexpr std::size_t kMaxExistenceCheckCount = 4096;

// Then server `id` has the drained disk's data and parity, which no count since its start covers.
bool HasDrainedNeighbor(const ClusterView& view, ServerId id) {
  return std::ranges::any_of(view.servers, [&](const ServerInfo& server) {
    return server.shard.is_evacuating && server.id != id && view.ShareFailureDomain(server.id, id);
  });
}

}  // namespace

WriteService::WriteService(const ServerContext& context, const FlowOptions& options,
                           std::shared_ptr<BufferPool> pool)
    : resources_{context, std::move(pool),
                 FlowScheduler(
                     context.loop, options, options.write_pool_size, context.chunk_size,
                     [this](FlowPeer& peer) { RevokeCredits(peer); }, context.health.writes())} {
  context.size_watches.SetPageWatchHandler(
      [this](FileId file, std::uint64_t session_id) { RevokeFileCredits(file, session_id); });
  context.service.HandleFrames(
      WriteRequest::kType,
      [this](const SessionPtr& session, const Frame& frame) { OpenFlow(session, frame); });
  for (const MessageType type : {FragmentData::kType, ParityData::kType}) {
    context.service.HandleFrames(
        type,
        [this](const SessionPtr& session, const Frame& frame) { ReceiveChunk(*session, frame); },
        /*accepts_payload=*/true);
  }
}

void WriteService::OpenFlow(const SessionPtr& session, const Frame& frame) {
  const std::optional<WriteRequest> request = DecodeOrClose<WriteRequest>(*session, frame);
  if (!request) return;
  const Status status = CheckRequest(*request);
  if (!status.ok()) return session->SendError(frame.stream_id, status);
  const ServerContext& context = resources_.context;
  if (context.existence.NeedsCheck(request->file)) {
    existence_checks_.Spawn(RefuseFlowAfterExistenceCheck(session, frame.stream_id, request->file));
    return;
  }
  const TimePoint now = context.loop.Now();
  const TimePoint lease_expiry =
      request->is_parity ? now : context.changes.RevokeLeases(request->file);
  if (lease_expiry > now) {
    // The client waits for up to twice this delay.
    const auto delay_us = static_cast<std::uint32_t>((lease_expiry - now) / 2us);
    return session->Send(frame.stream_id, Busy{delay_us, scheduler().GetLoadReport()});
  }
  context.redundancy.NoteForegroundRequest();
  const bool is_overfull = context.redundancy.CheckOverfull(request->file);
  // Only a flow of this server's own stripes has an `end_offset`.
  const bool is_redirected = request->is_parity || request->end_offset == 0;
  if (is_redirected && request->allows_bypass &&
      (is_overfull || (!request->is_parity && LacksRoom(*request)))) {
    return session->Send(frame.stream_id, Bypass{scheduler().GetLoadReport()});
  }
  auto flow = std::make_shared<WriteFlow>(resources_, frame.stream_id, *request);
  if (!is_redirected && DecideDisplacement(*request))
    return scheduler().SendBypass(*session, *flow);
  scheduler().AdmitFlow(session, std::move(flow));
}

bool WriteService::LacksRoom(const WriteRequest& request) const {
  const Store& store = resources_.context.store;
  return !store.HasFreeSpace(scheduler().GetBacklogSize() + request.byte_count +
                             store.GetStatistics().capacity_bytes / kRoomMarginDivisor);
}

// The limit keeps a file that is too large for its servers from filling its spares.
bool WriteService::DecideDisplacement(const WriteRequest& request) {
  const ServerContext& context = resources_.context;
  const std::uint64_t used_size = context.store.GetStatistics().used_bytes;
  const std::uint64_t freed_size = used_size_ - std::min(used_size_, used_size);
  used_size_ = used_size;
  const std::uint64_t foreign_size =
      resources_.delegated_size + context.redundancy.GetStatistics().copied_bytes;
  settled_size_ = std::clamp(settled_size_ + freed_size,
                             foreign_size - std::min(foreign_size, used_size), foreign_size);
  if (!request.allows_bypass || !LacksRoom(request)) return false;
  if (settled_size_ == foreign_size)
    return HasDrainedNeighbor(context.membership.view(), context.server_id);
  settled_size_ += request.byte_count;
  return true;
}

// The client's retry after Busy needs no check.
Task<> WriteService::RefuseFlowAfterExistenceCheck(SessionPtr session, StreamId stream_id,
                                                   FileId file) {
  Status status;
  if (existence_checks_.size() <= kMaxExistenceCheckCount)
    status = co_await resources_.context.existence.CheckFile(file);
  if (status.ok()) {
    session->Send(stream_id, Busy{0, scheduler().GetLoadReport()});
  } else {
    session->SendError(stream_id, status);
  }
}

Status WriteService::CheckRequest(const WriteRequest& request) const {
  const ServerContext& context = resources_.context;
  SF_RETURN_IF_ERROR(context.lease.Check());
  if (context.is_acting) return MakeNoDiskError(context.server_id);
  if (request.chunk_count == 0 || request.chunk_count > kMaxFlowChunkCount) {
    return MakeError(EINVAL, "chunk_count={} is not between 1 and {}", request.chunk_count,
                     kMaxFlowChunkCount);
  }
  if (request.byte_count > request.chunk_count * context.chunk_size) {
    return MakeError(EINVAL, "byte_count={} exceeds chunk_count={} times chunk_size={}",
                     request.byte_count, request.chunk_count, context.chunk_size);
  }
  if (!request.is_parity) {
    SF_RETURN_IF_ERROR(
        context.redundancy.CheckSpace(request.age_us * 1us, request.timeout_ms * 1ms));
  }
  if (!request.mark) return {};
  SizeMark mark = *request.mark;
  if (mark.home != context.server_id) {
    return MakeError(EINVAL, "the flow's size mark has home={}, but this is server={}", mark.home,
                     context.server_id);
  }
  if (mark.version == 0) mark.version = context.versions.last_version();
  return context.CheckMark(mark);
}

void WriteService::ReceiveChunk(Session& session, const Frame& frame) {
  if (frame.payload_size == 0) return session.Close(MakeError(EPROTO, "chunk without a payload"));
  if (frame.buffer_owner) return WriteFlow::ReceiveChunk(frame);
  // Late data on a revoked credit. The error that ended its flow has already answered it.
  if (FlowPeer* peer = scheduler().FindPeer(session)) scheduler().RecordPeerProgress(*peer);
}

void WriteService::CancelFlow(const Session& session, StreamId stream_id) {
  auto* flow = static_cast<WriteFlow*>(scheduler().FindFlow(session, stream_id));
  if (flow == nullptr) return;
  flow->RevokeCredits(/*expects_late_data=*/false);
  scheduler().CancelFlow(*flow);
}

void WriteService::RevokeCredits(FlowPeer& peer) {
  for (auto entry = peer.flows.begin(); entry != peer.flows.end();) {
    auto& flow = static_cast<WriteFlow&>(*(entry++)->second);
    // The peer's queued flows end too, or each would hold buffers for another timeout.
    if (flow.credit_count() != 0 || flow.needs_credits()) RevokeFlowCredits(flow);
  }
}

// A mapping writes back only its changed bytes, so the late data of a failed write would replace
// the stores of equal bytes. Only a call that has not returned sends its data again (I6).
void WriteService::RevokeFileCredits(FileId file, std::uint64_t watcher_session_id) {
  for (const std::shared_ptr<Flow>& entry : scheduler().ListFlows()) {
    auto& flow = static_cast<WriteFlow&>(*entry);
    if (flow.file() != file || flow.is_parity() || flow.credit_count() == 0) continue;
    // The earlier data of the watcher's own connection has arrived.
    if (flow.session().id() != watcher_session_id) RevokeFlowCredits(flow);
  }
}

void WriteService::RevokeFlowCredits(WriteFlow& flow) {
  const std::uint32_t count = flow.credit_count();
  revoked_credit_count_ += count;
  scheduler().FailFlow(flow,
                       MakeError(kRetryError, "credit_count={} was unused and is revoked", count));
}

}  // namespace stripeflow
