#include "preload/window_read.h"

#include <fcntl.h>
#include <pthread.h>

#include <array>
#include <bit>

#include "preload/buffer_table.h"
#include "preload/caller_memory.h"
#include "preload/signal_guard.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

// A larger read gains less than its second copy costs.
constexpr std::size_t kMaxReadSize = kWindowCapacity / 4;
// Programs read several variables in turn.
constexpr std::size_t kMaxWindowCount = 16;
// The mount reads ahead from the third read of a run on.
constexpr std::uint32_t kMinMissCount = 4;
constexpr std::uint32_t kMaxFillInterval = 256;

// By file id. The reads that the kernel has served since a window was filled.
std::array<std::atomic<std::uint32_t>, 251> miss_counts;

std::atomic<std::uint32_t>& GetMissCount(const FileKey& file) {
  return miss_counts[file.file_id % miss_counts.size()];
}

// A program that reads at random rarely pays for a useless ioctl.
bool RecordMissAndCheckFill(const FileKey& file) {
  const std::uint32_t count = ++GetMissCount(file);
  return count >= kMinMissCount && (std::has_single_bit(count) || count % kMaxFillInterval == 0);
}

bool Covers(const Window& window, const FileKey& file, std::uint64_t offset, std::size_t size) {
  return window.file == file && offset >= window.offset &&
         offset + size <= window.offset + window.size;
}

// Returns the buffer whose window has the whole range, or else one that the range continues.
BufferLock FindWindow(const FileKey& file, std::uint64_t offset, std::size_t size) {
  BufferLock continued;
  for (SharedBuffer& buffer : GetBuffers()) {
    BufferLock lock = TryLockIdleBuffer(buffer);
    if (!lock || !Covers(buffer.window, file, offset, 0)) continue;
    if (Covers(buffer.window, file, offset, size)) return lock;
    continued = std::move(lock);
  }
  return continued;
}

BufferLock AcquireWindowBuffer(int descriptor, const FileKey& file) {
  BufferLock oldest;
  std::size_t window_count = 0;
  for (SharedBuffer& buffer : GetBuffers()) {
    BufferLock lock = TryLockIdleBuffer(buffer);
    if (!lock || buffer.mount_key != file.mount_key || !buffer.HasCurrentWindow()) continue;
    ++window_count;
    if (!oldest || buffer.window.use_time < oldest->window.use_time) oldest = std::move(lock);
  }
  if (window_count >= kMaxWindowCount) return oldest;
  return AcquireBuffer(descriptor, file.mount_key, kWindowCapacity);
}

void FillWindow(SharedBuffer& buffer, int descriptor, const FileKey& file, std::uint64_t offset) {
  buffer.window = {};
  buffer.header->is_window_revoked = false;
  const std::chrono::nanoseconds start_time = ReadMonotonicClock();
  WindowMessage message{.buffer_id = buffer.id, .offset = offset};
  if (SendIoctl(descriptor, kFillWindowIoctl, &message) != 0) return buffer.Discard();
  // Another thread may have replaced the descriptor.
  if (message.size == 0 || IdentifyFile(descriptor, SIZE_MAX) != file) return;
  buffer.window = {file, offset, message.size,
                   start_time + std::chrono::nanoseconds(message.lifetime_ns)};
  GetMissCount(file) = 0;
}

// Returns a buffer whose window has the current bytes of `call` at `offset`, or null.
BufferLock LoadWindow(const DataCall& call, const FileKey& file, std::uint64_t offset) {
  const auto is_hit = [&](const BufferLock& buffer) {
    return buffer && Covers(buffer->window, file, offset, call.size) && buffer->HasCurrentWindow();
  };
  BufferLock buffer = FindWindow(file, offset, call.size);
  if (is_hit(buffer)) return buffer;
  if (!buffer && RecordMissAndCheckFill(file)) buffer = AcquireWindowBuffer(call.descriptor, file);
  if (buffer) FillWindow(*buffer, call.descriptor, file, offset);
  return is_hit(buffer) ? std::move(buffer) : nullptr;
}

bool IsReadable(int descriptor) {
  const long flags = ::syscall(SYS_fcntl, descriptor, F_GETFL);
  return flags >= 0 && (flags & (O_ACCMODE | O_PATH)) == O_RDONLY;
}

bool CopyFromWindow(const DataCall& call, const FileKey& file) {
  const ErrnoGuard errno_guard;
  if (!IsReadable(call.descriptor) || !IsEligibleRange(call)) return false;
  const SignalGuard signal_guard;
  const BufferLock buffer = LoadWindow(call, file, call.offset);
  if (!buffer) return false;
  buffer->window.use_time = ReadMonotonicClock();
  return CallerMemory(call.buffers, /*is_source=*/false)
      .CopyNext({buffer->data() + (call.offset - buffer->window.offset), call.size});
}

}  // namespace

std::optional<ssize_t> TryWindowRead(const DataCall& call, const FileKey& file) {
  if (call.is_write || call.size == 0 || call.size > kMaxReadSize) return std::nullopt;
  ::pthread_testcancel();
  return CopyFromWindow(call, file) ? std::optional(call.size) : std::nullopt;
}

}  // namespace stripeflow::preload
