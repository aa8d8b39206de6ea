#include <linux/futex.h>
#include <sys/syscall.h>

#include <climits>

#include "api/io_thread.h"
#include "api/operation_state.h"

namespace stripeflow {
namespace internal {

void OperationState::Cancel() {
  if (IsInherited()) return;
  const std::lock_guard lock(mutex_);
  if (cancel_) cancel_();
}

void OperationState::Complete(Result<std::uint64_t> result) {
  {
    const std::lock_guard lock(mutex_);
    cancel_ = nullptr;
  }
  if (on_done_) std::exchange(on_done_, nullptr)(result);
  result_.emplace(std::move(result));
  if (state_.exchange(kDone) == kAwaited) {
    ::syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, INT_MAX, nullptr, nullptr, 0);
  }
}

bool OperationState::IsDone() const { return state_ == kDone || IsInherited(); }

// Uses the futex directly because the standard library's waits hide EINTR.
bool OperationState::WaitFor(std::chrono::nanoseconds timeout) {
  if (IsDone() || timeout <= 0s) return IsDone();
  State expected = kRunning;
  state_.compare_exchange_strong(expected, kAwaited);
  const timespec time{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  ::syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, kAwaited, &time, nullptr, 0);
  return state_ == kDone;
}

Result<std::uint64_t> OperationState::Wait() {
  if (state_ != kDone) SF_RETURN_IF_ERROR(IoThread::CheckCanBlock());
  while (!WaitFor(60min)) {
  }
  if (state_ == kDone && result_) return *result_;
  return MakeForkError();
}

Operation MakeFailedOperation(Status error, CompletionHandler on_done) {
  auto state = std::make_shared<OperationState>(std::move(on_done));
  state->Complete(std::move(error));
  return Operation(std::move(state));
}

Status MakeForkError() {
  return {EBADF, "the handle belongs to the parent process; connect again after fork"};
}

}  // namespace internal

bool Operation::IsDone() const { return state_->IsDone(); }

Result<std::uint64_t> Operation::Wait() const { return state_->Wait(); }

bool Operation::WaitFor(std::chrono::nanoseconds timeout) const { return state_->WaitFor(timeout); }

void Operation::Cancel() const { state_->Cancel(); }

}  // namespace stripeflow
