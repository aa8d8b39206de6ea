// The kernel sends a mount no request for these calls, so they would save neither mapped stores nor
// buffered writes.

#include <fcntl.h>
#include <unistd.h>

#include "mount_protocol/shim_protocol.h"
#include "preload/descriptor.h"
#include "preload/next_function.h"
#include "preload/system_calls.h"

extern "C" {

int syncfs(int descriptor) noexcept {
  const int result = SF_NEXT(syncfs)(descriptor);
  if (result != 0 || !stripeflow::preload::IsOnMount(descriptor)) return result;
  const int saved_errno = errno;
  // A mount of release 0.5.0 gives ENOTTY.
  if (stripeflow::preload::SendIoctl(descriptor, stripeflow::kSynchronizeMountIoctl) < 0 &&
      errno != ENOTTY) {
    return -1;
  }
  errno = saved_errno;
  return 0;
}

int sync_file_range(int descriptor, off64_t offset, off64_t size, unsigned flags) {
  const int result = SF_NEXT(sync_file_range)(descriptor, offset, size, flags);
  const bool waits = (flags & SYNC_FILE_RANGE_WAIT_AFTER) != 0;
  if (result != 0 || !waits || !stripeflow::preload::IdentifyFile(descriptor, SIZE_MAX))
    return result;
  return ::fdatasync(descriptor);
}

}  // extern "C"
