#include "preload/signal_guard.h"

#include <poll.h>
#include <pthread.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "mount_protocol/interrupting_signals.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

// Returns the SA_ flags of the signal's handler, or nullopt if it has none.
std::optional<int> GetHandlerFlags(int signal) {
  struct sigaction action {};
  ::sigaction(signal, nullptr, &action);
  if (action.sa_handler == SIG_DFL || action.sa_handler == SIG_IGN) return std::nullopt;
  return action.sa_flags;
}

bool HasHandler(int signal) { return GetHandlerFlags(signal).has_value(); }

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

InterruptibleWait::InterruptibleWait(bool has_timeout) {
  const ErrnoGuard errno_guard;
  sigset_t interrupting_signals;
  sigemptyset(&interrupting_signals);
  ::pthread_sigmask(SIG_BLOCK, nullptr, &original_mask_);
  sleep_mask_ = original_mask_;
  for (int signal = 1; signal < NSIG; ++signal) {
    const std::optional<int> flags = GetHandlerFlags(signal);
    if (!flags) continue;
    const bool interrupts = has_timeout || (*flags & SA_RESTART) == 0;
    sigaddset(interrupts ? &interrupting_signals : &sleep_mask_, signal);
  }
  ::pthread_sigmask(SIG_BLOCK, &interrupting_signals, nullptr);
}

InterruptibleWait::~InterruptibleWait() {
  ::pthread_sigmask(SIG_SETMASK, &original_mask_, nullptr);
}

bool InterruptibleWait::Sleep(std::chrono::nanoseconds duration) const {
  const ErrnoGuard errno_guard;
  const timespec timeout{.tv_nsec = duration.count()};
  return ::ppoll(nullptr, 0, &timeout, &sleep_mask_) == 0;
}

}  // namespace stripeflow::preload
