#pragma once

#include "fuse/shard.h"

// The life cycle of an open regular file. `flags` are those of open(2).
namespace stripeflow::mount {

// A file that a create request has created since `start_time`, or is about to commit.
struct NewFile {
  FileInfo info;
  int flags = 0;
  JobSettings job;
  TimePoint start_time;
  std::shared_ptr<FileCreation> creation;
  BackingId backing_id;  // Optional.
};

// A write-only descriptor cannot be mapped, and a later open attaches the backing file by itself.
inline bool NeedsBackingFile(int flags) { return (flags & O_ACCMODE) != O_WRONLY; }

Task<Status> Open(Shard& shard, Request& request, FileId id, int flags, JobSettings job,
                  bool accepts_deleted);
// These two reply to a create request, with its own file or one that another mount has created.
Task<Status> OpenCreated(Shard& shard, Request& request, NewFile file);
Task<Status> OpenExisting(Shard& shard, Request& request, FileInfo info, int flags,
                          JobSettings job);
// OpenCreated for a file whose commit has not been sent, so that nothing else can refer to it. It
// may be called on any shard. If it can, it replies at once, since the kernel holds the directory's
// lock and the file's shard may be busy with data.
void OpenUncommitted(Mount& mount, Request& request, NewFile file);
// Runs at each close of a descriptor.
Task<Status> Flush(Shard& shard, Request& request, Accessor accessor);
Task<Status> Synchronize(Shard& shard, Request& request, std::uint64_t handle_id);
// Runs some time after the last close.
// The same, after a write-back of the backing inode.
Task<Status> SynchronizeWithStores(Shard& shard, Request& request, std::uint64_t handle_id);
Task<Status> Release(Shard& shard, Request& request, std::uint64_t handle_id);

}  // namespace stripeflow::mount
