#pragma once

#include <sys/ioctl.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

// The ioctls that the preload library makes on a descriptor of a mount. The descriptor is the only
// credential. This header needs no library.
//
// A process registers a *buffer*, a sealed memfd, and then makes one *transfer* at a time through
// it. Byte n of a transfer is at n modulo the buffer's capacity, so a transfer can be larger than
// its buffer, and the process copies while the mount talks to the servers.
namespace stripeflow {

// The result of kProbeIoctl. It changes whenever anything in this file changes incompatibly.
inline constexpr int kShimProtocolVersion = 0x53460007;

inline constexpr std::size_t kTransferBlockSize = std::size_t{64} << 10;
inline constexpr std::size_t kTrackedBlockCount = 2048;

// The start of a buffer. The mount never reads it.
struct alignas(4096) SharedBufferHeader {
  // TransferMessage::ready_size, without an ioctl. It is valid once kStart has returned.
  std::atomic<std::uint64_t> ready_size;
  std::atomic<bool> is_transfer_finished;
  // The mount has unmapped the buffer.
  std::atomic<bool> is_revoked;
  // This host may change the file of the window. The process clears it before kFillWindowIoctl.
  std::atomic<bool> is_window_revoked;
  // These two are valid with TransferMessage::publishes_blocks. Element n modulo the array's size
  // is n + 1 once block n of a read is in the buffer. A copy of such a block is right only if
  // `are_blocks_invalid` is still false when `ready_size` has passed it.
  std::atomic<bool> are_blocks_invalid;
  std::array<std::atomic<std::uint16_t>, kTrackedBlockCount> filled_blocks;
};

inline constexpr std::size_t kMinBufferCapacity = std::size_t{256} << 10;
inline constexpr std::size_t kMaxBufferCapacity = std::size_t{128} << 20;
// MAX_RW_COUNT of Linux.
inline constexpr std::size_t kMaxTransferSize = 0x7FFF'F000;
// The mount does not divide a transfer of up to this size, if it fits into its buffer.
inline constexpr std::size_t kMaxUndividedSize = std::size_t{4} << 20;

struct BufferRegistration {
  std::int64_t descriptor = -1;
  // The bytes after the header. The mount may reduce it, to the process's fair share.
  std::uint64_t capacity = 0;
  // On input a buffer that this one replaces, or 0. On output the new buffer, or 0 if refused.
  std::uint64_t buffer_id = 0;
};

enum class TransferAction : std::uint32_t { kStart, kContinue, kCancel };

enum TransferFlags : std::uint32_t {
  kTransferWrites = 1 << 0,
  // The descriptor has O_DSYNC or O_DIRECT, so write-behind does not apply.
  kTransferIsSynchronous = 1 << 1,
  // It runs after the earlier transfers with this flag and descriptor that conflict with it.
  kTransferIsOrdered = 1 << 2,
  // The process can use SharedBufferHeader::filled_blocks. kStart then does not wait if it may.
  kTransferAcceptsBlocks = 1 << 3,
};

enum class TransferState : std::uint32_t {
  kRunning,
  kDone,
  // The process must make the ordinary system call. Some bytes of a write may have been stored.
  kRefused,
};

// A transfer that fails makes the ioctl fail.
struct TransferMessage {
  // Input.
  TransferAction action = TransferAction::kStart;
  std::uint32_t flags = 0;
  std::uint64_t buffer_id = 0;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  // The bytes that the process has copied so far, into the buffer or out of it.
  std::uint64_t copied_size = 0;
  // The reply waits until `ready_size` reaches this, the transfer ends, or `timeout_ms` passes.
  std::uint64_t wait_size = 0;
  std::uint32_t timeout_ms = 0;

  // Output.
  TransferState state = TransferState::kRunning;
  // The leading bytes that are durable, or that have been read. With kDone it is the result.
  std::uint64_t ready_size = 0;
  // The mount acts on whole pieces. The last one may be shorter.
  std::uint32_t piece_size = 0;
  // Several threads have sent kClaimOffsetIoctl for the open file description.
  std::uint16_t is_offset_shared = 0;
  // See SharedBufferHeader::filled_blocks. The host has CPU time to spare for polling them.
  std::uint16_t publishes_blocks = 0;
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
inline constexpr unsigned kRegisterBufferIoctl = _IOWR(kIoctlType, 0xA3, BufferRegistration);
inline constexpr unsigned kTransferIoctl = _IOWR(kIoctlType, 0xA4, TransferMessage);
// Passes `copied_size` to the transfer of `buffer_id`, without waiting for its event loop. It is a
// hint: the mount may drop it.
inline constexpr unsigned kReportCopyIoctl = _IOW(kIoctlType, 0xA6, TransferMessage);
// Returns 1 if the caller's process made the open file description, no other thread has sent this
// ioctl for it, and no other process has had it. Otherwise 0. The argument is OffsetClaim.
inline constexpr unsigned kClaimOffsetIoctl = _IO(kIoctlType, 0xA5);

enum class OffsetClaim : std::uintptr_t {
  kWithoutChild,  // No child of the process has exited so far.
  kAfterChild,
  kRenounce,  // The process is about to send the descriptor over a socket.
};
// Copies bytes that the mount has read ahead under a lease to the start of a buffer: its *window*.
inline constexpr unsigned kFillWindowIoctl = _IOWR(kIoctlType, 0xAF, WindowMessage);

}  // namespace stripeflow
