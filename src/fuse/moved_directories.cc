#include "fuse/moved_directories.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <deque>
#include <filesystem>
#include <future>

#include "base/file_descriptor.h"
#include "base/run_on_executor.h"
#include "base/task_group.h"
#include "fuse/detached_thread.h"
#include "fuse/mount.h"
#include "mount_protocol/private_descriptors.h"

namespace stripeflow::mount {
namespace {

// The caller of a getattr request may hold a lock that the update waits for.
constexpr Duration kUpdateTimeout = 2s;
constexpr Duration kPollInterval = 1ms;

// Returns errno or 0. Follows no symbolic link in `names`, and stays within `device`.
int WalkPath(const std::string& mount_point, dev_t device, const std::deque<std::string>& names) {
  if (!IsolateDescriptors()) return errno;
  constexpr int kFlags = O_PATH | O_DIRECTORY | O_CLOEXEC;
  FileDescriptor directory(::open(mount_point.c_str(), kFlags));
  for (const std::string& name : names) {
    struct statx found {};
    if (::statx(directory.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &found) != 0) {
      return errno;
    }
    if (makedev(found.stx_dev_major, found.stx_dev_minor) != device) return EXDEV;
    const int child = ::openat(directory.get(), name.c_str(), kFlags | O_NOFOLLOW);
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
Task<> InvalidateName(Shard& shard, PathReference path, TimePoint deadline) {
  const auto invalidate = [session = shard.mount().session(), path] {
    return fuse_lowlevel_notify_inval_entry(session, path.base, path.path.c_str(),
                                            path.path.size());
  };
  RunningTask<int> invalidation(shard.loop(),
                                RunOnExecutor(shard.loop(), shard.executor(), invalidate));
  co_await invalidation.WaitUntil(deadline);
}

}  // namespace

Task<> UpdateKernelName(Shard& shard, FileInfo directory) {
  KernelDirectories& directories = shard.mount().kernel_directories();
  if (!directories.HasOutdatedName(directory)) co_return;
  const Result<std::deque<std::string>> names = co_await ListPathNames(shard, directory);
  if (!names.ok()) co_return;
  const KernelConnection& connection = shard.mount().connection();
  const std::string mount_point = std::filesystem::path(connection.hidden_directory).parent_path();
  const auto walk = [mount_point, device = connection.device, names = *names] {
    return WalkPath(mount_point, device, names);
  };
  const TimePoint deadline = shard.loop().Now() + kUpdateTimeout;
  while (true) {
    std::packaged_task<int()> work(walk);
    const int error = co_await RunOnNewThread(shard.loop(), std::move(work), deadline);
    if (error == 0) directories.RecordMove(directory);
    if (error != ESTALE || shard.loop().Now() >= deadline) co_return;
    const std::optional<PathReference> old_path = directories.FindPath(directory.id);
    if (old_path && old_path->base != directory.parent) {
      co_await InvalidateName(shard, *old_path, deadline);
    }
  }
}

Task<> UpdateKernelNamesOfChildren(Shard& shard, FileId parent) {
  KernelDirectories& directories = shard.mount().kernel_directories();
  const std::set<FileId> children = directories.ListMovedChildren(parent);
  for (const FileId id : children) {
    const Result<FileInfo> child = co_await shard.link().LookUpFile(id);
    if (child.ok()) co_await UpdateKernelName(shard, *child);
    directories.ForgetMovedChild(parent, id);
  }
}

}  // namespace stripeflow::mount
