#include "store/io/load_monitor.h"

namespace stripeflow {
namespace {

// A sample starts and ends with a completion, so it spans whole periods of a quota.
constexpr Duration kMinSampleTime = 290ms;
// The disk has stalled if a completion takes this much longer than twice the median.
constexpr Duration kMinStallTime = 5ms;
constexpr double kMinThrottledFraction = 0.15;
constexpr double kMinSaturatedFraction = 0.9;

}  // namespace

void BusyTimer::Begin(TimePoint now) {
  if (count_++ == 0) since_ = now;
}

void BusyTimer::End(TimePoint now) {
  if (--count_ == 0) total_ += now - since_;
}

void LoadMonitor::Begin(TimePoint now) {
  if (busy_timer_.count() == 0) {
    if (now - progress_time_ >= kMinSampleTime) window_.reset();
    progress_time_ = now;
  }
  busy_timer_.Begin(now);
}

std::optional<LoadSample> LoadMonitor::End(TimePoint now, const DiskCost& cost) {
  const Duration interval = now - std::exchange(progress_time_, now);
  const Duration stall_time = interval - 2 * median_interval_;
  // Steps of equal size in both directions converge on the median.
  const Duration step = median_interval_ / 8;
  median_interval_ += interval > median_interval_ ? step + Duration(1) : -step;
  total_size_ += cost.size;

  std::optional<LoadSample> sample;
  if (window_ && stall_time >= kMinStallTime) window_->stall_time += stall_time;
  if (window_ && now - window_->start_time >= kMinSampleTime) sample = MakeSample(now);
  if (sample || !window_) window_ = Window{now, busy_timer_.GetTotal(now)};
  // A request that has stalled uses the quota of the next period.
  window_->size += cost.size;
  window_->operation_count += cost.operation_count;
  window_->transfer_count += cost.ends_transfer ? 1 : 0;
  ++window_->request_count;
  window_->depth_sum += busy_timer_.count();
  busy_timer_.End(now);
  return sample;
}

LoadSample LoadMonitor::MakeSample(TimePoint now) const {
  const Window& window = *window_;
  const double seconds = ToSeconds(now - window.start_time);
  const double busy_seconds = ToSeconds(busy_timer_.GetTotal(now) - window.initial_busy_time);
  const bool is_throttled = ToSeconds(window.stall_time) >= kMinThrottledFraction * seconds;
  const bool has_idle_time = busy_seconds < kMinSaturatedFraction * seconds;
  const bool is_queued = !has_idle_time && window.depth_sum >= 2 * window.request_count;
  return {.byte_rate = static_cast<double>(window.size) / seconds,
          .operation_rate = static_cast<double>(window.operation_count) / seconds,
          .transfer_rate = static_cast<double>(window.transfer_count) / seconds,
          .stall_fraction = ToSeconds(window.stall_time) / seconds,
          .is_throttled = is_throttled,
          .is_saturated = is_throttled || is_queued,
          .has_idle_time = has_idle_time};
}

}  // namespace stripeflow
