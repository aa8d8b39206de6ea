#include "preload/direct_io.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdlib>

#include "mount_protocol/inflated_size.h"
#include "mount_protocol/job.h"
#include "mount_protocol/system_call.h"
#include "preload/attachment_cache.h"
#include "preload/client_thread.h"
#include "preload/next_function.h"
#include "preload/process_local.h"
#include "preload/signal_guard.h"

namespace stripeflow::preload {
namespace {

// Under write-behind, smaller writes go to the mount's buffer.
constexpr std::size_t kWriteBehindSizeLimit = 512 * kKiB;

// Differs from getpid() in a child that skipped the fork handlers, such as one from vfork. That
// child shares or has copied this library's state, and must not change it.
pid_t owner_pid = 0;

__attribute__((constructor)) void RecordOwnerPid() {
  owner_pid = ::getpid();
  ::pthread_atfork(nullptr, nullptr, [] { owner_pid = ::getpid(); });
}

void ReportFailure(const DataCall& call, std::string_view cause) {
  const char* job_id = std::getenv(kJobVariable);
  if (job_id == nullptr) return;
  std::array<char, PATH_MAX> path{};
  const std::string link = fmt::format("/proc/self/fd/{}", call.descriptor);
  const ssize_t path_size = ::readlink(link.c_str(), path.data(), path.size());
  ReportJobFailure(job_id, fmt::format("{} of size={} on {} by pid={}: {}",
                                       call.is_write ? "write" : "read", GetTotalSize(call.buffers),
                                       std::string_view(path.data(), std::max(path_size, 0L)),
                                       ::getpid(), cause));
}

// The kernel reports the errors of the calls that this rejects, and the mount serializes appends.
bool IsEligible(const DataCall& call, std::size_t size) {
  constexpr std::size_t kMaxOffset = std::numeric_limits<off_t>::max();
  if (size == 0 || size > kMaxOffset || ::getpid() != owner_pid) return false;
  if (call.offset && static_cast<std::size_t>(*call.offset) > kMaxOffset - size) return false;
  const int flags = ::fcntl(call.descriptor, F_GETFL);
  if (flags < 0 || (flags & O_PATH) != 0) return false;
  const int access_mode = flags & O_ACCMODE;
  if (access_mode != O_RDWR && access_mode != (call.is_write ? O_WRONLY : O_RDONLY)) return false;
  return !call.is_write || (flags & O_APPEND) == 0;
}

// The mount translates an inflated offset, and the kernel applies RLIMIT_FSIZE.
bool IsEligibleEndOffset(const DataCall& call, std::uint64_t end_offset) {
  if (IsInflatedOffset(end_offset)) return false;
  rlimit limit{};
  return !call.is_write || (::getrlimit(RLIMIT_FSIZE, &limit) == 0 && end_offset <= limit.rlim_cur);
}

bool MayHaveLostLock(const DataCall& call, const AttachedFile& file) {
  return call.is_write && file.MayHaveLostLock();
}

// Returns false if the mount's write-behind buffer has to serve the call. Otherwise the buffer
// holds no earlier write to the file.
bool BypassWriteBehind(const DataCall& call, std::size_t size, const AttachedFile& file) {
  const bool is_small = size < kWriteBehindSizeLimit;
  if (is_small && call.is_write && file.attachment.uses_write_behind) return false;
  if (!file.shared_state().needs_drain) return true;
  return !is_small && ::ioctl(call.descriptor, kDrainIoctl) == 0;
}

std::shared_ptr<const AttachedFile> AttachFile(const DataCall& call, const FileKey& key) {
  const SignalGuard signal_guard;
  return ProcessLocal<AttachmentCache>::GetOrCreate().Attach(call.descriptor, key, call.is_write);
}

// Returns like the system call, or nullopt if the mount has to repeat the call.
std::optional<ssize_t> TransferDirectly(const DataCall& call, off_t offset,
                                        const std::shared_ptr<const AttachedFile>& file) {
  const SignalGuard signal_guard;
  const std::int64_t interrupt_time_ns = ReadBootClockNs() + kInterruptDelay.count();
  const auto should_cancel = [&] {
    return (signal_guard.PollPendingSignals() && ReadBootClockNs() >= interrupt_time_ns) ||
           MayHaveLostLock(call, *file);
  };
  const std::optional<Result<std::uint64_t>> result =
      ProcessLocal<ClientThread>::GetOrCreate().Execute(
          {file, call.is_write, static_cast<std::uint64_t>(offset), call.buffers}, should_cancel);
  // Only the mount knows whether this process held the lock.
  if (!result || result->status().code() == ENOLCK || MayHaveLostLock(call, *file)) {
    return std::nullopt;
  }
  if (result->ok()) {
    if (call.is_write) file->shared_state().write_time_ns = ReadUnixClockNs();
    return static_cast<ssize_t>(**result);
  }
  if (result->status().code() == ECANCELED) {
    if (!signal_guard.PollPendingSignals()) return std::nullopt;
    return FailWith(EINTR);
  }
  ReportFailure(call, result->status().message());
  return FailWith(ToErrno(result->status()));
}

ssize_t TransferThroughMount(const DataCall& call, off_t offset) {
  const auto transfer = call.is_write ? SF_NEXT(pwritev) : SF_NEXT(preadv);
  const ssize_t result =
      transfer(call.descriptor, call.buffers.data(), static_cast<int>(call.buffers.size()), offset);
  if (result < 0) ReportIfMountIsDead(call);
  return result;
}

// Moves the file offset back from `end` after a short or failed call.
void ReturnUnusedRange(const DataCall& call, off_t end, off_t unused_size) {
  // If another writer has taken the next range, its data must not be overwritten.
  if (call.is_write && ::lseek(call.descriptor, 0, SEEK_CUR) != end) return;
  ::lseek(call.descriptor, -unused_size, SEEK_CUR);
}

std::optional<ssize_t> RunCall(const DataCall& call, const FileKey& key) {
  const std::size_t size = GetTotalSize(call.buffers);
  if (!IsEligible(call, size)) return std::nullopt;
  const std::shared_ptr<const AttachedFile> file = AttachFile(call, key);
  if (!file || MayHaveLostLock(call, *file) || !BypassWriteBehind(call, size, *file)) {
    return std::nullopt;
  }
  // The kernel keeps the file offset and advances it atomically, so threads and processes that
  // share it get disjoint ranges.
  const auto distance = static_cast<off_t>(size);
  const off_t end =
      call.offset ? *call.offset + distance : ::lseek(call.descriptor, distance, SEEK_CUR);
  if (end < 0) return std::nullopt;
  const std::optional<ssize_t> direct_result =
      IsEligibleEndOffset(call, end) ? TransferDirectly(call, end - distance, file) : std::nullopt;
  const ssize_t result =
      direct_result ? *direct_result : TransferThroughMount(call, end - distance);
  if (!call.offset && result != distance) {
    ReturnUnusedRange(call, end, distance - std::max<ssize_t>(result, 0));
  }
  return result;
}

}  // namespace

std::size_t GetTotalSize(std::span<const iovec> buffers) {
  std::size_t size = 0;
  for (const iovec& buffer : buffers) {
    if (__builtin_add_overflow(size, buffer.iov_len, &size)) return SIZE_MAX;
  }
  return size;
}

std::optional<ssize_t> TryDirectCall(const DataCall& call, const FileKey& key) {
  const int saved_errno = errno;
  const std::optional<ssize_t> result = RunCall(call, key);
  if (result != -1) errno = saved_errno;
  return result;
}

void ReportIfMountIsDead(const DataCall& call) {
  const int error = errno;
  if (error == ENOTCONN || error == ECONNABORTED) ReportFailure(call, "the mount has exited");
  errno = error;
}

}  // namespace stripeflow::preload
