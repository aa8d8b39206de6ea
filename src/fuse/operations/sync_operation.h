#pragma once

#include "fuse/shard.h"

namespace stripeflow::mount {

// Serves kSynchronizeMountIoctl.
Task<Status> SynchronizeMount(Shard& shard, Request& request);

}  // namespace stripeflow::mount
