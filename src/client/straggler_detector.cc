#include "client/straggler_detector.h"

#include <algorithm>
#include <vector>

namespace stripeflow::client {
namespace {

// Fractions of the median rate. The gap between them prevents flapping.
constexpr double kSlowRateFraction = 0.45;
constexpr double kRecoveredRateFraction = 0.6;
// A server with a weak CPU falls below kSlowRateFraction during a connection storm, and bypassing
// it then adds to its load. Only a rate below this fraction is confirmed quickly.
constexpr double kVerySlowRateFraction = 0.2;
constexpr Duration kTrialInterval = 2s;
// How long the median of unchanged reports is reused.
constexpr Duration kMedianLifetime = 10ms;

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

bool StragglerDetector::Load::IsSlowerThan(const Load& median, double rate_fraction) const {
  if (bytes_per_second == 0) return false;
  // Servers that were never saturated report no rate; only a far longer queue is evidence then.
  if (median.bytes_per_second == 0) return delay > 4 * (median.delay + kDelayMargin);
  return bytes_per_second < rate_fraction * median.bytes_per_second &&
         delay > median.delay / 2 + kDelayMargin;
}

Duration StragglerDetector::ReportRun::Extend(TimePoint report_time) {
  if (!first_time || report_time - last_time > kMaxConfirmationTime) first_time = report_time;
  last_time = report_time;
  return last_time - *first_time;
}

void StragglerDetector::AddReport(ServerId server, const LoadReport& load) {
  Server& state = servers_[server];
  state.load = {std::chrono::microseconds(load.queue_delay_us),
                static_cast<double>(load.rate_kib_per_s) * kKiB};
  state.report_time = clock_.Now();
  median_expiry_ = {};
}

bool StragglerDetector::IsSlow(ServerId server) {
  const auto found = servers_.find(server);
  if (found == servers_.end()) return false;
  Server& state = found->second;
  const TimePoint now = clock_.Now();
  const bool is_slow = now < state.slow_until;
  if (state.load.delay <= kDelayMargin && !is_slow) {
    state.slow_run = state.very_slow_run = {};
    return false;
  }
  const Load& median = GetMedian();
  const bool is_very_slow = state.load.IsSlowerThan(median, kVerySlowRateFraction);
  if (!is_very_slow) state.very_slow_run = {};
  if (!state.load.IsSlowerThan(median, kSlowRateFraction)) {
    state.slow_run = {};
    if (GetRateFraction(server) > kRecoveredRateFraction) state.slow_until = {};
  } else if (has_current_median_ && now - state.report_time <= kMaxReportAge) {
    const bool is_persistent =
        state.slow_run.Extend(state.report_time) >=
        std::clamp(3 * state.load.delay, kMinConfirmationTime, kMaxConfirmationTime);
    // Waiting costs nothing while the other servers have queues too.
    const bool is_severe = is_very_slow && state.very_slow_run.Extend(state.report_time) >=
                                               std::clamp(median.delay, kMinConfirmationTime,
                                                          kMaxConfirmationTime / 3);
    if (is_slow || is_persistent || is_severe) state.slow_until = state.report_time + kSlowDuration;
  }
  return now < state.slow_until;
}

double StragglerDetector::GetRateFraction(ServerId server) {
  const auto found = servers_.find(server);
  const double median_rate = GetMedian().bytes_per_second;
  if (found == servers_.end() || median_rate == 0) return 0;
  return found->second.load.bytes_per_second / median_rate;
}

bool StragglerDetector::IsSuspect(ServerId server) {
  const auto found = servers_.find(server);
  return found != servers_.end() &&
         found->second.load.IsSlowerThan(GetMedian(), kVerySlowRateFraction);
}

void StragglerDetector::RecordFlowTime(ServerId server, Duration flow_time) {
  const auto found = servers_.find(server);
  if (found != servers_.end()) found->second.last_flow_time = flow_time;
}

bool StragglerDetector::NeedsReport(ServerId server, Duration wait_time) {
  const auto found = servers_.find(server);
  // A probe would wait behind the request whose answer brings the first report.
  if (found == servers_.end()) return false;
  const Server& state = found->second;
  return GetRateFraction(server) < kVerySlowRateFraction ||
         wait_time > 2 * std::max(state.load.delay, state.last_flow_time);
}

bool StragglerDetector::ShouldBypass(ServerId server, std::uint64_t size) {
  return IsSlow(server) &&
         GetExpectedTime(server, size) > GetMedian().GetExpectedTime(size) / 2 + kDelayMargin;
}

bool StragglerDetector::StartTrial(ServerId server, std::uint64_t size) {
  Server& state = servers_[server];
  // The report may already count the flow itself.
  const Duration flow_time = state.load.GetExpectedTime(size) - state.load.delay;
  if (state.load.delay > flow_time + kDelayMargin || clock_.Now() < state.next_trial_time)
    return false;
  state.next_trial_time = clock_.Now() + std::max(kTrialInterval, 10 * flow_time);
  return true;
}

Duration StragglerDetector::GetExpectedTime(ServerId server, std::uint64_t size) const {
  const auto found = servers_.find(server);
  return found == servers_.end() ? Duration() : found->second.load.GetExpectedTime(size);
}

bool StragglerDetector::HasCurrentMedian() {
  GetMedian();
  return has_current_median_;
}

const StragglerDetector::Load& StragglerDetector::GetMedian() {
  const TimePoint now = clock_.Now();
  if (now < median_expiry_ || servers_.empty()) return median_;
  median_expiry_ = now + kMedianLifetime;
  const auto is_current = [&](const auto& entry) {
    return now - entry.second.report_time <= kMaxReportAge;
  };
  const std::size_t current_count = std::ranges::count_if(servers_, is_current);
  has_current_median_ = current_count >= std::min(kSampleSize, servers_.size());

  std::vector<Duration> delays;
  std::vector<double> rates;
  for (const auto& entry : servers_) {
    if (has_current_median_ && !is_current(entry)) continue;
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
