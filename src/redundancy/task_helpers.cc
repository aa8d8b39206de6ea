#include "redundancy/task_helpers.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace stripeflow {
namespace {

constexpr Duration kFirstRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 1s;
constexpr Duration kFirstLogDelay = 10s;
constexpr Duration kLogInterval = 1min;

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
  EventLoop& loop = context.loop;
  const TimePoint start_time = loop.Now();
  for (Duration delay = kFirstRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    const Status status = co_await attempt();
    if (status.ok() || status.code() == ESTALE) co_return;
    if (loop.Now() >= std::max(start_time + kFirstLogDelay, context.next_warning_time)) {
      spdlog::warn("{} is still waiting: {}", description, status.message());
      context.next_warning_time = loop.Now() + kLogInterval;
    }
    co_await SleepFor(loop, AddJitter(loop, delay));
  }
}

}  // namespace stripeflow
