// The kernel keeps flock on a directory local to its host, so the mount gets the call too.

#include <sys/file.h>

#include <csignal>

#include "mount_protocol/directory_lock_ioctl.h"
#include "preload/descriptor.h"
#include "preload/next_function.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

// Whether any signal could make flock fail with EINTR. The kernel restarts it after the others.
bool HasInterruptingHandler() {
  const ErrnoGuard errno_guard;
  for (int signal = 1; signal < NSIG; ++signal) {
    struct sigaction action {};
    if (::sigaction(signal, nullptr, &action) == 0 && action.sa_handler != SIG_DFL &&
        action.sa_handler != SIG_IGN && (action.sa_flags & SA_RESTART) == 0) {
      return true;
    }
  }
  return false;
}

int LockInCluster(int descriptor, int operation) {
  // A mount of release 0.5.0 returns ENOTTY.
  return SendIoctl(descriptor, kLockDirectoryIoctl, &operation) == 0 || errno == ENOTTY ? 0 : -1;
}

int UnlockDirectory(int descriptor) {
  const int result = LockInCluster(descriptor, LOCK_UN);
  const ErrnoGuard errno_guard;
  SF_NEXT(flock)(descriptor, LOCK_UN);
  return result;
}

// It also excludes the programs of this host that lack the library.
int LockInKernel(int descriptor, int operation) {
  if (SF_NEXT(flock)(descriptor, operation | LOCK_NB) == 0) return 0;
  if (errno != EWOULDBLOCK) return -1;
  // The kernel has given up any old lock, for whose cluster-wide part the holder may be waiting.
  LockInCluster(descriptor, LOCK_UN);
  return SF_NEXT(flock)(descriptor, operation);
}

// It holds neither part while it waits, since the descriptor may outlive a killed caller.
int LockDirectory(int descriptor, int operation) {
  const bool is_blocking = (operation & LOCK_NB) == 0;
  for (bool may_wait = true;; may_wait = is_blocking) {
    if (LockInKernel(descriptor, operation) != 0) return -1;
    if (LockInCluster(descriptor, operation) == 0) return 0;
    const int error = errno;
    SF_NEXT(flock)(descriptor, LOCK_UN);
    errno = error;
    if (error == EAGAIN && may_wait &&
        SendIoctl(descriptor, kWaitForDirectoryLockIoctl, &operation) == 0) {
      continue;
    }
    if (errno != EINTR || !is_blocking || HasInterruptingHandler()) return -1;
  }
}

}  // namespace

extern "C" int flock(int descriptor, int operation) noexcept {
  const int mode = operation & ~LOCK_NB;
  const bool is_valid = mode == LOCK_SH || mode == LOCK_EX || mode == LOCK_UN;
  if (!is_valid || !IsMountDirectory(descriptor)) return SF_NEXT(flock)(descriptor, operation);
  return mode == LOCK_UN ? UnlockDirectory(descriptor) : LockDirectory(descriptor, operation);
}

}  // namespace stripeflow::preload
