#include "fuse/connection/abort_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/mount.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <tuple>

#include "fuse/connection/handshake.h"

namespace stripeflow::mount {
namespace {

constexpr int kParentDeathSignal = SIGPWR;
// A blocking poll would wake the process for each request.
constexpr timespec kWatchInterval{.tv_nsec = 500'000'000};

FileDescriptor OpenAbortFile(dev_t device) {
  FileDescriptor directory(::open("/sys/fs/fuse/connections", O_PATH | O_CLOEXEC));
  const std::string name = fmt::format("{}/abort", minor(device));
  if (::faccessat(directory.get(), name.c_str(), W_OK, 0) != 0) {
    // A container may lack that mount. This one is attached nowhere.
    const FileDescriptor context(
        static_cast<int>(::syscall(SYS_fsopen, "fusectl", FSOPEN_CLOEXEC)));
    ::syscall(SYS_fsconfig, context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
    directory =
        FileDescriptor(static_cast<int>(::syscall(SYS_fsmount, context.get(), FSMOUNT_CLOEXEC, 0)));
  }
  return FileDescriptor(::openat(directory.get(), name.c_str(), O_WRONLY | O_CLOEXEC));
}

[[noreturn]] void AbortAfterParentDeath(pid_t parent_id, int abort_file, int watched_descriptor) {
  sigset_t signals;
  ::sigfillset(&signals);
  ::pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  ::prctl(PR_SET_NAME, "sf-fuse-abort");
  ::prctl(PR_SET_PDEATHSIG, kParentDeathSignal);
  // It must not keep its own FUSE device open.
  if (::dup2(abort_file, 0) != 0) ::_exit(1);
  const bool is_watching = ::dup2(watched_descriptor, 1) == 1;
  if (::syscall(SYS_close_range, is_watching ? 2 : 1, ~0U, 0) != 0) ::_exit(1);
  ::sigemptyset(&signals);
  ::sigaddset(&signals, kParentDeathSignal);
  while (::getppid() == parent_id && !(is_watching && IsAborted(1))) {
    if (::sigtimedwait(&signals, nullptr, is_watching ? &kWatchInterval : nullptr) >= 0) break;
  }
  ::_exit(::write(0, "1", 1) == 1 ? 0 : 1);
}

}  // namespace

AbortProcess::AbortProcess(dev_t device, int watched_descriptor)
    : abort_file_(OpenAbortFile(device)) {
  const pid_t parent_id = ::getpid();
  if (abort_file_.is_valid()) process_id_ = ::fork();
  if (process_id_ == 0) AbortAfterParentDeath(parent_id, abort_file_.get(), watched_descriptor);
}

AbortProcess::~AbortProcess() {
  std::ignore = ::write(abort_file_.get(), "1", 1);
  if (process_id_ < 0) return;
  ::kill(process_id_, SIGKILL);
  ::waitpid(process_id_, nullptr, 0);
}

}  // namespace stripeflow::mount
