#pragma once

#include "meta/namespace/path_resolver.h"

// A file's record has one of its names, and kLinks has the others. These functions buffer the
// writes to kLinks and update `file`, whose record the caller must watch and write.
namespace stripeflow::meta {

// Records a name of a file that has one already.
void AddLink(Operation& operation, FileInfo& file, const ResolvedPath& resolved);
// Forgets a name of a file that has several.
Task<Status> RemoveLink(Operation& operation, FileInfo& file, const ResolvedPath& resolved);
// Changes any name of a file.
void MoveLink(Operation& operation, FileInfo& file, const ResolvedPath& source,
              const ResolvedPath& target);
// Gives the names of `original` in kLinks to `copy`, and buffers their entries.
Task<Status> TransferLinks(Operation& operation, FileInfo& original, FileInfo& copy);

}  // namespace stripeflow::meta
