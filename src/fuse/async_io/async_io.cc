#include "fuse/async_io/async_io.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sys/stat.h>

#include "fuse/callers/caller.h"
#include "fuse/connection/backing_connection.h"
#include "fuse/connection/hidden_directory.h"
#include "fuse/io_uring/ring_probe.h"

namespace stripeflow::mount {
namespace {

constexpr ino_t kInitialPidNamespaceInode = 0xEFFFFFFC;  // PROC_PID_INIT_INO.

// Only a process with CAP_SYS_ADMIN in the initial user namespace can read a stack.
bool CanInspectCallers() {
  const std::optional<Privileges> privileges = ReadPrivileges(::getpid());
  return privileges && (privileges->capabilities >> CAP_SYS_PTRACE & 1) != 0 &&
         ReadKernelStack(::gettid()).find("proc_pid_stack") != std::string::npos;
}

bool SeesAllProcesses() {
  struct stat attributes {};
  return ::stat("/proc/self/ns/pid", &attributes) == 0 &&
         attributes.st_ino == kInitialPidNamespaceInode;
}

// Returns how the kernel treats a call with O_DIRECT on a connection without the flag.
std::optional<RingBehavior> ProbeTemporaryConnection(
    const std::function<Session(const fuse_lowlevel_ops&)>& create_session) {
  fuse_lowlevel_ops operations{};
  operations.lookup = [](fuse_req_t raw, fuse_ino_t /*parent*/, const char* /*name*/) {
    const fuse_entry_param entry{.ino = kHiddenDirectoryId, .attr = {.st_mode = S_IFDIR}};
    fuse_reply_entry(raw, &entry);
  };
  Session session = create_session(operations);
  fuse_session* const raw_session = session.get();
  const auto temporary = BackingConnection::Create(std::move(session));
  if (!temporary.ok()) return std::nullopt;
  RequestBufferPool buffers(GetMaxTransferSize());
  const RequestReader reader(raw_session, buffers, /*thread_count=*/1, [] {});
  KernelConnection connection = (*temporary)->connection();
  connection.hidden_directory += "/hidden";
  return ProbeRingBehavior(connection, O_DIRECT);
}

}  // namespace

Result<bool> ChooseAsyncIo(std::optional<bool> choice,
                           const std::function<Session(const fuse_lowlevel_ops&)>& create_session) {
  if (choice == false) return false;
  if (!CanInspectCallers()) {
    if (!choice) return false;
    return Status(EPERM, "--async-io needs CAP_SYS_ADMIN, CAP_SYS_PTRACE and /proc/PID/stack");
  }
  if (choice) return true;
  if (!SeesAllProcesses()) return false;
  // With the flag, no kernel advances io_uring's file offset. And unless it polls first, the mount
  // must inspect each call with O_DIRECT, while its thread may have reused the submission entry.
  const std::optional<RingBehavior> behavior = ProbeTemporaryConnection(create_session);
  return behavior && !behavior->advances_offset && behavior->polls_first;
}

}  // namespace stripeflow::mount
