#include "preload/blocking_transfer.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <climits>
#include <utility>

#include "mount_protocol/interrupting_signals.h"
#include "preload/buffer_table.h"
#include "preload/early_copier.h"
#include "preload/signal_guard.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

using namespace std::chrono_literals;

// The kernel serves a smaller read with one request, one copy and no lock.
constexpr std::size_t kMinReadSize = std::size_t{512} << 10;
// How long a signal that ends the process can stay blocked.
constexpr std::chrono::milliseconds kFatalSignalDelay = 100ms;
constexpr std::chrono::milliseconds kSignalPollInterval = 500ms;
// A read polls for filled blocks without sleeping until the servers have paused for this long.
constexpr std::chrono::milliseconds kMaxSpinTime = 3ms;
constexpr std::chrono::milliseconds kBlockPollInterval = 1ms;

// The bytes transferred or a negated errno value. nullopt: the kernel has to repeat the call.
using TransferResult = std::optional<ssize_t>;

// One transfer, from its first copy to its result.
class BlockingTransfer {
 public:
  BlockingTransfer(const DataCall& call, std::uint32_t flags, SharedBuffer& buffer,
                   SignalGuard& signal_guard)
      : call_(call),
        buffer_(buffer),
        signal_guard_(signal_guard),
        memory_(call.buffers, call.is_write),
        message_{
            .flags = flags, .buffer_id = buffer.id, .size = std::min(call.size, kMaxTransferSize)} {
    if (!call.is_write && call.buffers.size() == 1) message_.flags |= kTransferAcceptsBlocks;
  }

  // Copies the first bytes of a write. Returns false for an invalid address.
  bool Prepare() {
    if (!call_.is_write) return true;
    return CopyUntil(std::min({message_.size, kMaxUndividedSize, buffer_.capacity}));
  }

  TransferResult Run(off_t offset) {
    message_.offset = offset;
    const TransferResult result = ExchangeUntilEnd();
    // The mount may still be ending a transfer that did not succeed.
    if (!result || *result < 0) buffer_.Discard();
    if (message_.is_offset_shared != 0) RecordSharedOffset(call_.descriptor);
    return result;
  }

 private:
  TransferResult ExchangeUntilEnd() {
    const std::chrono::nanoseconds start_time = ReadMonotonicClock();
    std::chrono::nanoseconds wait_time = 0ns;
    while (true) {
      message_.wait_size = GetWaitSize();
      message_.timeout_ms = GetTimeout(wait_time).count();
      if (SendIoctl(call_.descriptor, kTransferIoctl, &message_) != 0) return -errno;
      if (message_.state == TransferState::kRefused) return std::nullopt;
      if (message_.publishes_blocks != 0 && !early_copier_) {
        early_copier_.emplace(buffer_, iovec{call_.buffers[0].iov_base, message_.size});
      }
      message_.action = TransferAction::kContinue;
      if (!CopyAvailablePieces(/*is_slow=*/wait_time >= kMaxSpinTime)) return Cancel(std::nullopt);
      if (message_.state == TransferState::kDone) return message_.ready_size;

      wait_time = ReadMonotonicClock() - start_time;
      if (wait_time >= kFatalSignalDelay) signal_guard_.UnblockUnhandledSignals();
      if (wait_time >= kInterruptDelay && signal_guard_.IsInterrupted()) return Cancel(-EINTR);
    }
  }

  std::chrono::milliseconds GetTimeout(std::chrono::nanoseconds wait_time) const {
    if (wait_time >= kFatalSignalDelay) return kSignalPollInterval;
    return early_copier_ ? kBlockPollInterval : kFatalSignalDelay;
  }

  std::size_t GetWaitSize() const {
    if (!call_.is_write) return message_.copied_size + 1;
    if (message_.copied_size == message_.size) return message_.size;
    if (message_.action == TransferAction::kStart) return 0;
    // Only a full buffer makes a writer wait.
    return GetPieceEnd() - std::min(GetPieceEnd(), buffer_.capacity);
  }

  // The end of the piece that holds the next byte.
  std::size_t GetPieceEnd() const {
    return std::min((message_.copied_size / message_.piece_size + 1) * message_.piece_size,
                    message_.size);
  }

  bool CanCopyPiece() const {
    const std::size_t limit = buffer_.header->ready_size + (call_.is_write ? buffer_.capacity : 0);
    return message_.copied_size < message_.size && GetPieceEnd() <= limit;
  }

  // Returns false for an invalid address.
  bool CopyAvailablePieces(bool is_slow) {
    if (message_.state == TransferState::kDone) {
      return call_.is_write || CopyUntil(message_.ready_size);
    }
    const std::chrono::nanoseconds start_time = ReadMonotonicClock();
    std::chrono::nanoseconds progress_time = start_time;
    for (auto now = start_time; now - start_time < kFatalSignalDelay; now = ReadMonotonicClock()) {
      if (CanCopyPiece()) {
        if (!CopyUntil(GetPieceEnd())) return false;
        // The mount can start a piece once it has the data, or space for it.
        const bool is_needed = call_.is_write ? CanCopyPiece() : message_.size > buffer_.capacity;
        if (is_needed) SendIoctl(call_.descriptor, kReportCopyIoctl, &message_);
        continue;
      }
      if (!early_copier_ || buffer_.header->is_transfer_finished) break;
      const std::optional<bool> has_copied = early_copier_->CopyFilledBlocks(message_.copied_size);
      if (!has_copied) return false;
      if (*has_copied) {
        progress_time = ReadMonotonicClock();
      } else if (now - progress_time < kMaxSpinTime && !is_slow) {
        ::sched_yield();
      } else {
        break;
      }
    }
    return true;
  }

  bool CopyUntil(std::size_t end) {
    const std::size_t start =
        std::exchange(message_.copied_size, std::max(end, message_.copied_size));
    if (early_copier_) return early_copier_->CopyReadyRange(start, end);
    return memory_.CopyNext({buffer_.data(), buffer_.capacity}, start, end);
  }

  TransferResult Cancel(TransferResult result) {
    message_.action = TransferAction::kCancel;
    SendIoctl(call_.descriptor, kTransferIoctl, &message_);
    return result;
  }

  const DataCall& call_;
  SharedBuffer& buffer_;
  SignalGuard& signal_guard_;
  CallerMemory memory_;
  std::optional<EarlyCopier> early_copier_;
  TransferMessage message_;
};

// Sets `offset` to that of the call, unless nothing was done.
TransferResult RunTransfer(const DataCall& call, const FileKey& file, off_t& offset) {
  const ErrnoGuard errno_guard;
  const std::optional<std::uint32_t> flags = GetTransferFlags(call);
  if (!flags) return std::nullopt;
  SignalGuard signal_guard;
  if (!call.offset && !IsOffsetPrivate(call.descriptor)) return std::nullopt;
  if (!IsEligibleRange(call, call.offset ? *call.offset : ::lseek(call.descriptor, 0, SEEK_CUR))) {
    return std::nullopt;
  }
  const BufferLock buffer = AcquireBuffer(call.descriptor, file.mount_key, call.size);
  if (!buffer) return std::nullopt;
  BlockingTransfer transfer(call, *flags, *buffer, signal_guard);
  if (!transfer.Prepare()) return std::nullopt;
  offset = call.offset ? *call.offset : ReserveRange(call);
  if (offset < 0) return std::nullopt;
  const TransferResult result = transfer.Run(offset);
  if (result) ReturnUnusedRange(call, offset, *result);
  return result;
}

}  // namespace

std::optional<ssize_t> TryTransfer(const DataCall& call, const FileKey& file) {
  if (call.size < (call.is_write ? 1 : kMinReadSize) || call.size > SSIZE_MAX) return std::nullopt;
  ::pthread_testcancel();
  off_t offset = -1;
  const TransferResult result = RunTransfer(call, file, offset);
  if (result) return *result < 0 ? FailWith(static_cast<int>(-*result)) : *result;
  if (offset < 0) return std::nullopt;
  return RepeatReservedCall(call, file, offset);
}

}  // namespace stripeflow::preload
