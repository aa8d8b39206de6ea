#pragma once

#include <atomic>
#include <cstdint>
#include <thread>
#include <vector>

#include "base/event_loop.h"
#include "base/parallel_executor.h"

namespace stripeflow::internal {

// The additional threads of a client. They start, and are used, only while large transfers keep the
// I/O thread busy. Only that thread may call this object.
class HelperThreads final : public ParallelExecutor {
 public:
  HelperThreads(const Clock& clock, std::size_t max_helper_count)
      : clock_(clock), max_helper_count_(max_helper_count) {}
  ~HelperThreads() override;

  // Count the bytes of the reads and writes in progress.
  void BeginTransfer(std::uint64_t size) { transfer_size_ += size; }
  void EndTransfer(std::uint64_t size) { transfer_size_ -= size; }

  bool IsActive() override;
  // The caller takes whatever the helpers have not claimed, so it never waits for one to wake.
  void Run(std::size_t count, const Function<void(std::size_t)>& run) override;
  // While the helpers are active, repeats `poll` for a short time or until it returns true. That
  // time does not count as utilization.
  void SpinIfActive(const Function<bool()>& poll);

 private:
  void SampleUtilization();
  void StartHelpers();
  void RunHelper();
  void WakeHelpers();
  void RunUnclaimedCalls();

  const Clock& clock_;
  const std::size_t max_helper_count_;
  std::uint64_t transfer_size_ = 0;
  bool is_busy_ = false;
  TimePoint sample_time_;
  Duration sample_cpu_time_{};

  // A thread may read `run_` once it has decremented `unclaimed_count_`.
  const Function<void(std::size_t)>* run_ = nullptr;
  std::atomic<std::int32_t> unclaimed_count_ = 0;  // Negative: the helpers exit.
  std::atomic<std::int32_t> unfinished_count_ = 0;
  std::vector<std::jthread> helpers_;
};

}  // namespace stripeflow::internal
