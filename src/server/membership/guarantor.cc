#include "server/membership/guarantor.h"

#include "protocol/data_messages.h"

namespace stripeflow {
namespace {

// Not a call, because calls need the lease. Servers that have all been paused while etcd is
// unavailable would wait for each other.
template <typename Request, typename Handler>
void HandleWithoutLease(Service& service, Handler handler) {
  service.HandleFrames(Request::kType, [handler](const SessionPtr& session, const Frame& frame) {
    const Result<Request> request = Decode<Request>(frame.body);
    const Status status = request.ok() ? handler(*request) : request.status();
    if (!status.ok()) return session->SendError(frame.stream_id, status);
    session->SendReply(frame.stream_id, EmptyReply());
  });
}

}  // namespace

Guarantor::Guarantor(const Clock& clock, Service& service, ServerIncarnation self,
                     Duration lease_duration)
    : clock_(clock), self_(self), lease_duration_(lease_duration) {
  HandleWithoutLease<GuaranteeRequest>(service, std::bind_front(&Guarantor::GiveGuarantee, this));
  HandleWithoutLease<RevokeGuaranteeRequest>(service,
                                             std::bind_front(&Guarantor::RevokeGuarantee, this));
}

Status Guarantor::GiveGuarantee(const GuaranteeRequest& request) {
  SF_ASSIGN_OR_RETURN(Entry* const entry, GetEntry(request.holder, request.guarantor));
  const TimePoint now = clock_.Now();
  if (now < entry->revocation_expiry) {
    return MakeError(EPERM, "the guarantee of server={} is revoked", request.holder.server);
  }
  const Duration timeout = std::chrono::milliseconds(request.failover_timeout_ms);
  entry->guarantee_expiry = std::max(entry->guarantee_expiry, now + AddClockMargin(timeout));
  return {};
}

Status Guarantor::RevokeGuarantee(const RevokeGuaranteeRequest& request) {
  SF_ASSIGN_OR_RETURN(Entry* const entry, GetEntry(request.holder, request.guarantor));
  const TimePoint now = clock_.Now();
  if (now < entry->guarantee_expiry) {
    return MakeError(EBUSY, "server={} has a guarantee", request.holder.server);
  }
  entry->revocation_expiry = now + AddClockMargin(lease_duration_);
  return {};
}

Result<Guarantor::Entry*> Guarantor::GetEntry(ServerIncarnation holder,
                                              ServerIncarnation guarantor) {
  if (guarantor != self_) {
    return MakeError(kFencedError, "this is incarnation={} of server={}, not {} of server={}",
                     self_.incarnation, self_.server, guarantor.incarnation, guarantor.server);
  }
  std::erase_if(entries_, [now = clock_.Now()](const auto& entry) {
    return now >= std::max(entry.second.guarantee_expiry, entry.second.revocation_expiry);
  });
  return &entries_[holder];
}

}  // namespace stripeflow
