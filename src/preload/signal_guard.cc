#include "preload/signal_guard.h"

#include <pthread.h>

#include <algorithm>
#include <utility>

#include "mount_protocol/interrupting_signals.h"

namespace stripeflow::preload {
namespace {

bool HasHandler(int signal) {
  struct sigaction action {};
  ::sigaction(signal, nullptr, &action);
  return action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN;
}

}  // namespace

SignalGuard::SignalGuard() {
  sigset_t all_signals;
  sigfillset(&all_signals);
  ::pthread_sigmask(SIG_BLOCK, &all_signals, &original_mask_);
}

SignalGuard::~SignalGuard() { ::pthread_sigmask(SIG_SETMASK, &original_mask_, nullptr); }

void SignalGuard::UnblockUnhandledSignals() {
  if (!std::exchange(are_unhandled_signals_blocked_, false)) return;
  sigset_t mask = original_mask_;
  for (int signal = 1; signal < NSIG; ++signal) {
    if (HasHandler(signal)) sigaddset(&mask, signal);
  }
  ::pthread_sigmask(SIG_SETMASK, &mask, nullptr);
}

bool SignalGuard::IsInterrupted() const {
  sigset_t pending;
  ::sigpending(&pending);
  return std::ranges::any_of(kInterruptingSignals, [&](int signal) {
    return sigismember(&pending, signal) == 1 && sigismember(&original_mask_, signal) == 0 &&
           HasHandler(signal);
  });
}

}  // namespace stripeflow::preload
