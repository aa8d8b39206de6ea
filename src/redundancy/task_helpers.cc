#include "redundancy/task_helpers.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace stripeflow {
namespace {

constexpr Duration kFirstRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 1s;
constexpr Duration kFirstLogDelay = 10s;
constexpr Duration kLogInterval = 1min;
constexpr int kMaxForegroundAttemptCount = 3;

bool IsDone(const Status& status) { return status.ok() || status.code() == ESTALE; }

// `failure_count` includes `error`.
Task<> BackOff(RedundancyContext& context, const std::string& description, const Status& error,
               TimePoint start_time, int failure_count) {
  EventLoop& loop = context.loop;
  if (loop.Now() >= std::max(start_time + kFirstLogDelay, context.next_warning_time)) {
    spdlog::warn("{} is still waiting: {}", description, error.message());
    context.next_warning_time = loop.Now() + kLogInterval;
  }
  const Duration delay = kFirstRetryDelay * (1 << std::min(failure_count - 1, 16));
  return SleepFor(loop, AddJitter(loop, std::min(delay, kMaxRetryDelay)));
}

}  // namespace

Task<Status> TryForEach(std::size_t count, std::size_t concurrency,
                        Function<Task<Status>(std::size_t)> run) {
  Status first_error;
  const auto run_unless_failed = [&](std::size_t index) -> Task<> {
    if (!first_error.ok()) co_return;
    Status status = co_await run(index);
    if (first_error.ok()) first_error = std::move(status);
  };
  co_await ForEachConcurrently(count, concurrency, run_unless_failed);
  co_return first_error;
}

Task<> RetryUntilDone(RedundancyContext& context, std::string description,
                      Function<Task<Status>()> attempt) {
  const TimePoint start_time = context.loop.Now();
  for (int failure_count = 1;; ++failure_count) {
    const Status status = co_await attempt();
    if (IsDone(status)) co_return;
    co_await BackOff(context, description, status, start_time, failure_count);
  }
}

Task<> RetryQueue::Run(Step step) {
  Entry entry{std::move(step), context_.loop.Now()};
  while (entry.failure_count < kMaxForegroundAttemptCount) {
    const bool is_done = co_await TryStep(entry);
    if (is_done) co_return;
  }
  entries_.push_back(std::move(entry));
  if (worker_count_ < concurrency_) workers_.Spawn(RunWorker());
}

Task<> RetryQueue::Drain() {
  while (worker_count_ != 0) co_await step_ended_.Wait();
}

Task<bool> RetryQueue::TryStep(Entry& entry) {
  const Status status = co_await entry.step.attempt();
  if (IsDone(status)) {
    entry.step.on_done();
    co_return true;
  }
  co_await BackOff(context_, entry.step.description, status, entry.start_time,
                   ++entry.failure_count);
  co_return false;
}

Task<> RetryQueue::RunWorker() {
  ++worker_count_;
  while (!entries_.empty()) {
    Entry entry = std::move(entries_.front());
    entries_.pop_front();
    const bool is_done = co_await TryStep(entry);
    if (!is_done) entries_.push_back(std::move(entry));
  }
  --worker_count_;
  step_ended_.NotifyAll();
}

}  // namespace stripeflow
