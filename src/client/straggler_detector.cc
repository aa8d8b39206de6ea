#include "client/straggler_detector.h"

#include <algorithm>
#include <vector>

namespace stripeflow::client {
namespace {

// Fractions of the median rate. The gap between them prevents flapping.
constexpr double kSlowRateFraction = 0.5;
constexpr double kRecoveredRateFraction = 0.8;

template <typename T>
T SelectElement(std::vector<T>& values, std::size_t rank) {
  std::nth_element(values.begin(), values.begin() + rank, values.end());
  return values[rank];
}

}  // namespace

Duration StragglerDetector::Load::GetExpectedTime(std::uint64_t size) const {
  if (bytes_per_second == 0) return delay;
  return delay + std::chrono::duration_cast<Duration>(size / bytes_per_second * 1s);
}

void StragglerDetector::AddReport(ServerId server, const LoadReport& load) {
  Server& state = servers_[server];
  state.load = {std::chrono::microseconds(load.queue_delay_us),
                static_cast<double>(load.rate_kib_per_s) * kKiB};
  state.report_time = clock_.Now();
  is_median_current_ = false;
}

bool StragglerDetector::IsSlow(ServerId server) {
  const auto found = servers_.find(server);
  if (found == servers_.end()) return false;
  Server& state = found->second;
  const Load& load = state.load;
  if (load.delay <= kDelayMargin && state.slow_until == TimePoint()) return false;

  const Load& median = GetMedian();
  const bool has_rates = load.bytes_per_second > 0 && median.bytes_per_second > 0;
  const double rate_fraction = has_rates ? load.bytes_per_second / median.bytes_per_second : 0;
  // Servers that were never saturated report no rate; only a far longer queue is evidence then.
  const bool has_slow_report =
      has_rates ? rate_fraction < kSlowRateFraction && load.delay > median.delay + kDelayMargin
                : load.delay > 4 * (median.delay + kDelayMargin);
  if (has_slow_report) {
    state.slow_until = state.report_time + std::max(kMinSlowDuration, load.delay);
  } else if (rate_fraction > kRecoveredRateFraction || state.slow_until <= clock_.Now()) {
    state.slow_until = {};
  }
  return clock_.Now() < state.slow_until;
}

bool StragglerDetector::ShouldBypass(ServerId server, std::uint64_t size) {
  return IsSlow(server) &&
         GetExpectedTime(server, size) > GetMedian().GetExpectedTime(size) + kDelayMargin;
}

Duration StragglerDetector::GetExpectedTime(ServerId server, std::uint64_t size) const {
  const auto found = servers_.find(server);
  return found == servers_.end() ? Duration() : found->second.load.GetExpectedTime(size);
}

const StragglerDetector::Load& StragglerDetector::GetMedian() {
  if (std::exchange(is_median_current_, true)) return median_;
  std::vector<Duration> delays;
  std::vector<double> rates;
  for (const auto& entry : servers_) {
    const Load& load = entry.second.load;
    delays.push_back(load.delay);
    if (load.bytes_per_second > 0) rates.push_back(load.bytes_per_second);
  }
  // Of two middle values, the faster one.
  median_.delay = SelectElement(delays, (delays.size() - 1) / 2);
  const bool has_rate = 2 * rates.size() > delays.size();
  median_.bytes_per_second = has_rate ? SelectElement(rates, rates.size() / 2) : 0;
  return median_;
}

}  // namespace stripeflow::client
