#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "base/function.h"

namespace stripeflow {

// Spreads short, independent calls over the calling thread and some helper threads (fork-join).
// The caller takes whatever the helpers have not claimed, so it never waits for one to wake.
class ParallelRunner {
 public:
  // Runs with fewer helpers if the system refuses a thread.
  explicit ParallelRunner(std::size_t helper_count);

  // Calls `run(0)` to `run(count - 1)` and returns when all have returned. For one caller thread.
  void Run(std::size_t count, const Function<void(std::size_t)>& run);
  bool has_helpers() const { return !helpers_.empty(); }

 private:
  void RunHelper(const std::stop_token& stop);
  void RunUnclaimedCalls();

  const Function<void(std::size_t)>* run_ = nullptr;
  std::size_t count_ = 0;
  std::atomic<std::size_t> next_index_ = 0;
  std::atomic<std::size_t> active_helper_count_ = 0;

  std::mutex mutex_;
  std::condition_variable_any has_vacancy_;
  std::size_t vacancy_count_ = 0;  // How many more helpers may join the current Run.
  std::vector<std::jthread> helpers_;
};

}  // namespace stripeflow
