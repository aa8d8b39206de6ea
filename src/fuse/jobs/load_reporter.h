#pragma once

#include "fuse/shard.h"

namespace stripeflow::mount {

// Has the executor of `shard` name the job of `caller`, without waiting for that. Thread-safe.
void IdentifyCaller(Shard& shard, const fuse_ctx& caller);

// Sends the load of the mount's callers to a metadata service, until the task is cancelled.
Task<> ReportLoadPeriodically(Shard& shard);

}  // namespace stripeflow::mount
