#pragma once

#include "fuse/shard.h"

namespace stripeflow::mount {

// Replies to a direct read of `file` at `offset`. If its destination is a shared mapping that may
// have lost its pages (page_drops.h), this first stores `data` through the caller's address space,
// or has io_uring repeat the read.
Task<Status> ReplyToRead(Shard& shard, Request& request, FileId file, std::uint64_t offset,
                         ByteView data);

}  // namespace stripeflow::mount
