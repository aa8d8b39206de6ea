#include "meta/membership/guarantees.h"

#include "meta/membership/lease_tracker.h"
#include "net/channel.h"

namespace stripeflow::meta {
namespace {

// The poll of the leases waits for the calls, and a longer gap would not count as idle time.
constexpr Duration kCallTimeout = LeaseTracker::kPollInterval;

}  // namespace

Task<Result<EmptyReply>> SetGuarantors(Operation& operation, const SetGuarantorsRequest& request) {
  const auto [id, incarnation] = request.holder;
  if (request.guarantors.size() > kMaxGuarantorCount) {
    co_return MakeError(EINVAL, "guarantor_count={} exceeds {}", request.guarantors.size(),
                        kMaxGuarantorCount);
  }
  SF_CO_ASSIGN_OR_RETURN(const auto server,
                         co_await operation.Read<ServerRecord>(kServers.GetKey(id)));
  if (!server.exists() || server.value.is_removed || server.value.incarnation != incarnation) {
    co_return MakeError(kSupersededError, "incarnation={} of server={} is not the latest",
                        incarnation, id);
  }
  SF_CO_ASSIGN_OR_RETURN(const auto stored,
                         co_await operation.Read<SetGuarantorsRequest>(kGuarantors.GetKey(id)));
  if (stored.value.holder != request.holder || stored.value.sequence <= request.sequence)
    operation.Write(kGuarantors.GetKey(id), request);
  co_return EmptyReply();
}

Task<bool> GuaranteeRevoker::RevokeGuarantees(const ClusterView& view, const ServerInfo& server,
                                              Duration idle_time) {
  const auto stored =
      co_await ReadValue<SetGuarantorsRequest>(runner_.store(), kGuarantors.GetKey(server.id));
  if (!stored.ok()) co_return false;
  const SetGuarantorsRequest& record = stored->value;
  if (record.holder.incarnation != server.incarnation || record.guarantors.empty() ||
      idle_time <= AddClockMargin(std::chrono::milliseconds(record.failover_timeout_ms))) {
    co_return false;
  }
  std::vector<Task<Status>> calls;
  calls.reserve(record.guarantors.size());
  for (const ServerIncarnation guarantor : record.guarantors)
    calls.push_back(CallGuarantor(view, {record.holder, guarantor}));
  const Status status = co_await WhenAllSucceed(std::move(calls));
  co_return status.ok();
}

Task<Status> GuaranteeRevoker::CallGuarantor(const ClusterView& view,
                                             RevokeGuaranteeRequest request) {
  const ServerInfo* guarantor = view.FindServer(request.guarantor.server);
  if (guarantor == nullptr) {
    co_return MakeError(ENXIO, "server={} is not registered", request.guarantor.server);
  }
  EventLoop& loop = runner_.loop();
  Channel channel(loop, network_, credentials_, guarantor->address);
  co_return GetStatus(co_await channel.Call(request, loop.Now() + kCallTimeout));
}

}  // namespace stripeflow::meta
