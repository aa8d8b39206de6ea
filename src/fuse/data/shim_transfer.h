#pragma once

#include "fuse/shard.h"
#include "mount_protocol/shim_protocol.h"

namespace stripeflow::mount {

// Serves kTransferIoctl. The transfer ends with its request, like a read or write of the kernel.
Task<Status> ServeTransfer(Shard& shard, Request& request, std::uint64_t handle_id,
                           TransferMessage message);

}  // namespace stripeflow::mount
