#pragma once

#include "meta/membership/view_cache.h"
#include "meta/restore/rollback_guard.h"

// The writes of a server's key in kServerLeases. See specs/lease_extension.pml.
namespace stripeflow::meta {

// Buffers a write of `progress` to the lease key of `id`, which a read has found as `stored`.
// It conflicts with another write of the key only if both change the progress.
void WriteLease(Operation& operation, ServerId id, const Stored<ServerProgress>& stored,
                const ServerProgress& progress);

// Renews the lease of a live server in one transaction, which also compares what
// RollbackGuard::CheckWitness would read. Returns nothing if `request` needs more than that.
Task<Result<std::optional<HeartbeatReply>>> TryExtendLease(KeyValueStore& store,
                                                           const ViewCache& views,
                                                           const RollbackGuard& guard,
                                                           const HeartbeatRequest& request);

}  // namespace stripeflow::meta
