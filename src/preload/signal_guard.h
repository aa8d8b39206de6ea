#pragma once

#include <chrono>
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

// A wait that consists of many sleeps, and that a signal handler interrupts as it would one futex
// wait: always if the wait has a timeout, and otherwise unless the handler has SA_RESTART.
class InterruptibleWait {
 public:
  explicit InterruptibleWait(bool has_timeout);
  InterruptibleWait(const InterruptibleWait&) = delete;
  InterruptibleWait& operator=(const InterruptibleWait&) = delete;
  ~InterruptibleWait();

  // Returns false if a handler has interrupted the wait. `duration` is below one second.
  bool Sleep(std::chrono::nanoseconds duration) const;

 private:
  sigset_t original_mask_;
  // Handlers that interrupt run only during a sleep, and the others only between sleeps.
  sigset_t sleep_mask_;
};

}  // namespace stripeflow::preload
