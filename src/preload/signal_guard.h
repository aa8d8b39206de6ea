#pragma once

#include <csignal>

namespace stripeflow::preload {

// Defers signal handlers until its destruction, as the kernel does during I/O on a regular file. So
// a handler never sees half a call, and cannot jump out of one.
class SignalGuard {
 public:
  SignalGuard();
  SignalGuard(const SignalGuard&) = delete;
  SignalGuard& operator=(const SignalGuard&) = delete;
  ~SignalGuard();

  // From now on the signals without a handler take their default action. It costs a system call for
  // each signal, so it is for calls that have already waited.
  void UnblockUnhandledSignals();
  // Whether one of kInterruptingSignals is waiting for its handler.
  bool IsInterrupted() const;

 private:
  sigset_t original_mask_;
  bool are_unhandled_signals_blocked_ = true;
};

}  // namespace stripeflow::preload
