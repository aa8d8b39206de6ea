#include "server/write_service.h"

namespace stripeflow {

WriteService::WriteService(const ServerContext& context, const FlowOptions& options,
                           std::shared_ptr<BufferPool> pool)
    : resources_{context, std::move(pool),
                 FlowScheduler(
                     context.loop, options, options.write_pool_size, context.chunk_size,
                     [this](FlowPeer& peer) { RevokeCredits(peer); },
                     context.peer_loads.MakeSource(&PingReply::write_load))} {
  context.service.HandleFrames(
      WriteRequest::kType, Access::kAnyTicket,
      [this](const SessionPtr& session, const Frame& frame) { OpenFlow(session, frame); });
  for (const MessageType type : {FragmentData::kType, ParityData::kType}) {
    context.service.HandleFrames(
        type, Access::kAnyTicket,
        [this](const SessionPtr& session, const Frame& frame) { ReceiveChunk(*session, frame); },
        [this](const SessionPtr& session, const Frame& frame) {
          return GetChunkBuffer(*session, frame);
        });
  }
}

void WriteService::OpenFlow(const SessionPtr& session, const Frame& frame) {
  const std::optional<WriteRequest> request = DecodeOrClose<WriteRequest>(*session, frame);
  if (!request) return;
  const Status status = CheckRequest(*session, *request);
  if (!status.ok()) return session->SendError(frame.stream_id, status);
  resources_.context.redundancy.NoteForegroundRequest();
  scheduler().AdmitFlow(session,
                        std::make_shared<WriteFlow>(resources_, frame.stream_id, *request));
}

Status WriteService::CheckRequest(const Session& session, const WriteRequest& request) const {
  const ServerContext& context = resources_.context;
  SF_RETURN_IF_ERROR(context.CheckAccess(session, request.file, /*is_write=*/true));
  if (request.chunk_count == 0 || request.chunk_count > kMaxFlowChunkCount) {
    return MakeError(EINVAL, "chunk_count={} is not between 1 and {}", request.chunk_count,
                     kMaxFlowChunkCount);
  }
  if (request.byte_count > request.chunk_count * context.chunk_size) {
    return MakeError(EINVAL, "byte_count={} exceeds chunk_count={} times chunk_size={}",
                     request.byte_count, request.chunk_count, context.chunk_size);
  }
  if (!request.is_parity) SF_RETURN_IF_ERROR(context.redundancy.CheckSpace());
  if (!request.mark) return {};
  SizeMark mark = *request.mark;
  if (mark.home != context.server_id) {
    return MakeError(EINVAL, "the flow's size mark has home={}, but this is server={}", mark.home,
                     context.server_id);
  }
  if (mark.version == 0) mark.version = context.versions.last_version();
  return context.CheckMark(mark);
}

WriteFlow* WriteService::FindFlow(const Session& session, StreamId stream_id) const {
  return static_cast<WriteFlow*>(resources_.scheduler.FindFlow(session, stream_id));
}

PayloadBuffers WriteService::GetChunkBuffer(Session& session, const Frame& frame) {
  const std::size_t chunk_size = resources_.context.chunk_size;
  if (frame.payload_size > chunk_size) {
    session.Close(
        MakeError(EPROTO, "payload_size={} exceeds chunk_size={}", frame.payload_size, chunk_size));
    return {};
  }
  WriteFlow* flow = FindFlow(session, frame.stream_id);
  if (flow != nullptr && flow->credit_count() > 0)
    return {flow->StartReceiving(frame.payload_size)};
  FlowPeer* peer = scheduler().FindPeer(session);
  if (flow == nullptr && peer != nullptr && peer->late_credit_count > 0) {
    // The error that ended the flow has already answered this chunk.
    --peer->late_credit_count;
    scheduler().RecordPeerProgress(*peer);
  } else {
    session.Close(MakeError(EPROTO, "data without a credit on stream_id={}", frame.stream_id));
  }
  return {};
}

void WriteService::ReceiveChunk(Session& session, const Frame& frame) {
  if (frame.payload_size == 0) return session.Close(MakeError(EPROTO, "chunk without a payload"));
  WriteFlow* flow = FindFlow(session, frame.stream_id);
  if (flow != nullptr && flow->is_receiving()) flow->FinishReceiving(frame);
}

void WriteService::CancelFlow(const Session& session, StreamId stream_id) {
  WriteFlow* flow = FindFlow(session, stream_id);
  if (flow == nullptr) return;
  flow->DropCredits();
  scheduler().CancelFlow(*flow);
}

void WriteService::RevokeCredits(FlowPeer& peer) {
  for (auto entry = peer.flows.begin(); entry != peer.flows.end();) {
    auto& flow = static_cast<WriteFlow&>(*(entry++)->second);
    const std::uint32_t count = flow.credit_count() + (flow.is_receiving() ? 1 : 0);
    // The peer's queued flows end too, or each would hold buffers for another timeout.
    if (count == 0 && !flow.needs_credits()) continue;
    revoked_credit_count_ += count;
    scheduler().FailFlow(
        flow, MakeError(kRetryError, "credit_count={} was unused and is revoked", count));
  }
}

}  // namespace stripeflow
