#include "fuse/kernel_inode.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fuse.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <future>
#include <thread>
#include <tuple>

#include "mount_protocol/private_descriptors.h"

namespace stripeflow::mount {
namespace {

// More than the asynchronous writes that can complete while lseek holds the inode's lock.
constexpr int kMaxQueryCount = 300;
constexpr std::chrono::microseconds kPollInterval(200);

// Sends `body`, followed by `unreadable_size` bytes at a null pointer. Returns errno or 0.
template <typename Body>
int SendNotification(int descriptor, fuse_notify_code code, Body body,
                     std::uint32_t unreadable_size = 0) {
  fuse_out_header header{.len = static_cast<std::uint32_t>(sizeof(header) + sizeof(body)),
                         .error = code};
  header.len += unreadable_size;
  const std::array<iovec, 3> parts = {
      {{&header, sizeof(header)}, {&body, sizeof(body)}, {nullptr, unreadable_size}}};
  // Not writev, in which a sanitizer would report the null pointer.
  return ::syscall(SYS_writev, descriptor, parts.data(), parts.size()) < 0 ? errno : 0;
}

std::optional<struct statx> QueryAttributes(const std::string& path, int flags) {
  struct statx attributes {};
  if (::statx(AT_FDCWD, path.c_str(), flags, STATX_BASIC_STATS, &attributes) != 0) {
    return std::nullopt;
  }
  return attributes;
}

std::optional<std::string> FindDescriptorLink(pid_t thread_id, dev_t device, FileId file) {
  std::error_code error;
  std::filesystem::directory_iterator link(fmt::format("/proc/{}/fd", thread_id), error);
  for (; !error && link != std::filesystem::directory_iterator(); link.increment(error)) {
    const std::optional<struct statx> found = QueryAttributes(link->path(), AT_STATX_DONT_SYNC);
    if (found && found->stx_ino == file &&
        makedev(found->stx_dev_major, found->stx_dev_minor) == device) {
      return link->path();
    }
  }
  return std::nullopt;
}

// The completion of an asynchronous write also makes the kernel discard a reply.
bool QueryUntilApplied(const std::string& path) {
  const auto get_fields = [](const struct statx& attributes) {
    return std::tuple(attributes.stx_size, attributes.stx_mode, attributes.stx_uid,
                      attributes.stx_gid);
  };
  for (int attempt = 0; attempt < kMaxQueryCount; ++attempt) {
    const std::optional<struct statx> reply = QueryAttributes(path, AT_STATX_FORCE_SYNC);
    if (!reply) return false;
    const std::optional<struct statx> cached = QueryAttributes(path, AT_STATX_DONT_SYNC);
    if (cached && get_fields(*cached) == get_fields(*reply)) return true;
  }
  return false;
}

std::future<bool> StartQueries(const std::string& path) {
  // If this process is killed, a thread that waits for the mount ends only when the FUSE device is
  // closed. So that thread must not hold it open.
  std::packaged_task<bool()> task(
      [path] { return IsolateDescriptors() && QueryUntilApplied(path); });
  std::future<bool> result = task.get_future();
  std::thread(std::move(task)).detach();
  return result;
}

}  // namespace

bool KernelInode::DiscardPendingReplies() const { return Invalidate(-1); }

bool KernelInode::DiscardPages(std::uint64_t offset) const {
  return Invalidate(static_cast<std::int64_t>(offset));
}

bool KernelInode::RaiseSize(std::uint64_t size) const {
  if (size == 0) return true;
  // FUSE_NOTIFY_STORE extends the inode before it copies its data, of which it needs one byte. That
  // byte is unreadable, so that no cached page changes.
  const fuse_notify_store_out store{.nodeid = file_, .offset = size - 1, .size = 1};
  return SendNotification(connection_.descriptor, FUSE_NOTIFY_STORE, store, store.size) == EFAULT;
}

bool KernelInode::Refresh(pid_t thread_id, std::optional<std::uint64_t> sufficient_size) const {
  const std::optional<std::string> path = FindDescriptorLink(thread_id, connection_.device, file_);
  if (!path || !DiscardPendingReplies()) return false;
  const std::optional<struct statx> cached = QueryAttributes(*path, AT_STATX_DONT_SYNC);
  if (cached && cached->stx_size == sufficient_size) return true;
  return StartQueries(*path).get();
}

bool KernelInode::LowerSize(pid_t thread_id, std::uint64_t limit) const {
  const std::optional<std::string> path = FindDescriptorLink(thread_id, connection_.device, file_);
  if (!path || !DiscardPendingReplies()) return false;
  const auto is_lowered = [&] {
    const std::optional<struct statx> cached = QueryAttributes(*path, AT_STATX_DONT_SYNC);
    return cached && cached->stx_size < limit;
  };
  if (is_lowered()) return true;
  const std::future<bool> queries = StartQueries(*path);
  while (queries.wait_for(kPollInterval) == std::future_status::timeout && !is_lowered()) continue;
  return is_lowered();
}

bool KernelInode::Invalidate(std::int64_t offset) const {
  const fuse_notify_inval_inode_out range{.ino = file_, .off = offset};
  return SendNotification(connection_.descriptor, FUSE_NOTIFY_INVAL_INODE, range) == 0;
}

}  // namespace stripeflow::mount
