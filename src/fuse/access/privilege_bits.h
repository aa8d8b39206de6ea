#pragma once

#include "fuse/shard.h"

// A change of a file's data by a caller without CAP_FSETID clears its set-user-ID and set-group-ID
// bits. The kernel leaves that to the file system for a direct write, and otherwise decides by the
// mode in its inode, which can predate another mount's change.
namespace stripeflow::mount {

// For a request that does not tell. It reads /proc.
bool LacksFsetidCapability(const Request& request);
// Hold the result during a write, so that it clears the bits that its servers report before it
// sends data. Without `lacks_capability`, /proc decides when that is needed.
std::shared_ptr<const void> RegisterWriter(const Request& request, const FileNode& node,
                                           std::optional<bool> lacks_capability = std::nullopt);
// Looks up the current mode, and clears its bits.
Task<Status> ClearPrivilegeBits(Shard& shard, const Request& request, FileNode& node);
// Like chown, it also clears the bits of a regular file. `info` may be outdated.
Task<Result<FileInfo>> ChangeOwner(Shard& shard, const Request& request, FileInfo info,
                                   std::optional<std::uint32_t> uid,
                                   std::optional<std::uint32_t> gid);
// Whether the mode that the mount knows has bits that a registered writer clears, or may be
// outdated.
bool MayHavePrivilegeBits(const FileNode& node);

}  // namespace stripeflow::mount
