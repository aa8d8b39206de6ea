#pragma once

#include "fuse/data_operations.h"

// The requests of the kernel's page cache, which mappings use.
namespace stripeflow::mount {

// Await it on the file's shard, before the reply to `call` with `data`.
Task<Status> PreparePageReadReply(Shard& shard, ReadCall call, ByteView data);
// Stores the bytes that a program has changed through a shared mapping.
Task<Status> WritePages(Shard& shard, Request& request, WriteCall call);

}  // namespace stripeflow::mount
