// The linker redirects the library's own calls here. The client's threads have a private descriptor
// table, so their descriptor numbers must not reach the interposers.

#include <sys/uio.h>
#include <unistd.h>

#include "preload/next_function.h"

// NOLINTBEGIN(bugprone-reserved-identifier): the linker's --wrap option defines these names.
extern "C" {

int __wrap_close(int descriptor) { return SF_NEXT(close)(descriptor); }

ssize_t __wrap_read(int descriptor, void* data, size_t size) {
  return SF_NEXT(read)(descriptor, data, size);
}

ssize_t __wrap_readv(int descriptor, const iovec* buffers, int count) {
  return SF_NEXT(readv)(descriptor, buffers, count);
}

ssize_t __wrap_write(int descriptor, const void* data, size_t size) {
  return SF_NEXT(write)(descriptor, data, size);
}

ssize_t __wrap_writev(int descriptor, const iovec* buffers, int count) {
  return SF_NEXT(writev)(descriptor, buffers, count);
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier)
