#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>

// The library makes its own system calls through `syscall` where a sanitizer or another preloaded
// library could intercept the C library's function, or where that is a cancellation point.
namespace stripeflow::preload {

// Returns what a failed C library function does.
inline int FailWith(int error) {
  errno = error;
  return -1;
}

// Restores errno on destruction.
class ErrnoGuard {
 public:
  ErrnoGuard() = default;
  ErrnoGuard(const ErrnoGuard&) = delete;
  ErrnoGuard& operator=(const ErrnoGuard&) = delete;
  ~ErrnoGuard() { errno = saved_errno_; }

 private:
  const int saved_errno_ = errno;
};

inline long SendIoctl(int descriptor, unsigned command, void* argument = nullptr) {
  return ::syscall(SYS_ioctl, descriptor, command, argument);
}

// Returns null on failure.
inline void* MapMemory(std::size_t size, int protection, int flags, int descriptor = -1) {
  const long address = ::syscall(SYS_mmap, nullptr, size, protection, flags, descriptor, 0L);
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the system call returns an address.
  return address == -1 ? nullptr : reinterpret_cast<void*>(address);
}

inline void UnmapMemory(void* address, std::size_t size) { ::syscall(SYS_munmap, address, size); }

inline std::chrono::nanoseconds ReadMonotonicClock() {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace stripeflow::preload
