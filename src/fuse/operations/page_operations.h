#pragma once

#include "fuse/operations/data_operations.h"

// The requests of the kernel's page cache, which mappings use.
namespace stripeflow::mount {

Task<Status> ReadPages(Shard& shard, Request& request, std::uint64_t handle_id, Extent extent,
                       bool is_backing_read);
// Stores the bytes that a program has changed through a shared mapping.
Task<Status> WritePages(Shard& shard, Request& request, WriteCall call);
// Hold the result from a write's success until its reply, which a signal can prevent.
inline auto UpdatePagesUnlessReplied(Shard& shard, const Request& request, FileNode& node,
                                     Extent extent) {
  return ScopeExit([&shard, &request, &node, extent] {
    if (request.is_pending() && !shard.is_stopping()) node.mapped_pages.ApplyFailedWrite(extent);
  });
}
// Await it before the reply with `error`. If `request` is a write, it waits for a bounded time
// until all mappings show its data: see client::WaitForFailedWrite.
Task<> ShowFailedWrite(Shard& shard, const Request& request, const Status& error);

}  // namespace stripeflow::mount
