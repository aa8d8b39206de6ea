#pragma once

#include <map>

#include "net/service.h"
#include "protocol/guarantee_messages.h"

namespace stripeflow {

// Gives guarantees to the servers that have named this incarnation as a guarantor, and revokes them
// for the metadata service. It needs no lease of its own.
class Guarantor {
 public:
  // Installs handlers in `service`, which must not outlive this object.
  Guarantor(const Clock& clock, Service& service, ServerIncarnation self, Duration lease_duration);

 private:
  struct Entry {
    TimePoint guarantee_expiry = TimePoint::min();
    TimePoint revocation_expiry = TimePoint::min();
  };

  Status GiveGuarantee(const GuaranteeRequest& request);
  Status RevokeGuarantee(const RevokeGuaranteeRequest& request);
  // Also drops the entries that have expired.
  Result<Entry*> GetEntry(ServerIncarnation holder, ServerIncarnation guarantor);

  const Clock& clock_;
  const ServerIncarnation self_;
  const Duration lease_duration_;
  std::map<ServerIncarnation, Entry> entries_;  // By holder.
};

}  // namespace stripeflow
