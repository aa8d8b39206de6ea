#pragma once

#include <optional>

#include "fuse/operations/walk_operations.h"
#include "fuse/shard.h"

// The kernel holds a directory's lock during the lookup and the create request of an open with
// O_CREAT. If several threads use the directory, neither request waits for the metadata service:
//
// 1. While the path walk asks for the directory, the mount reads the last component from the
//    thread's system call, looks it up, and reserves a file id.
// 2. If the name was absent and the thread is still in that call, ENOENT answers the lookup, and
//    the reserved id the create request.
// 3. The commit runs after that reply. The getattr request of the kernel's permission check, which
//    holds no lock, waits for it and reports its error.
//
// Without step 1, the lookup reserves the id. If step 1 finds a file, that answers the lookup, and
// the getattr request verifies the name. See specs/deferred_create.pml, specs/verified_open.pml and
// journal/parallel-creates.md.
//
// Step 1 also finds the names of an unlink, or of a rename within the directory. They answer the
// lookups if the kernel will then send the change, whose commit compares them. See
// specs/prepared_removal.pml. The same holds for the absent name of a mkdir.
//
// Except for the last two, these functions run on the namespace shard.
namespace stripeflow::mount {

// The kernel repeats an open only once, so that attempt must not be able to fail with ESTALE.
bool MayDeferCommit(Shard& shard, pid_t thread_id);

// Await it before the reply to a getattr request for `directory`. If the caller is about to open a
// file there with O_CREAT, it may return attributes that were read for that call.
Task<std::optional<FileInfo>> PrepareOpen(Shard& shard, const Request& request, FileId directory);

// Returns the result for a lookup request. For a directory, this includes PrepareOpen.
Task<Result<FileInfo>> LookUpName(Shard& shard, const Request& request, PathReference path,
                                  LookupOrigin& origin);

// Serves a create request. Returns EEXIST if it finds the name before its reply.
Task<Status> CreateAndOpen(Shard& shard, Request& request, PathReference path, mode_t mode,
                           int flags);

struct PreparedVersions {
  EntryVersion source;
  EntryVersion target;
};

// Call it for each unlink or rename of `path`. Returns the results of step 1, if they have answered
// the kernel's lookups. If one is outdated, the request must fail with ESTALE, on which the kernel
// repeats the call.
std::optional<PreparedVersions> TakePreparedRemoval(Shard& shard, pid_t thread_id,
                                                    const PathReference& path);

// Waits for the commits of the creates in `directory` that have their replies now.
Task<> WaitForCommits(Shard& shard, FileId directory);

// Waits until the file has been committed, if this mount is creating it. A failed commit is an
// error for its creator only. Returns the file for the creator's first request, which is part of
// its open.
Task<Result<std::optional<FileInfo>>> WaitForCreation(Shard& shard, Request& request, FileId id);

// Await it for each getattr request. Returns ESTALE, on which the kernel repeats the path walk, if
// step 1 has led the caller's open to `id` and the name or its directory's permissions have
// changed.
Task<Status> VerifyOpenedName(Shard& shard, const Request& request, FileId id);

}  // namespace stripeflow::mount
