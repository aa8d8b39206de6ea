// POSIX aio. Requests that append or ask for a notification stay with the C library, whose threads
// make ordinary system calls.

#include <aio.h>

#include <algorithm>
#include <limits>
#include <span>

#include "preload/asynchronous_transfer.h"
#include "preload/descriptor.h"
#include "preload/next_function.h"
#include "preload/signal_guard.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

using namespace std::chrono_literals;

// aio_suspend polls at a sixteenth of the time that it has waited, within these bounds.
constexpr std::chrono::nanoseconds kMinPollInterval = 20us;
constexpr std::chrono::nanoseconds kMaxPollInterval = 10ms;

static_assert(sizeof(aiocb) == sizeof(aiocb64));

bool IsSilent(const sigevent* event) {
  return event == nullptr || event->sigev_notify == SIGEV_NONE ||
         (event->sigev_notify == SIGEV_SIGNAL && event->sigev_signo == 0);
}

int Submit(aiocb* block, bool is_write) {
  const bool is_plain = IsSilent(&block->aio_sigevent) && block->aio_reqprio == 0;
  if (is_plain && StartAsynchronousTransfer(*block, is_write)) return 0;
  return is_write ? SF_NEXT(aio_write)(block) : SF_NEXT(aio_read)(block);
}

bool IsTransferring(const aiocb* block) {
  return block != nullptr && PollAsynchronousTransfers(block->aio_fildes, block);
}

bool IsFinished(const aiocb* block) {
  return block != nullptr && ::aio_error(block) != EINPROGRESS;
}

std::chrono::nanoseconds ToDuration(const timespec* timeout) {
  if (timeout == nullptr) return std::chrono::nanoseconds::max();
  constexpr time_t kMaxSeconds = std::numeric_limits<std::int32_t>::max();
  return std::chrono::seconds(std::clamp<time_t>(timeout->tv_sec, -1, kMaxSeconds)) +
         std::chrono::nanoseconds(timeout->tv_nsec);
}

int Suspend(std::span<const aiocb* const> blocks, const timespec* timeout) {
  if (std::ranges::none_of(blocks, IsTransferring)) {
    return SF_NEXT(aio_suspend)(blocks.data(), static_cast<int>(blocks.size()), timeout);
  }
  const std::chrono::nanoseconds start_time = ReadMonotonicClock();
  const InterruptibleWait wait(/*has_timeout=*/timeout != nullptr);
  while (std::ranges::none_of(blocks, IsFinished)) {
    const std::chrono::nanoseconds wait_time = ReadMonotonicClock() - start_time;
    if (wait_time >= ToDuration(timeout)) return FailWith(EAGAIN);
    if (!wait.Sleep(std::clamp(wait_time / 16, kMinPollInterval, kMaxPollInterval))) {
      return FailWith(EINTR);
    }
  }
  return 0;
}

bool IsTransfer(const aiocb* block) {
  return block != nullptr &&
         (block->aio_lio_opcode == LIO_READ || block->aio_lio_opcode == LIO_WRITE);
}

int SubmitList(int mode, std::span<aiocb* const> blocks) {
  bool has_failed = false;
  for (aiocb* block : blocks) {
    if (IsTransfer(block)) has_failed |= Submit(block, block->aio_lio_opcode == LIO_WRITE) != 0;
  }
  for (const aiocb* block : blocks) {
    if (mode != LIO_WAIT || !IsTransfer(block)) continue;
    if (Suspend({&block, 1}, nullptr) != 0) return -1;
    has_failed |= ::aio_error(block) != 0;
  }
  return has_failed ? FailWith(EIO) : 0;
}

}  // namespace
}  // namespace stripeflow::preload

namespace preload = stripeflow::preload;

extern "C" {

int aio_read(aiocb* block) { return preload::Submit(block, false); }

int aio_write(aiocb* block) { return preload::Submit(block, true); }

int aio_error(const aiocb* block) {
  return preload::IsTransferring(block) ? EINPROGRESS : SF_NEXT(aio_error)(block);
}

ssize_t aio_return(aiocb* block) {
  preload::PollAsynchronousTransfers(block->aio_fildes, block);
  return SF_NEXT(aio_return)(block);
}

int aio_suspend(const aiocb* const blocks[], int count, const timespec* timeout) {
  if (count < 0) return preload::FailWith(EINVAL);
  return preload::Suspend({blocks, static_cast<std::size_t>(count)}, timeout);
}

int aio_fsync(int operation, aiocb* block) {
  preload::FinishAsynchronousTransfers(block->aio_fildes);
  return SF_NEXT(aio_fsync)(operation, block);
}

int aio_cancel(int descriptor, aiocb* block) {
  const bool is_transferring = preload::PollAsynchronousTransfers(descriptor, block);
  if (is_transferring && block != nullptr) return AIO_NOTCANCELED;
  const int result = SF_NEXT(aio_cancel)(descriptor, block);
  return is_transferring && result >= 0 ? AIO_NOTCANCELED : result;
}

int lio_listio(int mode, aiocb* const blocks[], int count, sigevent* event) {
  const std::span list(blocks, std::max(count, 0));
  const bool is_silent = mode == LIO_WAIT || (mode == LIO_NOWAIT && preload::IsSilent(event));
  const bool uses_mount = std::ranges::any_of(list, [](const aiocb* block) {
    return preload::IsTransfer(block) &&
           preload::IdentifyFile(block->aio_fildes, block->aio_nbytes);
  });
  if (is_silent && uses_mount) return preload::SubmitList(mode, list);
  return SF_NEXT(lio_listio)(mode, blocks, count, event);
}

int aio_read64(aiocb64* block) { return aio_read(reinterpret_cast<aiocb*>(block)); }

int aio_write64(aiocb64* block) { return aio_write(reinterpret_cast<aiocb*>(block)); }

int aio_error64(const aiocb64* block) { return aio_error(reinterpret_cast<const aiocb*>(block)); }

ssize_t aio_return64(aiocb64* block) { return aio_return(reinterpret_cast<aiocb*>(block)); }

int aio_suspend64(const aiocb64* const blocks[], int count, const timespec* timeout) {
  return aio_suspend(reinterpret_cast<const aiocb* const*>(blocks), count, timeout);
}

int aio_fsync64(int operation, aiocb64* block) {
  return aio_fsync(operation, reinterpret_cast<aiocb*>(block));
}

int aio_cancel64(int descriptor, aiocb64* block) {
  return aio_cancel(descriptor, reinterpret_cast<aiocb*>(block));
}

int lio_listio64(int mode, aiocb64* const blocks[], int count, sigevent* event) {
  return lio_listio(mode, reinterpret_cast<aiocb* const*>(blocks), count, event);
}

}  // extern "C"
