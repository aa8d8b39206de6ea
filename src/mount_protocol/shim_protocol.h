#pragma once

#include <sys/ioctl.h>

#include <atomic>
#include <cerrno>
#include <cstddef>
#include <cstdint>

// The ioctls that the preload library makes on a descriptor of a mount. The descriptor is the only
// credential. This header needs no library.
//
// A process registers a *buffer*, a sealed memfd, and then makes one *transfer* at a time through
// it. A transfer is one ioctl, so nothing of it outlives its thread or its descriptor.
namespace stripeflow {

// The result of kProbeIoctl. It changes whenever anything in this file changes incompatibly.
inline constexpr int kShimProtocolVersion = 0x53460008;

// STATX_MNT_ID, and STATX_MNT_ID_UNIQUE of Linux 6.8, which older kernels ignore.
inline constexpr unsigned kStatxMountId = 0x1000 | 0x4000;

// The start of a buffer.
struct alignas(4096) SharedBufferHeader {
  // The process sets `is_in_use` and then tests `is_revoked`, and the mount does the reverse. The
  // mount frees the data of a revoked buffer that is not in use, and the process that of any other.
  std::atomic<std::uint8_t> is_in_use;
  std::atomic<bool> is_revoked;
  // This host may change the file of the window. The process clears it before kFillWindowIoctl.
  std::atomic<bool> is_window_revoked;
};

inline constexpr std::size_t kMinBufferCapacity = std::size_t{256} << 10;
inline constexpr std::size_t kMaxBufferCapacity = std::size_t{128} << 20;
// MAX_RW_COUNT of Linux.
inline constexpr std::size_t kMaxTransferSize = 0x7FFF'F000;

struct BufferRegistration {
  std::int64_t descriptor = -1;
  // The bytes after the header. The mount may reduce it, to the process's fair share.
  std::uint64_t capacity = 0;
  // On input a buffer that this one replaces, or 0. On output the new buffer, or 0 if refused.
  std::uint64_t buffer_id = 0;
};

// The error of an ioctl that names a buffer which the mount does not have.
inline constexpr int kUnknownBufferError = ENOENT;

enum TransferFlags : std::uint32_t {
  kTransferWrites = 1 << 0,
  // The descriptor has O_DSYNC or O_DIRECT, so write-behind does not apply.
  kTransferIsSynchronous = 1 << 1,
};

enum class TransferState : std::uint32_t {
  // The process must make the ordinary system call. Some bytes of a write may have been stored.
  kRefused,
  kDone,
};

// A transfer that fails makes the ioctl fail.
struct TransferMessage {
  // Input.
  std::uint64_t flags = 0;
  std::uint64_t buffer_id = 0;
  std::uint64_t file_id = 0;  // The transfer is refused if the descriptor is of another file.
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  // Bit n - 1 is set if the library blocks signal n only to delay its handler.
  std::uint64_t deferred_signals = 0;

  // Output.
  TransferState state = TransferState::kRefused;
  std::uint32_t transferred_size = 0;
};

inline constexpr std::size_t kWindowCapacity = kMinBufferCapacity;

struct WindowMessage {
  // Input.
  std::uint64_t buffer_id = 0;
  std::uint64_t offset = 0;

  // Output.
  std::uint64_t size = 0;  // 0 if the mount has no such bytes.
  // The bytes answer the reads that begin within this time from the start of the ioctl, and before
  // `is_window_revoked` is set.
  std::int64_t lifetime_ns = 0;
};

inline constexpr unsigned kIoctlType = 0xF5;
// Returns kShimProtocolVersion.
inline constexpr unsigned kProbeIoctl = _IO(kIoctlType, 0xA0);
// Tells the caller's jobs that the kernel has refused or shortened a call for RLIMIT_FSIZE. It
// fails with EFBIG.
inline constexpr unsigned kReportSizeLimitIoctl = _IO(kIoctlType, 0xA1);
// The thread will repeat the rest of its last write, if that was interrupted.
inline constexpr unsigned kAnnounceRepetitionIoctl = _IO(kIoctlType, 0xB9);
// Does for each open file of the mount what fsync does.
inline constexpr unsigned kSynchronizeMountIoctl = _IO(kIoctlType, 0xBF);
inline constexpr unsigned kRegisterBufferIoctl = _IOWR(kIoctlType, 0xA3, BufferRegistration);
inline constexpr unsigned kTransferIoctl = _IOWR(kIoctlType, 0xA4, TransferMessage);
// Copies bytes that the mount has read ahead under a lease to the start of a buffer: its *window*.
inline constexpr unsigned kFillWindowIoctl = _IOWR(kIoctlType, 0xAF, WindowMessage);

}  // namespace stripeflow
