#include "preload/signal_guard.h"

#include <pthread.h>
#include <sys/single_threaded.h>
#include <unistd.h>

#include <algorithm>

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

SignalGuard::~SignalGuard() {
  if (is_deferring_) ::pthread_sigmask(SIG_SETMASK, &original_mask_, nullptr);
}

bool SignalGuard::MayDivertInterruptingSignal() const {
  // The kernel prefers the main thread for a signal to the process.
  if (::__libc_single_threaded != 0 || ::gettid() != ::getpid()) return false;
  return std::ranges::any_of(kInterruptingSignals, [&](int signal) {
    return sigismember(&original_mask_, signal) == 0 && HasHandler(signal);
  });
}

bool SignalGuard::UnblockUnlessPending() {
  sigset_t pending;
  ::sigpending(&pending);
  for (int signal = 1; signal < NSIG; ++signal) {
    if (sigismember(&pending, signal) == 1 && sigismember(&original_mask_, signal) == 0)
      return false;
  }
  is_deferring_ = false;
  ::pthread_sigmask(SIG_SETMASK, &original_mask_, nullptr);
  return true;
}

std::uint64_t SignalGuard::UnblockUnhandledSignals() {
  if (deferred_signals_) return *deferred_signals_;
  sigset_t mask = original_mask_;
  deferred_signals_ = 0;
  for (int signal = 1; signal < NSIG; ++signal) {
    if (sigismember(&mask, signal) == 1 || !HasHandler(signal)) continue;
    sigaddset(&mask, signal);
    *deferred_signals_ |= std::uint64_t{1} << (signal - 1);
  }
  ::pthread_sigmask(SIG_SETMASK, &mask, nullptr);
  return *deferred_signals_;
}

}  // namespace stripeflow::preload
