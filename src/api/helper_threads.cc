#include "api/helper_threads.h"

#include <pthread.h>

#include <system_error>

#include "base/system_clock.h"

namespace stripeflow::internal {
namespace {

// Smaller transfers gain too little for the CPU time that the helpers spend spinning.
constexpr std::uint64_t kMinTransferSize = 4 * kMiB;
constexpr Duration kSampleInterval = 20ms;
// Fractions of one CPU that the I/O thread uses when the helpers are added and dropped. They take
// most of its work, so the second is lower.
constexpr double kStartUtilization = 0.4;
constexpr double kStopUtilization = 0.15;
// Covers the gaps between the Runs of one burst, in which waking again would cost more time than
// the work takes. See journal/client-threads.md.
constexpr Duration kSpinTime = 300us;

// Returns whether `is_done()` held within kSpinTime. Runnable threads get the CPU meanwhile.
template <typename Predicate>
bool SpinUntil(const Predicate& is_done) {
  const auto deadline = std::chrono::steady_clock::now() + kSpinTime;
  while (!is_done()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::yield();
  }
  return true;
}

bool SpinWhileEqual(const std::atomic<std::int32_t>& counter, std::int32_t value) {
  return SpinUntil([&] { return counter != value; });
}

}  // namespace

HelperThreads::~HelperThreads() {
  unclaimed_count_ = -1;
  unclaimed_count_.notify_all();
}

bool HelperThreads::IsActive() {
  if (max_helper_count_ == 0 || transfer_size_ < kMinTransferSize) return false;
  SampleUtilization();
  return is_busy_;
}

void HelperThreads::SampleUtilization() {
  const Duration elapsed = clock_.Now() - sample_time_;
  if (elapsed < kSampleInterval) return;
  sample_time_ += elapsed;
  const Duration cpu_time = ReadClock(CLOCK_THREAD_CPUTIME_ID);
  const Duration used_time = cpu_time - std::exchange(sample_cpu_time_, cpu_time);
  is_busy_ = used_time >= elapsed * (is_busy_ ? kStopUtilization : kStartUtilization);
  if (is_busy_) StartHelpers();
}

// The helpers inherit the I/O thread's signal mask.
void HelperThreads::StartHelpers() {
  try {
    while (helpers_.size() < max_helper_count_) helpers_.emplace_back([this] { RunHelper(); });
  } catch (const std::system_error&) {
    // Fewer threads only cost speed.
  }
}

void HelperThreads::Run(std::size_t count, const Function<void(std::size_t)>& run) {
  if (count < 2 || !IsActive()) return ParallelExecutor::Run(count, run);
  run_ = &run;
  unfinished_count_ = static_cast<std::int32_t>(count);
  unclaimed_count_ = static_cast<std::int32_t>(count);
  unclaimed_count_.notify_one();
  RunUnclaimedCalls();
  while (const std::int32_t unfinished_count = unfinished_count_) {
    if (!SpinWhileEqual(unfinished_count_, unfinished_count))
      unfinished_count_.wait(unfinished_count);
  }
}

void HelperThreads::SpinIfActive(const Function<bool()>& poll) {
  if (!IsActive()) return;
  const Duration start_cpu_time = ReadClock(CLOCK_THREAD_CPUTIME_ID);
  SpinUntil(poll);
  sample_cpu_time_ += ReadClock(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time;
}

void HelperThreads::RunHelper() {
  ::pthread_setname_np(::pthread_self(), "stripeflow-io");
  while (unclaimed_count_ >= 0) {
    if (!SpinWhileEqual(unclaimed_count_, 0)) {
      unclaimed_count_.wait(0);
      WakeHelpers();
    }
    RunUnclaimedCalls();
  }
}

// Each helper wakes two more, so that the I/O thread pays for one wake-up.
void HelperThreads::WakeHelpers() {
  for (const std::int32_t min_count : {2, 3}) {
    if (unclaimed_count_ >= min_count) unclaimed_count_.notify_one();
  }
}

void HelperThreads::RunUnclaimedCalls() {
  for (std::int32_t count = unclaimed_count_; count > 0;) {
    if (!unclaimed_count_.compare_exchange_weak(count, count - 1)) continue;
    (*run_)(count - 1);
    if (--unfinished_count_ == 0) unfinished_count_.notify_one();
    count = unclaimed_count_;
  }
}

}  // namespace stripeflow::internal
