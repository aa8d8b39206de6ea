#pragma once

#include <chrono>
#include <cstdint>
#include <mutex>
#include <string>

namespace stripeflow {

enum class ProgressUnit : std::uint8_t { kBytes, kFiles };

// Shows the progress of long work on the standard error stream: a bar on a terminal, otherwise one
// line every 10 seconds. Thread-safe. The bar is erased on destruction.
class ProgressBar {
 public:
  explicit ProgressBar(std::string label, ProgressUnit unit = ProgressUnit::kBytes,
                       bool is_enabled = true);
  ~ProgressBar();

  // `total_size` is 0 if it is unknown. Redraws at most 10 times a second.
  void Update(std::uint64_t done_size, std::uint64_t total_size);

 private:
  using SteadyClock = std::chrono::steady_clock;

  const std::string label_;
  const ProgressUnit unit_;
  const bool is_enabled_;
  const bool is_terminal_;
  const SteadyClock::time_point start_time_ = SteadyClock::now();
  std::mutex mutex_;
  SteadyClock::time_point draw_time_ = start_time_;
};

}  // namespace stripeflow
