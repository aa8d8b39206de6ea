#include "base/async.h"

#include <algorithm>

namespace stripeflow {
namespace {

struct CaptureHandle : std::suspend_always {
  explicit CaptureHandle(std::coroutine_handle<>& target) : handle(&target) {}
  void await_suspend(std::coroutine_handle<> caller) const { *handle = caller; }
  std::coroutine_handle<>* handle;
};

Task<> RunWorker(std::size_t& next_index, std::size_t count,
                 const Function<Task<>(std::size_t)>& run) {
  while (next_index < count) {
    const std::size_t index = next_index++;
    co_await run(index);
  }
}

}  // namespace

Task<> SleepUntil(EventLoop& loop, TimePoint expiry) {
  std::coroutine_handle<> handle;
  Timer timer(loop);
  timer.StartAt(expiry, [&handle] { handle.resume(); });
  co_await CaptureHandle(handle);
}

Task<> YieldToLoop(EventLoop& loop) {
  std::coroutine_handle<> handle;
  const LifetimeGuard guard;
  loop.Defer(guard.Bind([&handle] { handle.resume(); }));
  co_await CaptureHandle(handle);
}

// Owned by the waiting coroutine alone, so that cancellation expires every other reference.
struct Condition::Waiter {
  std::coroutine_handle<> handle;
  bool is_notified = false;
};

Task<bool> Condition::WaitUntil(TimePoint deadline) {
  if (waiters_.size() == waiters_.capacity()) {
    std::erase_if(waiters_, [](const auto& waiter) { return waiter.expired(); });
  }
  const auto waiter = std::make_shared<Waiter>();
  waiters_.push_back(waiter);
  Timer timer(loop_);
  if (deadline != TimePoint::max()) {
    timer.StartAt(deadline, [&waiter] { waiter->handle.resume(); });
  }
  co_await CaptureHandle(waiter->handle);
  co_return waiter->is_notified;
}

Task<> Condition::Wait() { co_await WaitUntil(TimePoint::max()); }

void Condition::NotifyAll() {
  for (std::weak_ptr<Waiter>& reference : waiters_) {
    const auto waiter = reference.lock();
    if (!waiter) continue;
    waiter->is_notified = true;
    loop_.Defer([reference = std::move(reference)] {
      if (reference.expired()) return;
      const std::coroutine_handle<> handle = reference.lock()->handle;
      handle.resume();
    });
  }
  waiters_.clear();
}

struct Semaphore::Waiter {
  explicit Waiter(Semaphore& owner)
      : semaphore(owner),
        granted(owner.loop_),
        position(owner.waiters_.insert(owner.waiters_.end(), this)) {}
  ~Waiter() {
    if (is_queued) semaphore.waiters_.erase(position);
  }

  Semaphore& semaphore;
  Condition granted;
  std::list<Waiter*>::iterator position;
  bool is_queued = true;
  Permit permit;
};

Task<Semaphore::Permit> Semaphore::Acquire() {
  if (free_count_ > 0) {
    --free_count_;
    co_return Permit(this);
  }
  Waiter waiter(*this);
  co_await waiter.granted.Wait();
  co_return std::move(waiter.permit);
}

void Semaphore::Release() {
  if (waiters_.empty()) {
    ++free_count_;
    return;
  }
  Waiter* waiter = waiters_.front();
  waiters_.pop_front();
  waiter->is_queued = false;
  waiter->permit.reset(this);
  waiter->granted.NotifyAll();
}

Task<> ForEachConcurrently(std::size_t count, std::size_t concurrency,
                           Function<Task<>(std::size_t)> run) {
  std::size_t next_index = 0;
  std::vector<Task<>> workers;
  for (std::size_t index = 0; index < std::min(count, concurrency); ++index) {
    workers.push_back(RunWorker(next_index, count, run));
  }
  co_await WhenAll(std::move(workers));
}

}  // namespace stripeflow
