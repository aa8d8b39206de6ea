// POSIX aio. Requests that append or ask for a notification stay with the C library, whose threads
// send them through the mount.

#include <aio.h>
#include <fcntl.h>

#include <algorithm>
#include <cerrno>

#include "mount_protocol/attachment.h"
#include "mount_protocol/system_call.h"
#include "preload/aio_pool.h"
#include "preload/descriptor.h"
#include "preload/next_function.h"
#include "preload/process_local.h"

namespace stripeflow::preload {
namespace {

using Pool = ProcessLocal<AioPool>;

// How long aio_suspend may overlook a request that finished in the C library.
constexpr Duration kForeignPollInterval = 1ms;

static_assert(sizeof(aiocb) == sizeof(aiocb64));

bool IsSilent(const sigevent* event) {
  return event == nullptr || event->sigev_notify == SIGEV_NONE ||
         (event->sigev_notify == SIGEV_SIGNAL && event->sigev_signo == 0);
}

bool IsEligible(const aiocb& block) {
  return IsSilent(&block.aio_sigevent) && block.aio_offset >= 0 &&
         IdentifyFile(block.aio_fildes, block.aio_nbytes) &&
         (::fcntl(block.aio_fildes, F_GETFL) & O_APPEND) == 0;
}

int Submit(aiocb* block, bool is_write) {
  if (IsEligible(*block) && Pool::GetOrCreate().Submit(*block, is_write)) return 0;
  return is_write ? SF_NEXT(aio_write)(block) : SF_NEXT(aio_read)(block);
}

int Suspend(std::span<const aiocb* const> blocks, const timespec* timeout) {
  AioPool* pool = Pool::Find();
  const auto is_in_pool = [&](const aiocb* block) {
    return block != nullptr && pool->IsPending(block->aio_fildes, block);
  };
  const auto pool_count = pool == nullptr ? 0 : std::ranges::count_if(blocks, is_in_pool);
  if (pool_count == 0) {
    return SF_NEXT(aio_suspend)(blocks.data(), static_cast<int>(blocks.size()), timeout);
  }
  const bool has_foreign = pool_count + std::ranges::count(blocks, nullptr) < std::ssize(blocks);
  const Duration interval = has_foreign ? kForeignPollInterval : kInterruptPollInterval;
  const std::int64_t start_time_ns = ReadBootClockNs();
  constexpr time_t kMaxSeconds = std::numeric_limits<std::int32_t>::max();
  const Duration limit = timeout == nullptr
                             ? Duration::max()
                             : std::chrono::seconds(std::min(timeout->tv_sec, kMaxSeconds)) +
                                   Duration(timeout->tv_nsec);
  while (!IsAnyFinished(blocks)) {
    const Duration remaining = limit - Duration(ReadBootClockNs() - start_time_ns);
    if (remaining <= Duration::zero()) return FailWith(EAGAIN);
    pool->WaitForAny(blocks, std::min(remaining, interval));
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
    while (::aio_error(block) == EINPROGRESS) Suspend({&block, 1}, nullptr);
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

int aio_suspend(const aiocb* const blocks[], int count, const timespec* timeout) {
  if (count < 0) return preload::FailWith(EINVAL);
  return preload::Suspend({blocks, static_cast<std::size_t>(count)}, timeout);
}

int aio_fsync(int operation, aiocb* block) {
  if (preload::AioPool* pool = preload::Pool::Find()) pool->WaitForDescriptor(block->aio_fildes);
  return SF_NEXT(aio_fsync)(operation, block);
}

int aio_cancel(int descriptor, aiocb* block) {
  const int result = SF_NEXT(aio_cancel)(descriptor, block);
  preload::AioPool* pool = preload::Pool::Find();
  const bool is_pending = result >= 0 && pool != nullptr && pool->IsPending(descriptor, block);
  return is_pending ? AIO_NOTCANCELED : result;
}

int lio_listio(int mode, aiocb* const blocks[], int count, sigevent* event) {
  const std::span list(blocks, std::max(count, 0));
  const bool is_silent = mode == LIO_WAIT || (mode == LIO_NOWAIT && preload::IsSilent(event));
  const bool has_eligible = std::ranges::any_of(list, [](const aiocb* block) {
    return preload::IsTransfer(block) && preload::IsEligible(*block);
  });
  if (is_silent && has_eligible) return preload::SubmitList(mode, list);
  return SF_NEXT(lio_listio)(mode, blocks, count, event);
}

int aio_read64(aiocb64* block) { return aio_read(reinterpret_cast<aiocb*>(block)); }

int aio_write64(aiocb64* block) { return aio_write(reinterpret_cast<aiocb*>(block)); }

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
