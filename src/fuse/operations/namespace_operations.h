#pragma once

#include <string>

#include "fuse/shard.h"

namespace stripeflow::mount {

CreateRequest MakeCreateRequest(const Shard& shard, PathReference path, FileType type, mode_t mode,
                                const Caller& caller);
// Charges the new file to its owner's quota.
Task<Result<CreateReply>> SendCreate(Shard& shard, const CreateRequest& create);
// Creates a name that must not exist, owned by the caller. `mode` has the file type bits.
Task<Result<FileInfo>> CreateFile(Shard& shard, Request& request, PathReference path, mode_t mode,
                                  std::string symlink_target = {});

// Serves mknod, mkdir and symlink.
Task<Status> MakeNode(Shard& shard, Request& request, PathReference path, mode_t mode,
                      std::string symlink_target);
Task<Status> Link(Shard& shard, Request& request, FileId id, PathReference path);
Task<Status> ReadSymlink(Shard& shard, Request& request, FileId id);
Task<Status> Unlink(Shard& shard, Request& request, PathReference path);
Task<Status> RemoveDirectory(Shard& shard, Request& request, PathReference path);
// Serves kRemoveNamesIoctl, with the fields of its message.
Task<Status> RemoveNames(Shard& shard, Request& request, FileId directory, std::string names,
                         bool are_directories);
Task<Status> Rename(Shard& shard, Request& request, PathReference source, PathReference target,
                    unsigned flags);

}  // namespace stripeflow::mount
