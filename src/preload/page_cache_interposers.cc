// The calls that read a file through the kernel's page cache, up to the kernel's size.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "preload/descriptor.h"
#include "preload/next_function.h"

extern "C" {

// Allocators and sanitizers call this before dlsym works, and before instrumented code can run.
__attribute__((no_sanitize("address", "undefined"))) void* mmap(void* address, size_t size,
                                                                int protection, int flags,
                                                                int descriptor,
                                                                off_t offset) noexcept {
  if ((flags & MAP_ANONYMOUS) == 0) stripeflow::preload::SynchronizeKernelFile(descriptor);
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the system call returns an address.
  return reinterpret_cast<void*>(
      ::syscall(SYS_mmap, address, size, protection, flags, descriptor, offset));
}

[[gnu::alias("mmap")]] void* mmap64(void*, size_t, int, int, int, off64_t) noexcept;

ssize_t splice(int source, off64_t* source_offset, int target, off64_t* target_offset, size_t size,
               unsigned flags) {
  stripeflow::preload::SynchronizeKernelFile(source);
  return SF_NEXT(splice)(source, source_offset, target, target_offset, size, flags);
}

}  // extern "C"
