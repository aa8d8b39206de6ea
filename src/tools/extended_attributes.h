#pragma once

#include "tools/file_system.h"

namespace stripeflow {

// Returns the bits that the default ACL of `directory` clears in the modes of new files, in place
// of the umask. The result is nullopt without a default ACL.
Result<std::optional<std::uint32_t>> GetAclUmask(FileSystem& directory);

// Creates the directory `entry` with `mode`, less `umask` unless its parent has a default ACL.
Result<DirectoryPtr> MakeDirectoryWithUmask(const Location& entry, std::uint32_t mode,
                                            std::uint32_t umask);

// Gives the file `id` at `target` the `attributes`, and removes the other ACLs among `previous`.
Status ApplyExtendedAttributes(const Location& target, std::uint64_t id,
                               ExtendedAttributes attributes, const ExtendedAttributes& previous);

}  // namespace stripeflow
