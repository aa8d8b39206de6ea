#include "server/health/straggler_detector.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

namespace stripeflow {
namespace {

// A fraction of the peers' rate, and how long the rate must stay beyond it.
struct RateThreshold {
  double fraction = 0;
  Duration confirmation_time{};
};
constexpr std::array<RateThreshold, 3> kLowRates = {{
    {0.25, 400ms},
    // The measured rate of a link at a fifth varies between an eighth and a third.
    {0.35, 1s},
    // A server with a weak CPU falls below this for a few seconds during a connection storm.
    {0.5, 5s},
}};
// A client that is short of bandwidth or CPU time neglects each of its connections in turn. While
// the flows wait for so few clients and not for the disk, only a lasting low rate is evidence.
constexpr std::size_t kMaxFewClientCount = 4;
constexpr Duration kFewClientsConfirmationTime = 5s;
// The gap above kLowRates prevents flapping.
constexpr RateThreshold kRecoveredRate{0.7, 1s};

// A shorter queue costs a call less than a handoff would.
constexpr Duration kMinSlowDelay = 100ms;
constexpr Duration kMinLateLatency = 50ms;
constexpr Duration kDelayMargin = 25ms;
// Bypassing an admitted flow wastes the work done for it, so noise in the rate must not cause that.
constexpr Duration kExcessMargin = 400ms;
constexpr Duration kPeerDelayHalfLife = 500ms;
constexpr double kBufferSampleWeight = 0.3;
// The messages that every call needs share the queue of a slow link, so it must stay short
// compared with the peers' queues. A limit below the latency of one flow would lower the measured
// rate, and with it the admitted bytes, until a healthy server served almost nothing.
constexpr Duration kMinLinkDelayLimit = 50ms;
constexpr int kLinkDelayDivisor = 8;
// A server stops being slow when it has bypassed no flow for this long.
constexpr Duration kSlowDuration = 5s;
// A server whose flows are all too large for its delay limit spends this share of its time on
// them anyway, because it cannot otherwise measure that it has recovered.
constexpr int kTrialTimeDivisor = 20;
constexpr Duration kMaxTrialInterval = 2s;
// Evidence does not carry over a longer gap.
constexpr Duration kMaxUpdateInterval = 2s;

std::uint32_t ToKibPerSecond(const Load& load) {
  return static_cast<std::uint32_t>(std::min<double>(std::ceil(load.bytes_per_second / kKiB),
                                                     std::numeric_limits<std::uint32_t>::max()));
}

}  // namespace

bool StragglerDetector::ConditionTimer::Update(bool condition, TimePoint now, Duration duration) {
  if (now - std::exchange(update_time_, now) > kMaxUpdateInterval || !condition) {
    start_time_.reset();
  }
  if (condition && !start_time_) start_time_ = now;
  return condition && now - *start_time_ >= duration;
}

void StragglerDetector::MarkSlow() {
  if (!UpdatePeerLoad()) return;
  slow_end_time_ = clock_.Now() + kSlowDuration;
  recovered_rate_ = {};
}

void StragglerDetector::RecordFlowLatency(Duration latency) {
  total_latency_ += latency;
  ++completed_count_;
}

// The credits of a paused client are a backlog that is never served, which looks like a low rate.
// But then the other flows finish promptly, or nothing happens at all.
void StragglerDetector::Update(const BufferUsage& buffers, std::size_t client_count) {
  const bool has_peer_load =
      (IsSlow() || load_.GetLoad().delay > kMinSlowDelay) && UpdatePeerLoad();
  if (completed_count_ > 0 || buffers.used_count > buffers.idle_count) {
    const bool may_wait_for_client =
        client_count <= kMaxFewClientCount && 2 * mean_in_transit_count_ >= mean_used_count_ - 0.5;
    // The backlog of few clients drains after each call, which must not end the confirmation.
    const bool has_peer_rate =
        has_peer_load || (may_wait_for_client && peer_load_.bytes_per_second > 0);
    CompareRates(has_peer_rate ? load_.GetRate() / peer_load_.bytes_per_second : 1,
                 /*are_flows_late=*/total_latency_ >= completed_count_ * kMinLateLatency,
                 may_wait_for_client ? kFewClientsConfirmationTime : Duration());
  }
  total_latency_ = {};
  completed_count_ = 0;
  mean_used_count_ += (buffers.used_count - mean_used_count_) * kBufferSampleWeight;
  mean_in_transit_count_ +=
      (buffers.in_transit_count - mean_in_transit_count_) * kBufferSampleWeight;
}

// Calls arrive in waves, so the peers' delay is a decaying maximum of their reports.
bool StragglerDetector::UpdatePeerLoad() {
  const std::optional<Load> load = get_peer_load_();
  if (!load) return false;
  const Duration age = clock_.Now() - std::exchange(peer_load_time_, clock_.Now());
  const Duration old_delay = std::chrono::duration_cast<Duration>(
      peer_load_.delay * std::exp2(-1.0 * age / kPeerDelayHalfLife));
  peer_load_ = {std::max(load->delay, old_delay), load->bytes_per_second};
  return true;
}

void StragglerDetector::CompareRates(double fraction, bool are_flows_late,
                                     Duration min_confirmation_time) {
  const TimePoint now = clock_.Now();
  const bool is_behind = are_flows_late && load_.IsSettled() &&
                         load_.GetLoad().delay > 2 * peer_load_.delay + kMinSlowDelay;
  for (std::size_t index = 0; index < kLowRates.size(); ++index) {
    const RateThreshold& threshold = kLowRates[index];
    const bool is_low =
        fraction < threshold.fraction && (is_behind || min_confirmation_time > Duration());
    const Duration confirmation_time = std::max(threshold.confirmation_time, min_confirmation_time);
    if (low_rates_.at(index).Update(is_low, now, confirmation_time) && is_behind) {
      slow_end_time_ = now + kSlowDuration;
    }
  }
  if (recovered_rate_.Update(fraction > kRecoveredRate.fraction, now,
                             kRecoveredRate.confirmation_time)) {
    slow_end_time_ = {};
  }
}

bool StragglerDetector::DecideBypass(std::uint64_t size) {
  if (!IsSlow()) return false;
  const TimePoint now = clock_.Now();
  const Duration delay = load_.GetLoad(size).delay;
  const bool is_trial =
      load_.GetLoad().delay == Duration::zero() &&
      now - last_admission_time_ > std::min(kTrialTimeDivisor * delay, kMaxTrialInterval);
  // The location record of each handoff waits for the disk's current commit. Calls that all wait
  // for a long one end together, and their next wave raises the peers' delay and thus the limit.
  const bool has_short_queue = IsLimitedByLink() || load_.GetLoad().delay <= GetDelayLimit() / 3;
  // A handoff takes the peers' delay and then a commit of this disk, so an idle disk is no slower.
  const bool is_idle_disk = !IsLimitedByLink() && load_.GetLoad().delay == Duration::zero();
  if ((has_short_queue && delay <= (is_idle_disk ? 2 : 1) * GetDelayLimit()) || is_trial) {
    last_admission_time_ = now;
    return false;
  }
  slow_end_time_ = now + kSlowDuration;
  return true;
}

bool StragglerDetector::IsBacklogExcessive() const {
  return IsSlow() && load_.GetLoad().delay > 2 * GetDelayLimit() + kExcessMargin;
}

LoadReport StragglerDetector::GetReport() const {
  const Load load = load_.GetLoad();
  const bool is_slow = IsSlow();
  return {.queue_delay_us = static_cast<std::uint32_t>(ToMicroseconds(load.delay)),
          .rate_kib_per_s = ToKibPerSecond(load),
          .peer_rate_kib_per_s = is_slow ? ToKibPerSecond(peer_load_) : 0};
}

Duration StragglerDetector::GetDelayLimit() const {
  if (!IsLimitedByLink()) return peer_load_.delay + kDelayMargin;
  return std::max(kMinLinkDelayLimit, peer_load_.delay / kLinkDelayDivisor);
}

}  // namespace stripeflow
