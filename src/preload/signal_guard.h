#pragma once

#include <csignal>

namespace stripeflow::preload {

// Defers signal handlers and thread cancellation until its destruction, as the kernel does during
// I/O on a regular file. So a handler can neither reenter this library nor jump out of a call whose
// buffers are still in use. Threads that are created meanwhile block all signals.
class SignalGuard {
 public:
  SignalGuard();
  SignalGuard(const SignalGuard&) = delete;
  SignalGuard& operator=(const SignalGuard&) = delete;
  ~SignalGuard();

  // Lets the pending signals that have no handler take their default action. Returns whether one of
  // kInterruptingSignals is waiting for its handler.
  bool PollPendingSignals() const;

 private:
  sigset_t original_mask_;
  int original_cancel_state_;
};

}  // namespace stripeflow::preload
