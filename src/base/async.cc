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

// A deferred callback. It and its waiter point at each other until either is destroyed.
class Condition::Waiter::Resumption {
 public:
  explicit Resumption(Waiter& waiter) : waiter_(&waiter) { waiter.resumption_ = this; }
  Resumption(Resumption&& other) noexcept : waiter_(std::exchange(other.waiter_, nullptr)) {
    if (waiter_ != nullptr) waiter_->resumption_ = this;
  }
  ~Resumption() {
    if (waiter_ != nullptr) waiter_->resumption_ = nullptr;
  }

  void Cancel() { waiter_ = nullptr; }
  void operator()() const {
    if (waiter_ != nullptr) waiter_->handle_.resume();
  }

 private:
  Waiter* waiter_;
};

Condition::Waiter::Waiter(Condition& condition)
    : condition_(&condition),
      previous_(std::exchange(condition.last_, this)),
      timer_(condition.loop_) {
  (previous_ != nullptr ? previous_->next_ : condition.first_) = this;
}

Condition::Waiter::~Waiter() {
  if (condition_ != nullptr) Unlink();
  if (resumption_ != nullptr) resumption_->Cancel();
}

void Condition::Waiter::SetDeadline(TimePoint deadline) {
  if (deadline != TimePoint::max()) timer_.StartAt(deadline, [this] { handle_.resume(); });
}

void Condition::Waiter::Unlink() {
  (previous_ != nullptr ? previous_->next_ : condition_->first_) = next_;
  (next_ != nullptr ? next_->previous_ : condition_->last_) = previous_;
  condition_ = nullptr;
}

Condition::Condition(Condition&& other) noexcept
    : loop_(other.loop_),
      first_(std::exchange(other.first_, nullptr)),
      last_(std::exchange(other.last_, nullptr)) {
  for (Waiter* waiter = first_; waiter != nullptr; waiter = waiter->next_)
    waiter->condition_ = this;
}

Condition::~Condition() {
  while (first_ != nullptr) first_->Unlink();
}

Task<bool> Condition::WaitUntil(TimePoint deadline) {
  Waiter waiter(*this);
  waiter.SetDeadline(deadline);
  co_await waiter;
  co_return waiter.is_notified();
}

Task<> Condition::Wait() {
  Waiter waiter(*this);
  co_await waiter;
}

void Condition::NotifyAll() {
  while (first_ != nullptr) {
    Waiter& waiter = *first_;
    waiter.Unlink();
    waiter.is_notified_ = true;
    loop_.Defer(Waiter::Resumption(waiter));
  }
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
