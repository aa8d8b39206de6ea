#include "fuse/names/release_scheduler.h"

#include "base/scope_exit.h"

namespace stripeflow::mount {
namespace {

// Covers the lookup that precedes the next removal.
constexpr Duration kMaxReleaseDelay = 10ms;
constexpr Duration kReleaseTimeout = 1s;
constexpr Duration kPollInterval = 1ms;

}  // namespace

Task<Status> ReleaseScheduler::RunRelease(Task<Status> release) {
  ++started_count_;
  const ScopeExit count_end([this] { ++ended_count_; });
  co_await removal_started_.WaitUntil(loop_.Now() + kMaxReleaseDelay);
  co_return co_await release;
}

Task<> ReleaseScheduler::SendDelayedReleases() {
  if (started_count_ == ended_count_) co_return;
  removal_started_.NotifyAll();
  // All requests then leave in one write to the socket.
  co_await YieldToLoop(loop_);
}

Task<> ReleaseScheduler::WaitForReleases(EventLoop& caller_loop) const {
  const std::uint64_t started_count = started_count_;
  const TimePoint deadline = caller_loop.Now() + kReleaseTimeout;
  while (ended_count_ < started_count && caller_loop.Now() < deadline)
    co_await SleepFor(caller_loop, kPollInterval);
}

void ReleaseScheduler::AddPending(FileId id, Orphan orphan) {
  const std::scoped_lock lock(mutex_);
  pending_orphans_[id].push_back(std::move(orphan));
}

bool ReleaseScheduler::IsPending(FileId id) const {
  const std::scoped_lock lock(mutex_);
  return pending_orphans_.contains(id);
}

std::vector<Orphan> ReleaseScheduler::TakePending(FileId id) {
  const std::scoped_lock lock(mutex_);
  auto entry = pending_orphans_.extract(id);
  return entry.empty() ? std::vector<Orphan>() : std::move(entry.mapped());
}

}  // namespace stripeflow::mount
