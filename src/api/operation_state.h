#pragma once

#include <unistd.h>

#include <atomic>
#include <mutex>
#include <optional>

#include "base/function.h"
#include "stripeflow/client.h"

namespace stripeflow::internal {

// The outcome of one call, shared between the I/O thread and the callers that wait for it.
class OperationState {
 public:
  explicit OperationState(CompletionHandler on_done) : on_done_(std::move(on_done)) {}

  // Set it before the call starts. It never runs after Complete.
  void SetCanceller(Callback cancel) { cancel_ = std::move(cancel); }
  void Cancel();
  // Runs the completion handler and wakes the waiters. Call it once.
  void Complete(Result<std::uint64_t> result);

  bool IsDone() const;
  // Returns IsDone, also after a signal handler has run.
  bool WaitFor(std::chrono::nanoseconds timeout);
  Result<std::uint64_t> Wait();

 private:
  enum State : std::uint32_t { kRunning, kAwaited, kDone };

  // In a forked child the call never finishes, and `mutex_` may be locked forever.
  bool IsInherited() const { return process_id_ != ::getpid(); }

  const pid_t process_id_ = ::getpid();
  std::atomic<State> state_ = kRunning;  // A futex.
  CompletionHandler on_done_;
  std::optional<Result<std::uint64_t>> result_;
  std::mutex mutex_;
  Callback cancel_;  // Guarded by `mutex_`.
};

// Returns an operation that has already failed with `error`.
Operation MakeFailedOperation(Status error, CompletionHandler on_done);

Status MakeForkError();

}  // namespace stripeflow::internal
