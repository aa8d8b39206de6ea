#pragma once

#include "fuse/shard.h"

namespace stripeflow::mount {

// Tells the engine of `shard` how far the call of a large read request extends, so that it fetches
// the bytes of the later requests meanwhile. That is only a hint: leases keep those bytes current.
Task<> AnnounceReadCall(Shard& shard, const Request& request, EngineFilePtr file, Extent extent);

}  // namespace stripeflow::mount
