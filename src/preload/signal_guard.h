#pragma once

#include <csignal>
#include <cstdint>
#include <optional>

namespace stripeflow::preload {

// Defers signal handlers until its destruction, as the kernel does during I/O on a regular file. So
// a handler never sees half a call, and cannot jump out of one.
class SignalGuard {
 public:
  SignalGuard();
  SignalGuard(const SignalGuard&) = delete;
  SignalGuard& operator=(const SignalGuard&) = delete;
  ~SignalGuard();

  // Whether another thread could take one of kInterruptingSignals during the deferral, although the
  // kernel would give it to this thread during a system call.
  bool MayDivertInterruptingSignal() const;
  // Ends the deferral and returns true, unless a signal has arrived during it.
  bool UnblockUnlessPending();
  // From now on the signals without a handler take their default action. Returns the others, as
  // TransferMessage::deferred_signals. It costs a system call for each signal.
  std::uint64_t UnblockUnhandledSignals();

 private:
  sigset_t original_mask_;
  bool is_deferring_ = true;
  std::optional<std::uint64_t> deferred_signals_;
};

}  // namespace stripeflow::preload
