#include "preload/asynchronous_transfer.h"

#include "preload/buffer_table.h"
#include "preload/caller_memory.h"
#include "preload/data_call.h"
#include "preload/signal_guard.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

using namespace std::chrono_literals;

// A mount that has died does not set SharedBufferHeader::is_transfer_finished.
constexpr std::chrono::nanoseconds kLivenessPollInterval = 250ms;
constexpr timespec kFinishPollInterval{.tv_nsec = 200'000};

iovec GetData(const aiocb& block) { return {const_cast<void*>(block.aio_buf), block.aio_nbytes}; }

// Returns like the system call. `message` ends the transfer.
ssize_t TakeResult(const SharedBuffer& buffer, const DataCall& call, const TransferMessage& message,
                   SignalGuard& signal_guard) {
  if (message.state == TransferState::kDone &&
      (call.is_write ||
       CallerMemory(call.buffers, false).CopyNext({buffer.data(), message.ready_size}))) {
    return static_cast<ssize_t>(message.ready_size);
  }
  signal_guard.UnblockUnhandledSignals();
  return RepeatThroughKernel(call, buffer.request.file, *call.offset);
}

// Sends `message`, and completes the buffer's request if its transfer has ended.
void SendMessage(SharedBuffer& buffer, TransferMessage message, SignalGuard& signal_guard) {
  AsynchronousRequest& request = buffer.request;
  aiocb& block = *request.block;
  const iovec data = GetData(block);
  const DataCall call{
      block.aio_fildes, request.is_write, {&data, 1}, block.aio_offset, data.iov_len};
  request.poll_time = ReadMonotonicClock();
  const bool has_reply = SendIoctl(call.descriptor, kTransferIoctl, &message) == 0;
  if (has_reply && message.state == TransferState::kRunning) return;

  const ssize_t result = has_reply ? TakeResult(buffer, call, message, signal_guard) : -1;
  const int error = result < 0 ? errno : 0;
  if (message.state != TransferState::kDone) buffer.Discard();
  request.block = nullptr;
  block.__return_value = result;
  // The program may free the block as soon as it sees this store.
  std::atomic_ref(block.__error_code).store(error);
}

bool IsMatch(const SharedBuffer& buffer, int descriptor, const aiocb* block) {
  const aiocb* const own_block = buffer.request.block;
  if (block != nullptr) return own_block == block;
  return own_block != nullptr && buffer.request.descriptor == descriptor;
}

// Asks the mount about the request of `buffer`, if that has finished or was last checked before
// `poll_time`. Returns whether it did.
bool PollBuffer(SharedBuffer& buffer, std::chrono::nanoseconds poll_time,
                SignalGuard& signal_guard) {
  if (buffer.request.block == nullptr) return false;
  const BufferLock lock = TryLockBuffer(buffer);
  if (!lock || buffer.request.block == nullptr) return false;
  if (!buffer.header->is_transfer_finished && buffer.request.poll_time >= poll_time) return false;
  SendMessage(buffer, {.action = TransferAction::kContinue, .buffer_id = buffer.id}, signal_guard);
  return true;
}

}  // namespace

bool StartAsynchronousTransfer(aiocb& block, bool is_write) {
  const ErrnoGuard errno_guard;
  const iovec data = GetData(block);
  const DataCall call{block.aio_fildes, is_write, {&data, 1}, block.aio_offset, data.iov_len};
  if (call.size == 0 || call.size > kMaxBufferCapacity) return false;
  const std::optional<FileKey> file = IdentifyFile(call.descriptor, call.size);
  if (!file || !IsEligibleRange(call, block.aio_offset)) return false;
  const std::optional<std::uint32_t> flags = GetTransferFlags(call);
  if (!flags) return false;

  // A program may reuse a block whose status it has never asked for.
  if (PollAsynchronousTransfers(call.descriptor, &block)) return false;
  SignalGuard signal_guard;
  // A program may submit thousands of requests before it asks for any, so each frees one buffer.
  for (SharedBuffer& other : GetBuffers()) {
    if (PollBuffer(other, std::chrono::nanoseconds::min(), signal_guard)) break;
  }
  const BufferLock buffer = AcquireBuffer(call.descriptor, file->mount_key, call.size);
  if (!buffer || buffer->capacity < call.size) return false;
  if (is_write && !CallerMemory(call.buffers, true).CopyNext({buffer->data(), call.size})) {
    return false;
  }
  block.__return_value = 0;
  block.__error_code = EINPROGRESS;
  buffer->request.descriptor = call.descriptor;
  buffer->request.file = *file;
  buffer->request.is_write = is_write;
  buffer->request.block = &block;
  SendMessage(*buffer,
              {.flags = *flags | kTransferIsOrdered,
               .buffer_id = buffer->id,
               .offset = static_cast<std::uint64_t>(block.aio_offset),
               .size = call.size,
               .copied_size = is_write ? call.size : 0},
              signal_guard);
  return true;
}

bool PollAsynchronousTransfers(int descriptor, const aiocb* block) {
  const ErrnoGuard errno_guard;
  bool is_any_unfinished = false;
  for (SharedBuffer& buffer : GetBuffers()) {
    if (!IsMatch(buffer, descriptor, block)) continue;
    SignalGuard signal_guard;
    PollBuffer(buffer, ReadMonotonicClock() - kLivenessPollInterval, signal_guard);
    is_any_unfinished |= IsMatch(buffer, descriptor, block);
  }
  return is_any_unfinished;
}

void FinishAsynchronousTransfers(int descriptor) {
  const ErrnoGuard errno_guard;
  while (PollAsynchronousTransfers(descriptor, nullptr)) {
    ::syscall(SYS_nanosleep, &kFinishPollInterval, nullptr);
  }
}

}  // namespace stripeflow::preload
