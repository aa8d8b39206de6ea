#pragma once

#include "fuse/shard.h"
#include "mount_protocol/create_protocol.h"

namespace stripeflow::mount {

// Serves kCreateIoctl on the namespace shard.
Task<Status> ServeCreateStep(Shard& shard, Request& request, FileId directory,
                             std::uint64_t directory_handle, CreateMessage message);

}  // namespace stripeflow::mount
