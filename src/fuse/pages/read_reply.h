#pragma once

#include "fuse/operations/data_operations.h"

namespace stripeflow::mount {

// Replies to a direct `read`. If its destination is a shared mapping that may have lost its pages
// (page_drops.h), this first stores `data` through the caller's address space, or has io_uring
// repeat the read.
Task<Status> ReplyToRead(Shard& shard, Request& request, ReadCall& read, ByteView data);

}  // namespace stripeflow::mount
