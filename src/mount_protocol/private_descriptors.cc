#include "mount_protocol/private_descriptors.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace stripeflow {

bool IsolateDescriptors() {
  if (::syscall(SYS_close_range, 0U, ~0U, CLOSE_RANGE_UNSHARE) != 0) {
    // Linux before 5.9.
    if (::unshare(CLONE_FILES) != 0) return false;
    ::closefrom(0);
  }
  for (int descriptor = 0; descriptor <= STDERR_FILENO; ++descriptor) ::open("/dev/null", O_RDWR);
  return true;
}

}  // namespace stripeflow
