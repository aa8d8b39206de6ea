#pragma once

#include "fuse/operations/data_operations.h"

// The requests of the kernel's page cache, which mappings use.
namespace stripeflow::mount {

Task<Status> ReadPages(Shard& shard, Request& request, std::uint64_t handle_id, Extent extent,
                       bool is_backing_read);
// Stores the bytes that a program has changed through a shared mapping.
Task<Status> WritePages(Shard& shard, Request& request, WriteCall call);

}  // namespace stripeflow::mount
