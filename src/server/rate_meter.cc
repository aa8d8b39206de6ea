#include "server/rate_meter.h"

#include <algorithm>
#include <cmath>

namespace stripeflow {
namespace {

constexpr double kDecaySeconds = 0.5;
// The first completions are late and few, because connections are still being set up.
constexpr double kSettlingSeconds = 0.75;
// Keeps the ratio of the sums defined across a long idle period or a stalled disk.
constexpr double kMinDecayFactor = 1e-3;
constexpr double kMinBusySeconds = 1e-6;
// One flush completes many chunks at once, and the busy period may end in the middle of them.
constexpr Duration kBurstDuration = 2ms;

}  // namespace

void RateMeter::SetBusy(bool is_busy) {
  if (is_busy == is_busy_) return;
  DecaySums();
  is_busy_ = is_busy;
}

void RateMeter::RecordCompletion(double amount) {
  if (is_busy_) {
    DecaySums();
  } else if (busy_seconds_ == 0 || clock_.Now() - update_time_ > kBurstDuration) {
    return;
  }
  amount_ += amount;
}

double RateMeter::GetRate() const {
  // The current wait counts, so that a disk that has stopped completing work shows at once.
  const double wait_seconds = is_busy_ ? ToSeconds(clock_.Now() - update_time_) : 0;
  return amount_ / std::max(busy_seconds_ + wait_seconds, kMinBusySeconds);
}

bool RateMeter::IsSettled() const { return total_busy_seconds_ >= kSettlingSeconds; }

void RateMeter::DecaySums() {
  const TimePoint now = clock_.Now();
  const double elapsed_seconds = ToSeconds(now - std::exchange(update_time_, now));
  if (!is_busy_ && !decays_while_idle_) return;
  const double factor = std::max(std::exp(-elapsed_seconds / kDecaySeconds), kMinDecayFactor);
  amount_ *= factor;
  if (is_busy_) total_busy_seconds_ += elapsed_seconds;
  busy_seconds_ = busy_seconds_ * factor + (is_busy_ ? elapsed_seconds : 0);
}

}  // namespace stripeflow
