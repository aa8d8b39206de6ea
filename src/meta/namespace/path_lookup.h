#pragma once

#include "meta/key_value/leased_store.h"
#include "meta/namespace/path_hints.h"
#include "protocol/meta_path_messages.h"

namespace stripeflow::meta {

// The reply has the rest of the shared lease of `store`. See specs/mount_lease.pml.
Task<Result<LookupPathReply>> LookUpPath(const EventLoop& loop, const LeasedStore& store,
                                         PathHints& hints, Operation& operation,
                                         const LookupPathRequest& request);

}  // namespace stripeflow::meta
