#include "client/write/write_flow.h"

#include "client/write/mode_change.h"

namespace stripeflow::client {

Task<Result<WriteAck>> WriteFlow::Transfer(WriteRequest message, TimePoint start_time) {
  const FlowKind kind = message.is_parity ? FlowKind::kParity : FlowKind::kWrite;
  const FlowWindow::Permit permit = co_await link().AcquireFlowPermit(kind, start_time);
  call().engine().write_confirmer.SendConfirmations(link().id());
  chunk_count_ = message.chunk_count;
  SF_CO_RETURN_IF_ERROR(co_await Open(message, start_time));
  co_return ack_;
}

Status WriteFlow::HandleFrame(const Frame& frame) {
  if (frame.type == Ready::kType && !is_ready_) {
    SF_ASSIGN_OR_RETURN(const Ready ready, Decode<Ready>(frame.body));
    SF_RETURN_IF_ERROR(call().CheckFence());
    RecordModeAge(call(), ready.grant.mode_age_us);
    SF_RETURN_IF_ERROR(CheckReady());
    is_ready_ = true;
    RecordLoad(ready.load);
    AcceptGrant(ready.grant);
    UseCredits(ready.credit_count);
  } else if (frame.type == Credit::kType && is_ready_) {
    SF_ASSIGN_OR_RETURN(const Credit credit, Decode<Credit>(frame.body));
    UseCredits(credit.credit_count);
  } else if (frame.type == WriteAck::kType && sent_count_ == chunk_count_) {
    SF_ASSIGN_OR_RETURN(ack_, Decode<WriteAck>(frame.body));
    RecordLoad(ack_.load);
    call().servers().RecordCommitLatency(link().id(), call().loop().Now() - last_send_time_);
    call().known_size().Merge(ack_.truncate_revision, 0);
    call().RecordAck(link().id(), ack_);
    Succeed();
  } else {
    return MakeError(EPROTO, "unexpected message type={} after {} of {} chunks", frame.type,
                     sent_count_, chunk_count_);
  }
  return {};
}

void WriteFlow::UseCredits(std::uint32_t credit_count) {
  SF_CHECK(is_ready_);  // I6
  link().RecordChunk();
  for (; credit_count > 0 && sent_count_ < chunk_count_; --credit_count) SendChunk(sent_count_++);
  request().RecordQueuedData();
  last_send_time_ = call().loop().Now();
}

Payload BorrowPayload(std::span<const ByteView> buffers) {
  Payload payload;
  payload.reserve(buffers.size());
  for (const ByteView buffer : buffers) payload.push_back({buffer, nullptr});
  return payload;
}

}  // namespace stripeflow::client
