#include "preload/signal_guard.h"

#include <pthread.h>

#include <algorithm>
#include <cerrno>

#include "mount_protocol/system_call.h"

namespace stripeflow::preload {
namespace {

bool HasHandler(int signal) {
  struct sigaction action {};
  ::sigaction(signal, nullptr, &action);
  return action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN;
}

void DeliverSignal(int signal) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, signal);
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

SignalGuard::SignalGuard() {
  sigset_t all_signals;
  sigfillset(&all_signals);
  ::pthread_sigmask(SIG_BLOCK, &all_signals, &original_mask_);
  ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &original_cancel_state_);
}

SignalGuard::~SignalGuard() {
  const int saved_errno = errno;
  ::pthread_setcancelstate(original_cancel_state_, nullptr);
  ::pthread_sigmask(SIG_SETMASK, &original_mask_, nullptr);
  errno = saved_errno;
}

bool SignalGuard::PollPendingSignals() const {
  sigset_t pending;
  ::sigpending(&pending);
  bool is_interrupted = false;
  for (int signal = 1; signal < NSIG; ++signal) {
    if (sigismember(&pending, signal) != 1 || sigismember(&original_mask_, signal) == 1) continue;
    if (!HasHandler(signal)) {
      DeliverSignal(signal);
    } else if (std::ranges::count(kInterruptingSignals, signal) != 0) {
      is_interrupted = true;
    }
  }
  return is_interrupted;
}

}  // namespace stripeflow::preload
