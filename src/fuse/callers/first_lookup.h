#pragma once

#include <optional>

#include "fuse/callers/call_identity.h"
#include "protocol/meta_namespace_messages.h"

namespace stripeflow::mount {

// Returns the first lookup that `call` sends to the mount with `device`, or nullopt if that is
// unknown. It follows the path outside the mount through the kernel's cache, and sends no request
// to the mount. It may block, so it must not run on a shard.
std::optional<PathReference> FindFirstLookup(pid_t thread_id, const PathCall& call, dev_t device);

}  // namespace stripeflow::mount
