// For LD_PRELOAD: fdatasync fails with EIO while the file $FAILING_FLUSH_TRIGGER exists.

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's name is reserved.
extern "C" int fdatasync(int descriptor) {
  const char* trigger_path = std::getenv("FAILING_FLUSH_TRIGGER");
  if (trigger_path == nullptr || ::access(trigger_path, F_OK) != 0) {
    return static_cast<int>(::syscall(SYS_fdatasync, descriptor));
  }
  errno = EIO;
  return -1;
}
