#pragma once

#include "meta/membership/view_cache.h"

// The failure domains in force, and whether all data is placed by them. See
// specs/domain_change.pml.
namespace stripeflow::meta {

// Records the domain of a server that registers. `is_new` for its first registration.
Task<Status> RegisterDomain(Operation& operation, ViewCache& views, const RegisterRequest& request,
                            bool is_new);

Task<Result<EmptyReply>> UpdateDomain(ViewCache& views, Operation& operation,
                                      const UpdateDomainRequest& request);

// Completes `view`, which has its servers, from the entries of kDomains and kDomainChangeKey.
Status AddDomains(const RangeResult& records, const RangeResult& change, ClusterView& view);

}  // namespace stripeflow::meta
