#include "mount_protocol/private_descriptors.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

namespace stripeflow {
namespace {

void OpenStandardStreams() {
  for (int descriptor = 0; descriptor <= STDERR_FILENO; ++descriptor) ::open("/dev/null", O_RDWR);
}

}  // namespace

bool IsolateDescriptors() {
  if (::syscall(SYS_close_range, 0U, ~0U, CLOSE_RANGE_UNSHARE) != 0) {
    // Linux before 5.9.
    if (::unshare(CLONE_FILES) != 0) return false;
    ::closefrom(0);
  }
  OpenStandardStreams();
  return true;
}

bool KeepOnlyDescriptors(std::vector<int> descriptors) {
  std::ranges::sort(descriptors);
  if (descriptors.front() <= STDERR_FILENO ||
      ::syscall(SYS_close_range, descriptors.back() + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) {
    return false;
  }
  int first = 0;
  for (const int descriptor : descriptors) {
    if (first < descriptor) ::syscall(SYS_close_range, first, descriptor - 1, 0);
    first = descriptor + 1;
  }
  OpenStandardStreams();
  return true;
}

}  // namespace stripeflow
