// A mount without backing files has no shared mappings. On a read-only descriptor a private one
// shows the same pages.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

#include "preload/descriptor.h"
#include "preload/next_function.h"

namespace {

// Null until this library is initialized. An allocator may call mmap before dlsym can run.
const auto kNextMmap = SF_NEXT(mmap);

bool IsReadOnlyOnMount(int descriptor) {
  return stripeflow::preload::IdentifyFile(descriptor, SIZE_MAX) &&
         (::syscall(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY;
}

}  // namespace

extern "C" {

void* mmap(void* address, size_t size, int protection, int flags, int descriptor,
           off_t offset) noexcept {
  if (kNextMmap == nullptr) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the system call returns an address.
    return reinterpret_cast<void*>(
        ::syscall(SYS_mmap, address, size, protection, flags, descriptor, offset));
  }
  void* const mapping = kNextMmap(address, size, protection, flags, descriptor, offset);
  if (mapping != MAP_FAILED || errno != ENODEV || !IsReadOnlyOnMount(descriptor)) return mapping;
  return kNextMmap(address, size, protection, (flags & ~MAP_TYPE) | MAP_PRIVATE, descriptor,
                   offset);
}

[[gnu::alias("mmap")]] void* mmap64(void*, size_t, int, int, int, off64_t) noexcept;

}  // extern "C"
