#pragma once

#include "fuse/shard.h"

namespace stripeflow::mount {

// Serves kFillWindowIoctl. It never waits for a server.
Task<Status> FillWindow(Shard& shard, Request& request, std::uint64_t handle_id,
                        WindowMessage message);

}  // namespace stripeflow::mount
