#pragma once

#include "fuse/operations/data_operations.h"

// The requests of the BackingConnection that differ from those of the mount point.
namespace stripeflow::mount {

// Only the mount's own threads make these two.
void LookUpBackingFile(Request request, FileId id);
Task<Status> GetBackingAttributes(Shard& shard, Request& request, FileId id);

// The backing file shares the handle of the open that has caused this request. A worker of the
// WriteBackProcess shares any handle for reading and writing.
Task<Status> OpenBackingFile(Shard& shard, Request& request, FileId id);
Task<Status> ReadBackingPages(Shard& shard, Request& request, std::uint64_t handle_id,
                              Extent extent);
Task<Status> WriteBackingPages(Shard& shard, Request& request, WriteCall call);
// Serves msync.
Task<Status> SynchronizeBackingFile(Shard& shard, Request& request, std::uint64_t handle_id);

}  // namespace stripeflow::mount
