#include "fuse/inodes/kernel_inode.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fuse.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <future>
#include <tuple>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "fuse/detached_thread.h"
#include "fuse/inodes/inflated_size.h"
#include "fuse/pages/page_extents.h"
#include "mount_protocol/private_descriptors.h"
#include "mount_protocol/process_tree.h"

namespace stripeflow::mount {
namespace {

constexpr int kMaxQueryCount = 100;
// Without a HiddenMount, a path walk may wait for the lock of the root directory, whose holder may
// wait for the caller.
constexpr std::chrono::seconds kRefreshTimeout(30);
// A ThreadPool has ended its idle threads by then.
constexpr Duration kThreadTimeout = 6s;
constexpr Duration kThreadPollInterval = 20ms;

// FUSE_NOTIFY_PRUNE for one inode, which older headers lack.
constexpr int kPruneCode = 9;
struct PruneNotification {
  std::uint32_t inode_count = 1;
  std::uint32_t padding = 0;
  std::uint64_t spare = 0;
  std::uint64_t inode = 0;
};

// Sends `body`, followed by `size` bytes at `data`, which may be null. Returns errno or 0.
template <typename Body>
int SendNotification(int descriptor, int code, Body body, std::uint32_t size = 0,
                     const void* data = nullptr) {
  fuse_out_header header{.len = static_cast<std::uint32_t>(sizeof(header) + sizeof(body)),
                         .error = code};
  header.len += size;
  const std::array<iovec, 3> parts = {
      {{&header, sizeof(header)}, {&body, sizeof(body)}, {const_cast<void*>(data), size}}};
  // Not writev, in which a sanitizer would report the null pointer.
  return ::syscall(SYS_writev, descriptor, parts.data(), parts.size()) < 0 ? errno : 0;
}

bool StoreBytes(int fuse_descriptor, FileId file, std::uint64_t offset, ByteView data) {
  const fuse_notify_store_out store{
      .nodeid = file, .offset = offset, .size = static_cast<std::uint32_t>(data.size())};
  return SendNotification(fuse_descriptor, FUSE_NOTIFY_STORE, store, store.size, data.data()) == 0;
}

std::optional<struct statx> QueryAttributes(int descriptor, int flags) {
  struct statx attributes {};
  if (::statx(descriptor, "", AT_EMPTY_PATH | flags, STATX_BASIC_STATS, &attributes) != 0) {
    return std::nullopt;
  }
  return attributes;
}

// Each write that completes makes the kernel discard a reply.
bool QueryUntilApplied(int descriptor) {
  const auto get_fields = [](const struct statx& attributes) {
    return std::tuple(attributes.stx_size, attributes.stx_mode, attributes.stx_uid,
                      attributes.stx_gid, attributes.stx_nlink == 0);
  };
  for (int attempt = 0; attempt < kMaxQueryCount; ++attempt) {
    const std::optional<struct statx> reply = QueryAttributes(descriptor, AT_STATX_FORCE_SYNC);
    if (!reply) return false;
    const std::optional<struct statx> cached = QueryAttributes(descriptor, AT_STATX_DONT_SYNC);
    if (cached && get_fields(*cached) == get_fields(*reply)) return true;
  }
  return false;
}

// Returns those bytes of `extent` that are below the size, or nullopt if their page is not cached.
Result<std::optional<ByteVector>> ReadCachedBytes(int descriptor, Extent extent) {
  // A read past the size would apply a getattr reply. The mount fails that of an absent page.
  const std::optional<struct statx> cached = QueryAttributes(descriptor, AT_STATX_DONT_SYNC);
  if (!cached) return MakeSystemError("statx");
  ByteVector bytes(std::clamp<std::uint64_t>(cached->stx_size, extent.offset, extent.end()) -
                   extent.offset);
  const ssize_t size =
      bytes.empty() ? 0
                    : ::syscall(SYS_pread64, descriptor, bytes.data(), bytes.size(), extent.offset);
  if (size < 0) return std::optional<ByteVector>();
  bytes.resize(size);
  return std::optional(std::move(bytes));
}

// The result is invalid unless `path` leads to `file`.
FileDescriptor OpenVerifiedFile(const std::string& path, int flags, FileIdentity file) {
  // Not open: ThreadSanitizer assumes one descriptor table, and its suppression needs the stack of
  // this call, which a long action displaces.
  FileDescriptor descriptor(
      static_cast<int>(::syscall(SYS_openat, AT_FDCWD, path.c_str(), flags | O_CLOEXEC)));
  const std::optional<struct statx> found = QueryAttributes(descriptor.get(), AT_STATX_DONT_SYNC);
  if (!found ||
      FileIdentity{makedev(found->stx_dev_major, found->stx_dev_minor), found->stx_ino} != file)
    return {};
  return descriptor;
}

// Returns an O_PATH descriptor of `file` if `thread_id` has it open. That makes no request.
FileDescriptor ReopenThreadFile(pid_t thread_id, FileIdentity file) {
  const std::string directory = fmt::format("/proc/{}/fd", thread_id);
  std::error_code error;
  for (const int number : ListNumbers(directory, error)) {
    FileDescriptor descriptor =
        OpenVerifiedFile(fmt::format("{}/{}", directory, number), O_PATH, file);
    if (descriptor.is_valid()) return descriptor;
  }
  return {};
}

// The result is false at the host's thread limit. With `waits`, the call first waits for idle
// threads to end, unless no thread has been available for kThreadTimeout already.
std::future<bool> StartThread(bool waits, std::function<bool()> work) {
  using SteadyClock = std::chrono::steady_clock;
  constexpr SteadyClock::time_point kNoDeadline = SteadyClock::time_point::max();
  static std::atomic<SteadyClock::time_point> deadline = kNoDeadline;
  const auto task = std::make_shared<std::packaged_task<bool()>>(std::move(work));
  std::future<bool> result = task->get_future();
  while (!StartDetachedThread([task] { (*task)(); })) {
    const SteadyClock::time_point now = SteadyClock::now();
    if (waits && deadline.load() == kNoDeadline) deadline = now + kThreadTimeout;
    if (!waits || now >= deadline.load())
      return std::async(std::launch::deferred, [] { return false; });
    std::this_thread::sleep_for(kThreadPollInterval);
  }
  deadline = kNoDeadline;
  return result;
}

}  // namespace

bool KernelInode::DiscardPendingReplies() const { return Invalidate(-1, 0); }

bool KernelInode::RaiseInflatedSize(std::uint64_t size) const {
  // Each RaiseSize leaves an empty page in the cache.
  return DiscardPages(kInflationSize - 1, kInflationStepCount * kInflationStep) && RaiseSize(size);
}

bool KernelInode::IsReferenced() const {
  // An invalidation fails if the kernel has no such inode.
  const PruneNotification prune{.inode = file_};
  return DiscardPendingReplies() &&
         SendNotification(connection_.descriptor, kPruneCode, prune) == 0 &&
         DiscardPendingReplies();
}

bool KernelInode::DiscardPages(std::uint64_t offset, std::uint64_t size) const {
  return Invalidate(static_cast<std::int64_t>(offset), static_cast<std::int64_t>(size));
}

bool KernelInode::RaiseSize(std::uint64_t size) const {
  if (size == 0) return true;
  // FUSE_NOTIFY_STORE extends the inode before it copies its data, of which it needs one byte. That
  // byte is unreadable, so that no cached page changes.
  const fuse_notify_store_out store{.nodeid = file_, .offset = size - 1, .size = 1};
  return SendNotification(connection_.descriptor, FUSE_NOTIFY_STORE, store, store.size) == EFAULT;
}

bool KernelInode::StoreChanges(const std::vector<WriteExtent>& changes, WriteExtent old_bytes,
                               const std::function<bool(std::size_t)>& begin_store) const {
  // One thread compares and notifies: a program's store is lost if it falls between the two.
  const auto store_changes = [&, device = connection_.cloned_descriptor](int descriptor) {
    ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
    for (std::size_t change_index = 0; change_index < changes.size(); ++change_index) {
      const auto& [offset, data] = changes[change_index];
      const auto cached = ReadCachedBytes(descriptor, {offset, data.size()});
      if (!cached.ok()) return false;
      if (!*cached || !begin_store(change_index)) continue;
      const ByteVector& bytes = **cached;
      const auto is_unchanged = [&, start = offset - old_bytes.offset](std::size_t index) {
        return index >= bytes.size() || bytes[index] == old_bytes.data[start + index];
      };
      for (std::size_t start = 0, end = 0; start < data.size(); start = ++end) {
        while (end < data.size() && is_unchanged(end)) ++end;
        if (end != start &&
            !StoreBytes(device, file_, offset + start, data.subspan(start, end - start)))
          return false;
      }
    }
    return true;
  };
  return RunOnFile(store_changes, /*has_timeout=*/false, O_RDONLY | kCachedOpenFlag,
                   connection_.cloned_descriptor);
}

bool KernelInode::Refresh(std::optional<std::uint64_t> sufficient_size) const {
  const auto refresh = [sufficient_size](int descriptor) {
    const std::optional<struct statx> cached = QueryAttributes(descriptor, AT_STATX_DONT_SYNC);
    return (cached && cached->stx_size == sufficient_size) || QueryUntilApplied(descriptor);
  };
  return RunOnFile(refresh, /*has_timeout=*/true);
}

std::optional<std::uint64_t> KernelInode::ReadSize() const {
  const auto size = std::make_shared<std::uint64_t>();
  const auto read_size = [size](int descriptor) {
    const std::optional<struct statx> cached = QueryAttributes(descriptor, AT_STATX_DONT_SYNC);
    if (cached) *size = cached->stx_size;
    return cached.has_value();
  };
  return RunOnFile(read_size, /*has_timeout=*/true) ? std::optional(*size) : std::nullopt;
}

bool KernelInode::RunBarrier() const {
  // Unlike the other ways to a setattr request, it needs no permission.
  const auto keep_owner = [](int descriptor) {
    return ::fchownat(descriptor, "", -1, -1, AT_EMPTY_PATH) == 0;
  };
  return RunOnFile(keep_owner, /*has_timeout=*/false);
}

bool KernelInode::WriteBackPages(Extent extent) const {
  const auto write_back = [extent](int descriptor) {
    if (extent.size == 0) {
      ::fdatasync(descriptor);
    } else {
      // A direct read writes back its range before it fails for the null buffer. Before Linux 6.16,
      // sync_file_range would not wait for the replies.
      ::syscall(SYS_pread64, descriptor, nullptr, extent.size, extent.offset);
    }
    return true;
  };
  return RunOnFile(write_back, /*has_timeout=*/false, O_RDONLY);
}

std::optional<PageMap> KernelInode::ReadCachedPages(Extent extent) const {
  const auto pages = std::make_shared<PageMap>();
  const auto read_pages = [extent, pages](int descriptor) {
    ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
    for (std::uint64_t offset = extent.offset; offset < extent.end(); offset += kPageSize) {
      Result<std::optional<ByteVector>> page = ReadCachedBytes(descriptor, {offset, kPageSize});
      if (!page.ok()) return false;
      if (*page) pages->emplace(offset, std::move(**page));
    }
    return true;
  };
  if (!RunOnFile(read_pages, /*has_timeout=*/true, O_RDONLY | kCachedOpenFlag)) return std::nullopt;
  return std::move(*pages);
}

bool KernelInode::Invalidate(std::int64_t offset, std::int64_t size) const {
  const fuse_notify_inval_inode_out range{.ino = file_, .off = offset, .len = size};
  return SendNotification(connection_.descriptor, FUSE_NOTIFY_INVAL_INODE, range) == 0;
}

bool KernelInode::RunOnFile(std::function<bool(int descriptor)> action, bool has_timeout,
                            int open_flags, int kept_descriptor) const {
  // Only WriteBackPages has these flags, and its caller has a way that needs no thread.
  std::future<bool> result = StartThread(
      /*waits=*/open_flags != O_RDONLY,
      [path = fmt::format("{}/{}", connection_.hidden_directory, file_),
       identity = FileIdentity{connection_.device, file_}, thread_id = opener_thread_id_,
       action = std::move(action), open_flags, kept_descriptor] {
        // If this process is killed, a thread that waits for the mount ends only when the FUSE
        // device that has read its request is closed. So that thread must not hold it open.
        if (!(kept_descriptor < 0 ? IsolateDescriptors() : KeepOnlyDescriptors({kept_descriptor})))
          return false;
        FileDescriptor file = OpenVerifiedFile(path, open_flags | O_NOFOLLOW, identity);
        if (!file.is_valid() && open_flags == O_PATH) file = ReopenThreadFile(thread_id, identity);
        return file.is_valid() && action(file.get());
      });
  if (has_timeout && result.wait_for(kRefreshTimeout) == std::future_status::timeout) return false;
  return result.get();
}

}  // namespace stripeflow::mount
