#include "server/flows/read_service.h"

namespace stripeflow {
namespace {

// Bounds the memory of the admitted requests to 16 MiB.
constexpr std::size_t kMaxAdmittedExtentCount = kMiB;

void CloseStalledReader(FlowPeer& peer) {
  peer.session->Close(MakeError(ETIMEDOUT, "the peer stopped reading with chunk_count={} unsent",
                                peer.awaited_count));
}

}  // namespace

ReadService::ReadService(const ServerContext& context, const FlowOptions& options)
    : resources_{.context = context,
                 .scheduler = FlowScheduler(context.loop, options, options.read_pool_size,
                                            context.chunk_size, CloseStalledReader,
                                            context.health.reads())} {
  context.service.HandleFrames(
      ReadRequest::kType,
      [this](const SessionPtr& session, const Frame& frame) { OpenFlow(session, frame); });
  context.service.HandleFrames(
      Credit::kType,
      [this](const SessionPtr& session, const Frame& frame) { AddCredits(*session, frame); });
}

void ReadService::OpenFlow(const SessionPtr& session, const Frame& frame) {
  std::optional<ReadRequest> request = DecodeOrClose<ReadRequest>(*session, frame);
  if (!request) return;
  const Result<std::uint64_t> size = CheckRequest(*request);
  if (!size.ok()) return session->SendError(frame.stream_id, size.status());
  const std::size_t extent_count = request->extents.size();
  if (resources_.extent_count + extent_count > kMaxAdmittedExtentCount) {
    return scheduler().SendBusy(*session, frame.stream_id);
  }
  resources_.context.redundancy.NoteForegroundRequest();
  const auto flow =
      std::make_shared<ReadFlow>(resources_, frame.stream_id, std::move(*request), *size);
  scheduler().AdmitFlow(session, flow);
  if (!flow->is_active()) return;
  resources_.extent_count += extent_count;
  flow->Start();
}

Result<std::uint64_t> ReadService::CheckRequest(const ReadRequest& request) const {
  const ServerContext& context = resources_.context;
  SF_RETURN_IF_ERROR(context.lease.Check());
  if (request.extents.empty()) return MakeError(EINVAL, "extent_count=0 in a read request");
  return ValidateExtents(request.extents, kMaxFlowChunkCount * context.chunk_size);
}

void ReadService::AddCredits(Session& session, const Frame& frame) {
  const std::optional<Credit> credit = DecodeOrClose<Credit>(session, frame);
  Flow* flow = scheduler().FindFlow(session, frame.stream_id);
  if (credit && flow != nullptr) static_cast<ReadFlow*>(flow)->AddCredits(credit->credit_count);
}

void ReadService::CancelFlow(const Session& session, StreamId stream_id) {
  if (Flow* flow = scheduler().FindFlow(session, stream_id)) scheduler().CancelFlow(*flow);
}

}  // namespace stripeflow
