#pragma once

#include "fuse/shard.h"

// Keeps a rebalance from replacing a file that is open on this mount. See specs/rebalance.pml.
namespace stripeflow::mount {

// Registers the mount, and answers each claim. Run it on the namespace shard.
Task<> AnswerClaimsPeriodically(Shard& shard);
// Call it on the same shard, after cancelling that task.
Task<> UnregisterMount(Shard& shard);

// Await it before opening a handle, without suspending in between. Returns ESTALE if a copy has
// replaced the file, on which the kernel looks the path up again.
Task<Status> PreventReplacement(Shard& shard, FileNode& node);

}  // namespace stripeflow::mount
