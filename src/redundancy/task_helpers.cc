#include "redundancy/task_helpers.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace stripeflow {
namespace {

constexpr Duration kFirstRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 1s;
constexpr Duration kFirstLogDelay = 10s;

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

Task<> RetryUntilDone(EventLoop& loop, std::string description, Function<Task<Status>()> attempt) {
  const TimePoint start_time = loop.Now();
  Duration log_delay = kFirstLogDelay;
  for (Duration delay = kFirstRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    const Status status = co_await attempt();
    if (status.ok() || status.code() == ESTALE) co_return;
    if (loop.Now() - start_time >= log_delay) {
      spdlog::warn("{} is still waiting: {}", description, status.message());
      log_delay = 4 * (loop.Now() - start_time);
    }
    co_await SleepFor(loop, AddJitter(loop, delay));
  }
}

}  // namespace stripeflow
