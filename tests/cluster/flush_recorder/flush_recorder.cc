// For LD_PRELOAD: fsync appends the state of its file to the file $FLUSH_LOG.

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>

#include "file_state.h"

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's name is reserved.
extern "C" int fsync(int descriptor) {
  if (const char* log_path = std::getenv("FLUSH_LOG")) {
    std::ofstream(log_path, std::ios::app)
        << stripeflow::test::DescribeFileState("/proc/self/fd/" + std::to_string(descriptor));
  }
  return static_cast<int>(::syscall(SYS_fsync, descriptor));
}
