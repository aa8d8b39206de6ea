// The calls that use the kernel's size of a file, or its page cache, without asking the mount.

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdarg>
#include <utility>

#include "preload/descriptor.h"
#include "preload/direct_io.h"
#include "preload/next_function.h"

namespace {

// Null until this library is initialized. An allocator may call mmap before dlsym can run.
const auto kNextMmap = SF_NEXT(mmap);

bool IsLockFromEnd(int command, const void* argument) {
  switch (command) {
    case F_GETLK:
    case F_SETLK:
    case F_SETLKW:
    case F_OFD_GETLK:
    case F_OFD_SETLK:
    case F_OFD_SETLKW:
      return argument != nullptr &&
             static_cast<const struct flock*>(argument)->l_whence == SEEK_END;
    default:
      return false;
  }
}

bool IsReadPastKernelSize(const iocb& block) {
  std::size_t size = block.aio_nbytes;
  if (block.aio_lio_opcode == IOCB_CMD_PREADV) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the kernel's structure holds an address.
    size = stripeflow::preload::GetTotalSize({reinterpret_cast<const iovec*>(block.aio_buf), size});
  } else if (block.aio_lio_opcode != IOCB_CMD_PREAD) {
    return false;
  }
  const auto descriptor = static_cast<int>(block.aio_fildes);
  struct statx cached {};
  return stripeflow::preload::IdentifyFile(descriptor, size) &&
         ::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &cached) == 0 &&
         block.aio_offset + size > cached.stx_size;
}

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

// Like the C library, these two pass on a third argument whether or not the caller gave one.
int ioctl(int descriptor, unsigned long command, ...) noexcept {
  va_list arguments;
  va_start(arguments, command);
  void* const argument = va_arg(arguments, void*);
  va_end(arguments);
  if (command == FIONREAD) stripeflow::preload::SynchronizeKernelFile(descriptor);
  return SF_NEXT(ioctl)(descriptor, command, argument);
}

int fcntl(int descriptor, int command, ...) {
  va_list arguments;
  va_start(arguments, command);
  void* const argument = va_arg(arguments, void*);
  va_end(arguments);
  if (IsLockFromEnd(command, argument)) stripeflow::preload::SynchronizeKernelFile(descriptor);
  return SF_NEXT(fcntl)(descriptor, command, argument);
}

[[gnu::alias("fcntl")]] int fcntl64(int, int, ...);

// As in libaio, a failure returns a negative error code and leaves errno unchanged.
int io_submit(aio_context_t context, long block_count, iocb** blocks) {
  const int saved_errno = errno;
  for (long index = 0; index < block_count; ++index) {
    if (!IsReadPastKernelSize(*blocks[index])) continue;
    stripeflow::preload::SynchronizeKernelFile(static_cast<int>(blocks[index]->aio_fildes));
  }
  const long result = ::syscall(SYS_io_submit, context, block_count, blocks);
  const int error = std::exchange(errno, saved_errno);
  return result < 0 ? -error : static_cast<int>(result);
}

}  // extern "C"
