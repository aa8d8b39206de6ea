#pragma once

#include "fuse/names/path_walks.h"
#include "fuse/shard.h"

// The kernel looks up one name at a time. At the lookup of a known directory, the mount reads the
// path from the thread's system call, and fetches all its further names in the same metadata call.
// That *walk* answers the thread's next lookups, each once and in order, while it has the same
// arguments. The first lookup of a later call with those arguments replaces the walk.
// See specs/path_walk.pml and journal/path-walks.md.
//
// A rename passes its directories twice, and the walk answers both passes: specs/rename_walks.pml.
//
// These functions run on the namespace shard.
namespace stripeflow::mount {

// Where the result for a lookup request is from.
struct LookupOrigin {
  TimePoint start_time;  // It was read after this time.
  // Set for a result that an earlier request has fetched. The kernel may use a directory's
  // attributes until then.
  std::optional<TimePoint> attribute_expiry;
  bool has_further_name = false;  // The call's path is known to continue.
};

// Call it first for each lookup request. Returns the walk that it continues or begins, or null.
Task<Result<PathWalks::WalkPtr>> SelectWalk(Shard& shard, fuse_ctx caller, PathReference path);

// `walk` is the result of SelectWalk.
Task<Result<FileInfo>> LookUpInWalk(Shard& shard, pid_t thread_id, PathWalks::WalkPtr walk,
                                    PathReference path, LookupOrigin& origin);

// Returns the attributes for a getattr request, if the thread's current call has fetched them.
// Those of the root directory may be from any thread's walk, for as long as the kernel would have
// kept them. A request for it may also begin a walk.
Task<std::optional<FileInfo>> FindWalkedDirectory(Shard& shard, fuse_ctx caller, FileId id);

}  // namespace stripeflow::mount
