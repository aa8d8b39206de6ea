#include "preload/data_call.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <utility>

#include "mount_protocol/shim_protocol.h"
#include "preload/next_function.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {

std::optional<std::uint32_t> GetTransferFlags(const DataCall& call) {
  const ErrnoGuard errno_guard;
  const long flags = ::syscall(SYS_fcntl, call.descriptor, F_GETFL);
  if (flags < 0 || (flags & O_PATH) != 0) return std::nullopt;
  if (!call.is_write) return 0;
  if ((flags & O_APPEND) != 0) return std::nullopt;
  return kTransferWrites | ((flags & (O_DSYNC | O_DIRECT)) != 0 ? kTransferIsSynchronous : 0U);
}

bool IsEligibleRange(const DataCall& call) {
  off_t end_offset = 0;
  if (call.offset < 0 || __builtin_add_overflow(call.offset, call.size, &end_offset)) return false;
  rlimit limit{};
  return !call.is_write || (::getrlimit(RLIMIT_FSIZE, &limit) == 0 &&
                            static_cast<rlim_t>(end_offset) <= limit.rlim_cur);
}

std::size_t FinishThroughKernel(const DataCall& call, const FileKey& file,
                                std::size_t transferred_size) {
  const ErrnoGuard errno_guard;
  const auto transfer = call.is_write ? SF_NEXT(pwritev) : SF_NEXT(preadv);
  std::size_t end = 0;
  for (const iovec& buffer : call.buffers) {
    const std::size_t start = std::exchange(end, std::min(end + buffer.iov_len, call.size));
    if (end <= transferred_size) continue;
    if (IdentifyFile(call.descriptor, SIZE_MAX) != file) break;
    const iovec rest{static_cast<std::byte*>(buffer.iov_base) + (transferred_size - start),
                     end - transferred_size};
    const ssize_t size =
        transfer(call.descriptor, &rest, 1, call.offset + static_cast<off_t>(transferred_size));
    if (size > 0 && IdentifyFile(call.descriptor, SIZE_MAX) == file) transferred_size += size;
    if (transferred_size < end) break;
  }
  return transferred_size;
}

}  // namespace stripeflow::preload
