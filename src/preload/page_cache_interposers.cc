// The calls that read a file through the kernel's page cache, up to the kernel's size.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "preload/descriptor.h"
#include "preload/next_function.h"

namespace {

// Null until this library is initialized. An allocator may call mmap before dlsym can run.
const auto kNextMmap = SF_NEXT(mmap);

}  // namespace

extern "C" {

// A sanitizer calls this before instrumented code can run.
__attribute__((no_sanitize("address", "undefined"))) void* mmap(void* address, size_t size,
                                                                int protection, int flags,
                                                                int descriptor,
                                                                off_t offset) noexcept {
  if ((flags & MAP_ANONYMOUS) == 0) stripeflow::preload::SynchronizeKernelFile(descriptor);
  if (kNextMmap != nullptr) return kNextMmap(address, size, protection, flags, descriptor, offset);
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
