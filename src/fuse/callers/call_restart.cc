#include "fuse/callers/call_restart.h"

#ifdef __x86_64__

#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>

#include <future>

#include "fuse/callers/call_kind.h"
#include "fuse/callers/caller.h"
#include "fuse/detached_thread.h"

namespace stripeflow::mount {
namespace {

// ERESTARTNOINTR of the kernel: it repeats the call, after any signal handler.
constexpr long kKernelRestartCode = 513;

void RestartAtNextStop(pid_t thread_id) {
  int status = 0;
  while (::waitpid(thread_id, &status, __WALL) < 0 && errno == EINTR) continue;
  if (!WIFSTOPPED(status)) return;
  user_regs_struct registers{};
  if (::ptrace(PTRACE_GETREGS, thread_id, nullptr, &registers) == 0 &&
      static_cast<long>(registers.rax) == -kRestartError) {
    registers.rax = -kKernelRestartCode;
    ::ptrace(PTRACE_SETREGS, thread_id, nullptr, &registers);
  }
  const bool is_signal_delivery = status >> 16 == 0;
  ::ptrace(PTRACE_DETACH, thread_id, nullptr, is_signal_delivery ? long{WSTOPSIG(status)} : 0L);
}

}  // namespace

bool CanRestartCalls(pid_t thread_id) {
  return ReadSystemCall(thread_id).kind != CallKind::kUnreadable && !IsTraced(thread_id);
}

bool ScheduleCallRestart(pid_t thread_id) {
  std::promise<bool> attached;
  std::future<bool> is_attached = attached.get_future();
  // All ptrace calls must come from one thread. Its exit detaches, whatever has failed.
  const bool is_started =
      StartDetachedThread([thread_id, attached = std::move(attached)]() mutable {
        const bool will_stop = ::ptrace(PTRACE_SEIZE, thread_id, nullptr, nullptr) == 0 &&
                               ::ptrace(PTRACE_INTERRUPT, thread_id, nullptr, nullptr) == 0;
        attached.set_value(will_stop);
        if (will_stop) RestartAtNextStop(thread_id);
      });
  return is_started && is_attached.get();
}

}  // namespace stripeflow::mount

#else

namespace stripeflow::mount {

bool CanRestartCalls(pid_t /*thread_id*/) { return false; }
bool ScheduleCallRestart(pid_t /*thread_id*/) { return false; }

}  // namespace stripeflow::mount

#endif
