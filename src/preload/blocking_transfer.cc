#include "preload/blocking_transfer.h"

#include <pthread.h>

#include <algorithm>
#include <climits>

#include "preload/buffer_table.h"
#include "preload/signal_guard.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

// A page of a buffer counts for the memory limit of the process that first fills it: the job for a
// write, and the mount for a read.
constexpr std::size_t kMaxWritePieceSize = std::size_t{16} << 20;

// The kernel serves a smaller read with one request, one copy and no lock.
constexpr std::size_t kMinReadSize = std::size_t{512} << 10;

// One call, as a sequence of transfers that each fill at most one buffer.
class BlockingTransfer {
 public:
  BlockingTransfer(const DataCall& call, const FileKey& file, std::uint32_t flags)
      : call_(call), file_(file), flags_(flags), memory_(call.buffers, call.is_write) {}

  // Returns false if the kernel has to serve the rest of the call.
  bool Run() {
    const ErrnoGuard errno_guard;
    SignalGuard signal_guard;
    while (!is_finished_) {
      if (!TransferNextPiece(signal_guard)) return false;
    }
    return true;
  }

  std::size_t transferred_size() const { return transferred_size_; }
  // The errno value of the piece that failed, or 0.
  int error() const { return error_; }

 private:
  bool TransferNextPiece(SignalGuard& signal_guard) {
    const std::size_t remaining_size = call_.size - transferred_size_;
    std::size_t size = std::min(remaining_size, call_.is_write ? kMaxWritePieceSize : SIZE_MAX);
    const BufferLock buffer = AcquireBuffer(call_.descriptor, file_.mount_key, size);
    if (!buffer) return false;
    size = std::min(size, buffer->capacity);
    if (size < remaining_size && signal_guard.MayDivertInterruptingSignal()) return false;
    if (call_.is_write && !memory_.CopyNext({buffer->data(), size})) return false;
    TransferMessage& message = buffer->message;
    message = {.flags = flags_,
               .buffer_id = buffer->id,
               .file_id = file_.file_id,
               .offset = call_.offset + transferred_size_,
               .size = size};
    // A handler then runs after the whole call, as it does after the system call.
    const bool is_unblocked = size == call_.size && signal_guard.UnblockUnlessPending();
    if (!is_unblocked) message.deferred_signals = signal_guard.UnblockUnhandledSignals();
    if (SendIoctl(call_.descriptor, kTransferIoctl, &message) != 0) return HandleFailure(*buffer);
    if (message.state != TransferState::kDone) return false;
    const std::size_t done_size = message.transferred_size;
    if (!call_.is_write && !memory_.CopyNext({buffer->data(), done_size})) return false;
    transferred_size_ += done_size;
    is_finished_ = done_size == remaining_size || done_size < size;
    return true;
  }

  // Returns whether errno is the result of the call.
  bool HandleFailure(SharedBuffer& buffer) {
    if (errno == kUnknownBufferError) {
      buffer.Discard();
      return false;
    }
    // Another thread may have closed or replaced the descriptor.
    if (errno == EBADF || errno == ENOTTY || IdentifyFile(call_.descriptor, SIZE_MAX) != file_) {
      return false;
    }
    error_ = errno;
    is_finished_ = true;
    return true;
  }

  const DataCall& call_;
  const FileKey file_;
  const std::uint32_t flags_;
  CallerMemory memory_;
  std::size_t transferred_size_ = 0;
  int error_ = 0;
  bool is_finished_ = false;
};

}  // namespace

std::optional<ssize_t> TryTransfer(DataCall call, const FileKey& file) {
  if (call.size < (call.is_write ? 1 : kMinReadSize) || call.size > SSIZE_MAX) return std::nullopt;
  ::pthread_testcancel();
  const std::optional<std::uint32_t> flags = GetTransferFlags(call);
  if (!flags || !IsEligibleRange(call)) return std::nullopt;
  call.size = std::min(call.size, kMaxTransferSize);
  BlockingTransfer transfer(call, file, *flags);
  const bool is_finished = transfer.Run();
  const std::size_t size = transfer.transferred_size();
  if (size != 0) return is_finished ? size : FinishThroughKernel(call, file, size);
  if (!is_finished) return std::nullopt;
  return transfer.error() != 0 ? FailWith(transfer.error()) : 0;
}

}  // namespace stripeflow::preload
