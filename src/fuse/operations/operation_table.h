#pragma once

#include <fuse_lowlevel.h>

namespace stripeflow::mount {

// Returns the callbacks for a session whose user data is a Mount. Each runs on a reader thread,
// copies its arguments and submits an operation to the shard of its file.
fuse_lowlevel_ops MakeOperationTable();
// The same for the BackingConnection.
fuse_lowlevel_ops MakeBackingOperationTable();

}  // namespace stripeflow::mount
