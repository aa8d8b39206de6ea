#include "redundancy/peers/relay_service.h"

#include "redundancy/store_access.h"

namespace stripeflow {

RelayService::RelayService(RedundancyContext& context) : context_(context) {
  context.HandleCalls(*this, &RelayService::HandleRelay);
}

// It takes no ReplyBudget permit: the relayed call may itself wait for calls through this relay.
// The concurrency limits of the calling servers bound the payloads.
Task<Result<RelayReply>> RelayService::HandleRelay(CallContext& call, RelayRequest request) {
  if (request.type == RelayRequest::kType) {
    co_return MakeError(EINVAL, "a request of type={} cannot be relayed", request.type);
  }
  const ServerInfo* target = context_.peers.view().FindServer(request.server);
  if (target == nullptr || target->incarnation < request.min_incarnation) {
    co_return MakeError(kRetryError, "incarnation={} of server={} is not in the cluster view",
                        request.min_incarnation, request.server);
  }
  const std::chrono::microseconds timeout(
      std::min(request.timeout_us, ToMicroseconds(kReconcileTimeout)));
  ByteVector payload;
  Result<ByteVector> body = co_await context_.peers.router().CallDirectly(
      request.server, request.type, std::move(request.body), timeout,
      request.expects_payload ? &payload : nullptr);
  if (!body.ok()) {
    co_return RelayReply{.error = ErrorMessage{body.status().code(), body.status().message()}};
  }
  if (!payload.empty()) call.reply_payload = {ShareBytes(std::move(payload))};
  co_return RelayReply{.body = std::move(*body)};
}

}  // namespace stripeflow
