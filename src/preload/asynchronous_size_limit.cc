#include "preload/asynchronous_size_limit.h"

#include <aio.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <optional>
#include <span>
#include <utility>

#include "preload/caller_memory.h"
#include "preload/next_function.h"
#include "preload/signal_guard.h"
#include "preload/size_limit.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

// The C library runs the requests of one descriptor and priority in order. So if the limit cuts or
// refuses one append, it does so to the last one, which is all that the library keeps.
struct QueuedAppend {
  const aiocb* block = nullptr;
  int descriptor = -1;
  int priority = 0;
  const volatile void* data = nullptr;
  std::size_t size = 0;
};

std::array<QueuedAppend, 4096> queued_appends;
std::atomic<std::size_t> queued_append_count;
// The process whose requests the table has, and that of the thread which has locked it.
std::atomic<pid_t> table_process_id;
std::atomic<pid_t> lock_process_id;

// Its holder makes no call that waits for a mount.
class TableLock {
 public:
  TableLock() {
    // A forked child inherits the lock without its holder.
    while (lock_process_id.exchange(process_id_) == process_id_) ::sched_yield();
  }
  TableLock(const TableLock&) = delete;
  TableLock& operator=(const TableLock&) = delete;
  ~TableLock() { lock_process_id = 0; }

  pid_t process_id() const { return process_id_; }

 private:
  const SignalGuard signal_guard_;
  const pid_t process_id_ = ::getpid();
};

// The start of the kernel's completion queue, whose address is the libaio context.
struct CompletionQueueHeader {
  std::uint32_t id;
  std::uint32_t event_count;
  std::uint32_t head_index;
  std::uint32_t tail_index;
  std::array<std::uint32_t, 4> format;
};

template <typename T>
std::optional<T> ReadObject(std::uintptr_t address) {
  T object;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the kernel's interface has integer addresses.
  const bool is_read = ReadCallerMemory(reinterpret_cast<void*>(address), &object, sizeof(object));
  return is_read ? std::optional(object) : std::nullopt;
}

bool HasAppendFlag(int descriptor) {
  return (::syscall(SYS_fcntl, descriptor, F_GETFL) & O_APPEND) != 0;
}

std::uint64_t ReadFileSize(int descriptor) {
  struct stat attributes {};
  ::fstat(descriptor, &attributes);
  return attributes.st_size;
}

// Returns whether the write is an append to a mount under a limit.
bool PredictWrite(int descriptor, off_t offset, std::size_t size, bool is_append) {
  const ErrnoGuard errno_guard;
  if (size == 0 || offset < 0 || !IsLimited(descriptor)) return false;
  is_append = is_append || HasAppendFlag(descriptor);
  if ((is_append ? ReadFileSize(descriptor) : offset) + size <= GetSizeLimit()) return is_append;
  ReportIfLimited(descriptor);
  return false;
}

// `result` is a size or a negative errno value.
bool IsLimitResult(std::int64_t result, std::size_t size) {
  return result == -EFBIG || (result > 0 && static_cast<std::size_t>(result) < size);
}

enum class AppendState : std::uint8_t { kInProgress, kWithinLimit, kBeyondLimit, kUnknown };

AppendState ReadAppendState(const QueuedAppend& append) {
  const auto block = ReadObject<aiocb>(reinterpret_cast<std::uintptr_t>(append.block));
  if (!block || block->aio_fildes != append.descriptor || block->aio_buf != append.data ||
      block->aio_nbytes != append.size || block->__error_code == ECANCELED) {
    return AppendState::kUnknown;
  }
  if (block->__error_code == EINPROGRESS) return AppendState::kInProgress;
  // The C library stores the size before the error, but the copy may have read them in any order.
  if (block->__error_code == 0 && block->__return_value == 0) return AppendState::kUnknown;
  const std::int64_t result =
      block->__error_code != 0 ? -block->__error_code : block->__return_value;
  return IsLimitResult(result, append.size) ? AppendState::kBeyondLimit : AppendState::kWithinLimit;
}

// Removes an append that has ended from the table, and returns its descriptor and state.
std::optional<std::pair<int, AppendState>> TakeEndedAppend() {
  const TableLock lock;
  for (QueuedAppend& append : std::span(queued_appends).first(queued_append_count)) {
    const std::pair result(append.descriptor, ReadAppendState(append));
    if (result.second == AppendState::kInProgress) continue;
    append = queued_appends[--queued_append_count];
    return result;
  }
  return std::nullopt;
}

void RecordQueuedAppend(const QueuedAppend& append) {
  const TableLock lock;
  if (table_process_id.exchange(lock.process_id()) != lock.process_id()) queued_append_count = 0;
  const std::span appends = std::span(queued_appends).first(queued_append_count);
  const auto previous = std::ranges::find_if(appends, [&](const QueuedAppend& other) {
    return other.descriptor == append.descriptor && other.priority == append.priority;
  });
  if (previous != appends.end()) {
    *previous = append;
  } else if (appends.size() < queued_appends.size()) {
    queued_appends[queued_append_count++] = append;
  }
}

// Call it directly before `block` is submitted.
void CheckAioWrite(aiocb& block) {
  if (!PredictWrite(block.aio_fildes, block.aio_offset, block.aio_nbytes, /*is_append=*/false))
    return;
  // The C library does the same, but another thread may read the table first.
  block.__error_code = EINPROGRESS;
  RecordQueuedAppend(
      {&block, block.aio_fildes, block.aio_reqprio, block.aio_buf, block.aio_nbytes});
}

std::size_t GetWriteSize(const iocb& block) {
  if (block.aio_lio_opcode == IOCB_CMD_PWRITE) return block.aio_nbytes;
  if (block.aio_lio_opcode != IOCB_CMD_PWRITEV) return 0;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the kernel's interface has integer addresses.
  return GetTotalSize({reinterpret_cast<const iovec*>(block.aio_buf), block.aio_nbytes});
}

int SubmitBlocks(aio_context_t context, long count, iocb** blocks) {
  const long result = ::syscall(SYS_io_submit, context, count, blocks);
  return result < 0 ? -errno : static_cast<int>(result);
}

// The kernel completes an append within io_submit, so its result is then among the new events.
int SubmitLimitedBlock(aio_context_t context, iocb** list_entry) {
  const auto address = ReadObject<std::uintptr_t>(reinterpret_cast<std::uintptr_t>(list_entry));
  const std::optional<iocb> block = ReadObject<iocb>(address.value_or(0));
  const auto before = ReadObject<CompletionQueueHeader>(context);
  if (!block || !before) return SubmitBlocks(context, 1, list_entry);
  const int descriptor = static_cast<int>(block->aio_fildes);
  const std::size_t size = GetWriteSize(*block);
  const bool is_append =
      PredictWrite(descriptor, block->aio_offset, size, (block->aio_rw_flags & RWF_APPEND) != 0);
  const int result = SubmitBlocks(context, 1, list_entry);
  const auto after = ReadObject<CompletionQueueHeader>(context);
  if (!is_append || result != 1 || !after) return result;
  for (std::uint32_t index = before->tail_index; index != after->tail_index;
       index = (index + 1) % after->event_count) {
    const auto event = ReadObject<io_event>(context + sizeof(*after) + index * sizeof(io_event));
    if (event && event->obj == address && IsLimitResult(event->res, size))
      ReportIfLimited(descriptor);
  }
  return result;
}

}  // namespace

void CheckQueuedAppends() {
  // A child of vfork shares the table.
  if (queued_append_count == 0 || table_process_id != ::getpid()) return;
  const ErrnoGuard errno_guard;
  while (const auto append = TakeEndedAppend()) {
    const auto [descriptor, state] = *append;
    if (state == AppendState::kBeyondLimit ||
        (state == AppendState::kUnknown && ReadFileSize(descriptor) >= GetSizeLimit())) {
      ReportIfLimited(descriptor);
    }
  }
}

extern "C" {

int aio_write(aiocb* block) noexcept {
  CheckQueuedAppends();
  CheckAioWrite(*block);
  return SF_NEXT(aio_write)(block);
}

int lio_listio(int mode, aiocb* const* blocks, int count, sigevent* event) noexcept {
  CheckQueuedAppends();
  for (aiocb* block : std::span(blocks, std::max(count, 0))) {
    if (block != nullptr && block->aio_lio_opcode == LIO_WRITE) CheckAioWrite(*block);
  }
  const int result = SF_NEXT(lio_listio)(mode, blocks, count, event);
  CheckQueuedAppends();
  return result;
}

int aio_error(const aiocb* block) noexcept {
  const int error = SF_NEXT(aio_error)(block);
  if (error != EINPROGRESS) CheckQueuedAppends();
  return error;
}

ssize_t aio_return(aiocb* block) noexcept {
  CheckQueuedAppends();
  return SF_NEXT(aio_return)(block);
}

// libaio's function is only this system call, and a library that dlopen has loaded may not be
// visible to SF_NEXT.
// NOLINTNEXTLINE(readability-identifier-naming)
int io_submit(aio_context_t context, long count, iocb** blocks) {
  const ErrnoGuard errno_guard;
  if (count <= 0 || GetSizeLimit() == RLIM_INFINITY) return SubmitBlocks(context, count, blocks);
  int submitted_count = 0;
  for (; submitted_count < count; ++submitted_count) {
    const int result = SubmitLimitedBlock(context, blocks + submitted_count);
    if (result != 1) return submitted_count != 0 ? submitted_count : result;
  }
  return submitted_count;
}

int aio_write64(aiocb64* block) noexcept { return aio_write(reinterpret_cast<aiocb*>(block)); }

int lio_listio64(int mode, aiocb64* const* blocks, int count, sigevent* event) noexcept {
  return lio_listio(mode, reinterpret_cast<aiocb* const*>(blocks), count, event);
}

int aio_error64(const aiocb64* block) noexcept {
  return aio_error(reinterpret_cast<const aiocb*>(block));
}

ssize_t aio_return64(aiocb64* block) noexcept {
  return aio_return(reinterpret_cast<aiocb*>(block));
}

}  // extern "C"

}  // namespace stripeflow::preload
