#pragma once

#include <sys/types.h>

#include <memory>
#include <mutex>
#include <unordered_map>

#include "base/event_loop.h"
#include "fuse/callers/call_identity.h"
#include "protocol/meta_path_messages.h"

namespace stripeflow::mount {

// The lookups that a system call will make from one of its directories on, and their results.
struct PathWalk {
  // Returns the walk of `call` from the lookup of `first` on, or null if that is not in its path.
  static std::shared_ptr<PathWalk> Plan(PathCall call, const PathReference& first);

  // Leaves the names in the last directory to other lookups.
  void OmitLastNames();
  // Whether the kernel has had the answers for all directories of a rename, and no further one.
  bool IsAtRenameDirectory() const {
    return !source_name.empty() && answered_count == directory_count;
  }
  // The lookup that is due, if `reply` answers it.
  std::optional<PathReference> GetNextPath() const;
  // Returns the result of that lookup.
  Result<FileInfo> GetNextResult() const;

  PathCall call;
  LookupPathRequest request;
  // The number of names in the path from `request.names[0]` on, without the last one.
  std::size_t directory_count = 0;
  // Set if it has all directories of a rename within one. The kernel passes them twice.
  std::string source_name;
  bool is_repeated = false;

  bool is_fetched = false;
  LookupPathReply reply;
  std::size_t answered_count = 0;
  // From before the request was sent.
  TimePoint start_time;
  std::uint64_t change_count = 0;
  TimePoint reply_time;
};

// The last walk of each thread, and the mount's own changes that outdate it. Thread-safe.
class PathWalks {
 public:
  using WalkPtr = std::shared_ptr<PathWalk>;

  // The age up to which a walk gives the attributes of a file. DirectoryPermissions must still know
  // of each later reply. An absent name has no limit, since its call may wait long for a lock.
  static constexpr Duration kMaxAttributeAge = 500ms;

  void Add(pid_t thread_id, WalkPtr walk);
  WalkPtr Take(pid_t thread_id);
  // The walk with the newest attributes of the root directory, unless this mount has changed them.
  WalkPtr FindRootWalk() const;

  // While walks are slower than the kernel's timeout for attributes, it gets none for the root
  // directory. Each call then begins with a getattr request, which can fetch its walk. See
  // specs/root_walk.pml. Call the first for each reply with those attributes and a timeout.
  bool TryCacheRoot(TimePoint now);
  bool MayKernelCacheRoot(TimePoint earliest_time) const;
  // Call it for each such request.
  void RemoveUnstartedWalk(pid_t thread_id);

  // Call it after each change through this mount. `path` has one name, or none for a directory's
  // attributes, which the change of a name includes.
  void RecordChange(const PathReference& path);
  std::uint64_t GetChangeCount() const;
  bool MayHaveChanged(const PathReference& path, const PathWalk& walk) const;
  // Whether the next result of `walk` may answer a lookup of `path` in the same system call.
  bool MayContinue(const PathWalk& walk, const PathReference& path, TimePoint now) const;

  // A rename whose walk has been repeated, until the lookup of its source.
  struct RepeatedRename {
    PathCall call;
    std::string source_name;
    bool is_refused = false;
  };
  void AddRepeatedRename(pid_t thread_id, RepeatedRename rename);
  std::optional<RepeatedRename> TakeRepeatedRename(pid_t thread_id);

  void RemoveExpired(TimePoint now);

 private:
  static constexpr std::size_t kBucketCount = 32749;

  static std::size_t GetBucketIndex(const PathReference& path);

  mutable std::mutex mutex_;
  std::unordered_map<pid_t, WalkPtr> walks_;
  WalkPtr root_walk_;
  TimePoint slow_walk_expiry_ = TimePoint::min();
  TimePoint root_cache_expiry_ = TimePoint::min();
  std::unordered_map<pid_t, RepeatedRename> repeated_renames_;
  std::uint64_t change_count_ = 0;
  // `change_count_` after the last change of any path in the bucket.
  std::vector<std::uint64_t> last_changes_ = std::vector<std::uint64_t>(kBucketCount);
};

}  // namespace stripeflow::mount
