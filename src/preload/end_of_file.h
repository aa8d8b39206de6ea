#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdint>

#include "preload/descriptor.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {

// With an inode of this size, every call reaches the mount: see fuse/inodes/inflated_size.h.
inline constexpr std::uint64_t kMinInflatedSize = std::uint64_t{1} << 62;

// Returns the result of `copy`, a call that reads `size` bytes of `source`. The kernel ends it at
// the inode's size without a request, and that size can be outdated on a mount that is paused, cut
// off or dead. So only a repetition after a size query may report the end of the file.
template <typename Copy>
ssize_t CopyOrConfirmEnd(int source, std::size_t size, Copy copy) {
  const ssize_t result = copy();
  if (result != 0 || size == 0 || !IdentifyFile(source, SIZE_MAX)) return result;
  struct statx attributes {};
  const auto query = [&](int flags) {
    return ::syscall(SYS_statx, source, "", AT_EMPTY_PATH | flags, STATX_SIZE, &attributes) == 0;
  };
  const bool is_inflated = query(AT_STATX_DONT_SYNC) && attributes.stx_size >= kMinInflatedSize;
  return is_inflated || query(AT_STATX_FORCE_SYNC) ? copy() : -1;
}

}  // namespace stripeflow::preload
