#pragma once

#include "tools/file_system.h"

// Resolves the operands of a command once, to a directory with a fixed identity and a name in it.
//
// A privileged command follows another user's symbolic link only to a file of that user, or to a
// missing name in a directory of that user. Any other such link gives EACCES.
namespace stripeflow {

// The name in the result keeps a trailing slash, and is "." for the root.
Result<Location> ResolveParent(const Location& location);
// Also follows symbolic links in the last component. The name in the result need not exist.
Result<Location> FollowSymlinks(const Location& location);
// The same for a file to write. A link to an inherited descriptor N gives the stream /dev/fd/N,
// since a replacement of its file would detach the descriptor.
Result<Location> ResolveOutputPath(const Location& location);
Result<DirectoryPtr> ResolveDirectory(const Location& location);
// Returns null if `location` is missing or not a directory.
Result<DirectoryPtr> FindDirectory(const Location& location);

// Returns EINVAL if `source` leads to the file that `target` names. Replacing `target` with a
// symbolic link to itself would destroy that file.
Status CheckNotLinkTarget(const Location& source, const Location& target);

// Creates the directory and its missing ancestors, as MakeDirectoryWithUmask does.
Status MakeDirectories(FileSystem& file_system, const std::string& path, std::uint32_t mode = 0755,
                       std::uint32_t umask = 0);

}  // namespace stripeflow
