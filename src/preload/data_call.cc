#include "preload/data_call.h"

#include <fcntl.h>
#include <sys/resource.h>

#include "mount_protocol/shim_protocol.h"
#include "preload/next_function.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {

std::optional<std::uint32_t> GetTransferFlags(const DataCall& call) {
  const long flags = ::syscall(SYS_fcntl, call.descriptor, F_GETFL);
  if (flags < 0 || (flags & O_PATH) != 0) return std::nullopt;
  if (!call.is_write) return 0;
  if ((flags & O_APPEND) != 0) return std::nullopt;
  return kTransferWrites | ((flags & (O_DSYNC | O_DIRECT)) != 0 ? kTransferIsSynchronous : 0U);
}

bool IsEligibleRange(const DataCall& call, off_t offset) {
  off_t end_offset = 0;
  if (offset < 0 || __builtin_add_overflow(offset, call.size, &end_offset)) return false;
  rlimit limit{};
  return !call.is_write || (::getrlimit(RLIMIT_FSIZE, &limit) == 0 &&
                            static_cast<rlim_t>(end_offset) <= limit.rlim_cur);
}

ssize_t RepeatThroughKernel(const DataCall& call, const FileKey& file, off_t offset) {
  if (IdentifyFile(call.descriptor, SIZE_MAX) != file) return FailWith(EBADF);
  const auto transfer = call.is_write ? SF_NEXT(pwritev) : SF_NEXT(preadv);
  return transfer(call.descriptor, call.buffers.data(), static_cast<int>(call.buffers.size()),
                  offset);
}

off_t ReserveRange(const DataCall& call) {
  const auto size = static_cast<off_t>(call.size);
  const off_t end_offset = ::lseek(call.descriptor, size, SEEK_CUR);
  return end_offset < 0 ? -1 : end_offset - size;
}

void ReturnUnusedRange(const DataCall& call, off_t offset, ssize_t result) {
  const auto size = static_cast<off_t>(call.size);
  if (call.offset || result == size) return;
  const ErrnoGuard errno_guard;
  // If another writer has taken the next range, its data must not be overwritten.
  if (call.is_write && ::lseek(call.descriptor, 0, SEEK_CUR) != offset + size) return;
  ::lseek(call.descriptor, std::max(result, 0L) - size, SEEK_CUR);
}

ssize_t RepeatReservedCall(const DataCall& call, const FileKey& file, off_t offset) {
  const ssize_t result = RepeatThroughKernel(call, file, offset);
  ReturnUnusedRange(call, offset, result);
  return result;
}

}  // namespace stripeflow::preload
