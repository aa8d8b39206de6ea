#include "fuse/connection/abort_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/mount.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <filesystem>
#include <tuple>

#include "base/text_file.h"
#include "fuse/connection/child_process.h"
#include "fuse/connection/handshake.h"

namespace stripeflow::mount {
namespace {

constexpr int kParentDeathSignal = SIGPWR;
// A blocking poll would wake the process for each request.
constexpr timespec kWatchInterval{.tv_nsec = 500'000'000};
// A core dump that is not blocked usually ends earlier.
constexpr int kMaxDumpIntervalCount = 10;
constexpr std::chrono::seconds kParentExitTimeout{2};
constexpr int kParentPollIntervalMs = 10;
// The child's descriptors.
constexpr int kAbortFile = 0;
constexpr int kFuseDevice = 1;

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

// Returns like fork. The child keeps only the given descriptors, which may be -1.
pid_t StartChild(int abort_file, int fuse_descriptor) {
  const pid_t process_id = StartChildProcess("sf-fuse-abort", abort_file, fuse_descriptor);
  if (process_id == 0) ::prctl(PR_SET_PDEATHSIG, kParentDeathSignal);
  // It must survive a signal to the mount's process group.
  if (process_id > 0) ::setpgid(process_id, process_id);
  return process_id;
}

// /proc may belong to another PID namespace. The result is empty after a failure.
std::string GetStatusPath() {
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::canonical("/proc/self", error);
  return error ? "" : directory / "status";
}

bool IsDumpingCore(const std::string& status_path) {
  const Result<std::string> status = ReadTextFile(status_path);
  return status.ok() && status->find("\nCoreDumping:\t1") != std::string::npos;
}

// After a crash, no thread exits before the core dump, and that waits for all threads to stop.
void WaitForParentDeath(pid_t parent_id, const std::string& status_path, bool returns_after_abort) {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, kParentDeathSignal);
  for (int dump_interval_count = 0; dump_interval_count < kMaxDumpIntervalCount;) {
    if (::getppid() != parent_id || (returns_after_abort && IsAborted(kFuseDevice))) return;
    if (::sigtimedwait(&signals, nullptr, &kWatchInterval) >= 0) return;
    if (IsDumpingCore(status_path)) ++dump_interval_count;
  }
}

void ServeDeadMount(pid_t parent_id, const DeadMountService& service) {
  ByteVector buffer(service.buffer_size);
  const auto deadline = std::chrono::steady_clock::now() + kParentExitTimeout;
  for (int timeout_ms = 0; RejectNextRequest(kFuseDevice, buffer, timeout_ms, service.observer);) {
    const bool has_parent = ::getppid() == parent_id;
    if (has_parent && std::chrono::steady_clock::now() > deadline) return;
    timeout_ms = has_parent ? kParentPollIntervalMs : -1;
  }
}

[[noreturn]] void AbortAndExit() { ::_exit(::write(kAbortFile, "1", 1) == 1 ? 0 : 1); }

}  // namespace

AbortProcess::AbortProcess(dev_t device, int watched_descriptor)
    : abort_file_(OpenAbortFile(device)) {
  const pid_t parent_id = ::getpid();
  const std::string status_path = GetStatusPath();
  if (abort_file_.is_valid()) process_id_ = StartChild(abort_file_.get(), watched_descriptor);
  if (process_id_ != 0) return;
  WaitForParentDeath(parent_id, status_path, /*returns_after_abort=*/true);
  AbortAndExit();
}

AbortProcess::AbortProcess(dev_t device, const DeadMountService& service)
    : abort_file_(OpenAbortFile(device)) {
  const pid_t parent_id = ::getpid();
  const std::string status_path = GetStatusPath();
  const FileDescriptor clone = CloneDevice(service.fuse_descriptor);
  process_id_ = StartChild(abort_file_.get(), clone.get());
  if (process_id_ != 0) return;
  WaitForParentDeath(parent_id, status_path, /*returns_after_abort=*/false);
  ServeDeadMount(parent_id, service);
  AbortAndExit();
}

AbortProcess::~AbortProcess() {
  std::ignore = ::write(abort_file_.get(), "1", 1);
  StopChildProcess(process_id_);
}

}  // namespace stripeflow::mount
