#include "fuse/names/moved_directories.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <deque>
#include <filesystem>
#include <future>

#include "base/file_descriptor.h"
#include "base/run_on_executor.h"
#include "base/task_group.h"
#include "fuse/callers/caller_intent.h"
#include "fuse/connection/hidden_directory.h"
#include "fuse/detached_thread.h"
#include "fuse/mount.h"
#include "mount_protocol/mount_table.h"
#include "mount_protocol/private_descriptors.h"

namespace stripeflow::mount {
namespace {

// The caller of a getattr request may hold a lock that the update waits for.
constexpr Duration kUpdateTimeout = 2s;
constexpr Duration kPollInterval = 1ms;
constexpr int kWalkFlags = O_PATH | O_DIRECTORY | O_CLOEXEC;

bool IsOnDevice(const FileDescriptor& file, dev_t device) {
  struct statx found {};
  return ::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &found) == 0 &&
         makedev(found.stx_dev_major, found.stx_dev_minor) == device;
}

// The mount may have been moved from `mount_point`. The result is invalid if no path leads to it.
FileDescriptor OpenRootDirectory(const std::string& mount_point, dev_t device) {
  FileDescriptor root(::open(mount_point.c_str(), kWalkFlags));
  if (IsOnDevice(root, device)) return root;
  const Result<std::vector<MountEntry>> mounts = ListMounts();
  if (!mounts.ok()) return {};
  for (const MountEntry& mount : *mounts) {
    if (mount.device != FormatDevice(device) || mount.root != "/") continue;
    root = FileDescriptor(::open(mount.mount_point.c_str(), kWalkFlags));
    if (IsOnDevice(root, device)) return root;
  }
  return {};
}

// Returns errno or 0. Follows no symbolic link in `names`, and stays within `device`.
int WalkPath(const std::string& mount_point, dev_t device, const std::deque<std::string>& names) {
  if (!IsolateDescriptors()) return errno;
  FileDescriptor directory = OpenRootDirectory(mount_point, device);
  for (const std::string& name : names) {
    if (!IsOnDevice(directory, device)) return EXDEV;
    const int child = ::openat(directory.get(), name.c_str(), kWalkFlags | O_NOFOLLOW);
    if (child < 0) return errno;
    directory = FileDescriptor(child);
  }
  return 0;
}

// Returns the result of `work`, or ETIMEDOUT. `work` may wait for requests to this mount.
Task<int> RunOnNewThread(EventLoop& loop, std::packaged_task<int()> work, TimePoint deadline) {
  std::future<int> result = work.get_future();
  if (!StartDetachedThread(std::move(work))) co_return EAGAIN;
  while (result.wait_for(0s) == std::future_status::timeout) {
    if (loop.Now() >= deadline) co_return ETIMEDOUT;
    co_await SleepFor(loop, kPollInterval);
  }
  co_return result.get();
}

// Returns the names from the root directory to `directory`.
Task<Result<std::deque<std::string>>> ListPathNames(Shard& shard, FileInfo directory) {
  std::deque<std::string> names = {directory.name};
  while (directory.parent != kRootDirectoryId) {
    if (directory.parent == 0 || names.size() > kMaxPathSize) {
      co_return MakeError(ENOENT, "directory={} has no path", directory.id);
    }
    SF_CO_ASSIGN_OR_RETURN(directory, co_await shard.link().LookUpFile(directory.parent));
    names.push_front(directory.name);
  }
  co_return names;
}

// A name that no process is using then needs no move.
Task<> InvalidateOldName(Shard& shard, FileInfo directory, TimePoint deadline) {
  const std::optional<PathReference> path =
      shard.mount().kernel_directories().FindPath(directory.id);
  if (!path || path->base == directory.parent) co_return;
  const auto invalidate = [session = shard.mount().session(), path = *path] {
    return fuse_lowlevel_notify_inval_entry(session, path.base, path.path.c_str(),
                                            path.path.size());
  };
  RunningTask<int> invalidation(shard.loop(),
                                RunOnExecutor(shard.loop(), shard.executor(), invalidate));
  co_await invalidation.WaitUntil(deadline);
}

Task<Status> MoveKernelName(Shard& shard, FileInfo directory) {
  KernelDirectories& directories = shard.mount().kernel_directories();
  if (!directories.HasOutdatedName(directory)) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(const std::deque<std::string> names,
                         co_await ListPathNames(shard, directory));
  const KernelConnection& connection = shard.mount().connection();
  const auto walk = [mount_point = connection.mount_point, device = connection.device, names] {
    return WalkPath(mount_point, device, names);
  };
  const TimePoint deadline = shard.loop().Now() + kUpdateTimeout;
  while (true) {
    std::packaged_task<int()> work(walk);
    const int error = co_await RunOnNewThread(shard.loop(), std::move(work), deadline);
    if (error == 0) break;
    if (error != ESTALE || shard.loop().Now() >= deadline) {
      co_return MakeError(error, "cannot walk the path of directory={}", directory.id);
    }
    co_await InvalidateOldName(shard, directory, deadline);
  }
  directories.RecordMove(directory);
  co_return Status();
}

// A change of names checks its directories a second time, while it holds their locks. A rename that
// holds or awaits those also has the lock that every move needs.
Task<bool> MayBlockMove(Shard& shard, FileId directory, pid_t thread_id, TimePoint request_time) {
  const SystemCallInfo call = co_await WaitForSystemCall(shard, thread_id);
  if (call.may_create_file) {
    // It makes no lookup between its two checks, but only ".." needs the new name.
    const auto lacks_parent = [thread_id, address = call.path_addresses[0]] {
      return std::ranges::count(ReadPath(thread_id, address), "..") == 0;
    };
    co_return co_await RunOnExecutor(shard.loop(), shard.executor(), lacks_parent);
  }
  // The first check has preceded that lookup.
  co_return (MayBeRename(call.kind) || call.kind == CallKind::kNameChange) &&
      shard.mount().hints().HasRecentSearch(thread_id, directory, request_time);
}

}  // namespace

Task<> UpdateKernelName(Shard& shard, FileInfo directory, pid_t thread_id, TimePoint request_time) {
  if (!shard.mount().kernel_directories().HasOutdatedName(directory) || IsMountThread(thread_id))
    co_return;
  const bool may_hold_lock = co_await MayBlockMove(shard, directory.id, thread_id, request_time);
  const Promise<Status> move = shard.RunDetached(MoveKernelName(shard, directory));
  std::ignore = co_await move.WaitUntil(
      may_hold_lock ? shard.loop().Now() + kMaxDirectoryAttributeAge : TimePoint::max());
}

Task<> UpdateKernelNamesOfChildren(Shard& shard, FileId parent) {
  KernelDirectories& directories = shard.mount().kernel_directories();
  const std::set<FileId> children = directories.ListMovedChildren(parent);
  for (const FileId id : children) {
    const Result<FileInfo> child = co_await shard.link().LookUpFile(id);
    if (child.ok()) {
      const Status status = co_await MoveKernelName(shard, *child);
      // The mount may lack access to the path. The caller's own lookup follows.
      if (!status.ok() && status.code() != ESTALE && status.code() != ETIMEDOUT)
        co_await InvalidateOldName(shard, *child, shard.loop().Now() + kUpdateTimeout);
    }
    directories.ForgetMovedChild(parent, id);
  }
}

}  // namespace stripeflow::mount
