#pragma once

#include "fuse/inodes/file_node.h"

namespace stripeflow::mount {

// Returns the bytes of `extent` below the file's size, including buffered ones.
Task<Result<ByteVector>> ReadFileBytes(ClusterLink& link, FileNode& node, Extent extent);

// Writes the bytes of `pages` that differ from their copies. It leaves out those past the file's
// size.
Task<Status> WriteChanges(ClusterLink& link, FileNode& node, WriteExtent pages,
                          KernelPages::Transfer& transfer);

}  // namespace stripeflow::mount
