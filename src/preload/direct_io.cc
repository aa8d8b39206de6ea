#include "preload/direct_io.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdlib>

#include "mount_protocol/job.h"
#include "mount_protocol/system_call.h"
#include "preload/attachment_cache.h"
#include "preload/client_thread.h"
#include "preload/process_local.h"
#include "preload/signal_guard.h"

namespace stripeflow::preload {
namespace {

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

bool MayHaveLostLock(const DataCall& call, const AttachedFile& file) {
  return call.is_write && ReadBootClockNs() >= file.shared_state().lock_deadline_ns;
}

// Returns false if the mount's write-behind buffer has to serve the call. Otherwise the buffer
// holds no earlier write to the file.
bool BypassWriteBehind(const DataCall& call, std::size_t size, const AttachedFile& file) {
  const bool is_small = size < kWriteBehindSizeLimit;
  if (is_small && call.is_write && file.attachment.uses_write_behind) return false;
  if (!file.shared_state().needs_drain) return true;
  return !is_small && ::ioctl(call.descriptor, kDrainIoctl) == 0;
}

std::optional<Result<std::uint64_t>> RunTransfer(const DataCall& call, std::uint64_t offset,
                                                 const std::shared_ptr<const AttachedFile>& file,
                                                 const SignalGuard& signal_guard) {
  const std::int64_t interrupt_time_ns = ReadBootClockNs() + kInterruptDelay.count();
  const auto should_cancel = [&] {
    return (signal_guard.PollPendingSignals() && ReadBootClockNs() >= interrupt_time_ns) ||
           MayHaveLostLock(call, *file);
  };
  std::optional<Result<std::uint64_t>> result = ProcessLocal<ClientThread>::GetOrCreate().Execute(
      {file, call.is_write, offset, call.buffers}, should_cancel);
  if (call.is_write) file->shared_state().write_time_ns = ReadUnixClockNs();
  // The mount repeats the write, and fails it if this process held the lock.
  if (MayHaveLostLock(call, *file)) return std::nullopt;
  if (result && result->status().code() == ECANCELED) return Status(EINTR, "interrupted");
  return result;
}

std::optional<Result<std::uint64_t>> RunOnServers(const DataCall& call, const FileKey& key) {
  const std::size_t size = GetTotalSize(call.buffers);
  if (!IsEligible(call, size)) return std::nullopt;
  const SignalGuard signal_guard;
  const std::shared_ptr<const AttachedFile> file =
      ProcessLocal<AttachmentCache>::GetOrCreate().Attach(call.descriptor, key, call.is_write);
  if (!file || MayHaveLostLock(call, *file) || !BypassWriteBehind(call, size, *file)) {
    return std::nullopt;
  }

  // The kernel keeps the file offset and advances it atomically, so threads and processes that
  // share it get disjoint ranges.
  const auto distance = static_cast<off_t>(size);
  const off_t end =
      call.offset ? *call.offset + distance : ::lseek(call.descriptor, distance, SEEK_CUR);
  if (end < 0) return std::nullopt;
  std::optional<Result<std::uint64_t>> result =
      RunTransfer(call, end - distance, file, signal_guard);
  const off_t unused_size = distance - static_cast<off_t>(result && result->ok() ? **result : 0);
  if (!call.offset && unused_size != 0) ::lseek(call.descriptor, -unused_size, SEEK_CUR);

  if (result && !result->ok() && result->status().code() != EINTR) {
    ReportFailure(call, result->status().message());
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
  const std::optional<Result<std::uint64_t>> result = RunOnServers(call, key);
  errno = result && !result->ok() ? ToErrno(result->status()) : saved_errno;
  if (!result) return std::nullopt;
  return result->ok() ? static_cast<ssize_t>(**result) : -1;
}

void ReportIfMountIsDead(const DataCall& call) {
  const int error = errno;
  if (error == ENOTCONN || error == ECONNABORTED) ReportFailure(call, "the mount has exited");
  errno = error;
}

}  // namespace stripeflow::preload
