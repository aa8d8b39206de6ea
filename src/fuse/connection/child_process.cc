#include "fuse/connection/child_process.h"

#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace stripeflow::mount {

pid_t StartChildProcess(const char* name, int first_descriptor, int second_descriptor) {
  const pid_t process_id = ::fork();
  if (process_id != 0) return process_id;
  sigset_t signals;
  ::sigfillset(&signals);
  ::pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  ::prctl(PR_SET_NAME, name);
  if (::dup2(first_descriptor, 0) < 0) ::close(0);
  if (::dup2(second_descriptor, 1) < 0) ::close(1);
  // It must not keep the mount's own FUSE device open, nor its working directory in use.
  if (::syscall(SYS_close_range, 2, ~0U, 0) != 0 || ::chdir("/") != 0) ::_exit(1);
  return 0;
}

void StopChildProcess(pid_t process_id) {
  if (process_id < 0) return;
  ::kill(process_id, SIGKILL);
  ::waitpid(process_id, nullptr, 0);
}

}  // namespace stripeflow::mount
