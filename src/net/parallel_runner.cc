#include "net/parallel_runner.h"

#include <pthread.h>

#include <algorithm>

namespace stripeflow {
namespace {

// Waking a thread costs about as much as one socket call.
constexpr std::size_t kMinCallCountPerHelper = 8;

}  // namespace

ParallelRunner::ParallelRunner(std::size_t helper_count) {
  try {
    while (helpers_.size() < helper_count) {
      helpers_.emplace_back([this](const std::stop_token& stop) { RunHelper(stop); });
    }
  } catch (const std::system_error&) {
    // Helpers only add speed.
  }
}

void ParallelRunner::Run(std::size_t count, const Function<void(std::size_t)>& run) {
  const std::size_t helper_count = std::min(helpers_.size(), count / kMinCallCountPerHelper);
  {
    const std::lock_guard lock(mutex_);
    run_ = &run;
    count_ = count;
    next_index_ = 0;
    vacancy_count_ = helper_count;
  }
  if (helper_count > 0) has_vacancy_.notify_one();
  RunUnclaimedCalls();
  {
    const std::lock_guard lock(mutex_);
    vacancy_count_ = 0;
  }
  while (const std::size_t active_count = active_helper_count_.load()) {
    active_helper_count_.wait(active_count);
  }
}

void ParallelRunner::RunHelper(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "sf-network");
  std::unique_lock lock(mutex_);
  while (has_vacancy_.wait(lock, stop, [this] { return vacancy_count_ > 0; })) {
    const bool has_more_vacancies = --vacancy_count_ > 0;
    ++active_helper_count_;
    lock.unlock();
    // Each helper wakes the next, so that the caller pays for one wake-up.
    if (has_more_vacancies) has_vacancy_.notify_one();
    RunUnclaimedCalls();
    if (--active_helper_count_ == 0) active_helper_count_.notify_one();
    lock.lock();
  }
}

void ParallelRunner::RunUnclaimedCalls() {
  for (std::size_t index = next_index_++; index < count_; index = next_index_++) (*run_)(index);
}

}  // namespace stripeflow
