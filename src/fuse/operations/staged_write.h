#pragma once

#include "fuse/operations/data_operations.h"

// The part of a write request that stages its call: see staged_write_table.h.
namespace stripeflow::mount {

// Await it on the file's shard for each write request. If `may_stage` and the request is part of a
// larger call, this extends `call.data` over the following requests.
Task<> StageCall(Shard& shard, const Request& request, const FileNode& node, WriteCall& call,
                 bool may_stage);

// Call it directly before the reply to a successful request. Returns the size for that reply.
std::size_t FinishStaging(WriteCall& call);

// If `status` may be due to the staged bytes alone, this removes them from `call` and returns true.
// The request must then be repeated, so that the call stores as much as fits.
bool CancelStaging(WriteCall& call, const Status& status);

}  // namespace stripeflow::mount
