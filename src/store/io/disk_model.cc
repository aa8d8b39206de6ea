#include "store/io/disk_model.h"

#include <algorithm>

namespace stripeflow {
namespace {

// Until they are measured: the bandwidth of one hard disk, and operations without a limit.
constexpr double kInitialByteRate = 100 * kMiB;
constexpr double kInitialOperationRate = 1e6;
// A rate above this fraction of a limit is at that limit.
constexpr double kLimitFraction = 0.88;
// A rate that falls below this fraction of its earlier value means that the disk has changed.
constexpr double kChangeFraction = 0.7;
// Transfers of this size are limited by bandwidth on every disk.
constexpr double kLargeTransferSize = 768 * kKiB;
// A disk needs large reads from the first balanced size on, until that falls below the second. The
// margin covers a probe that spends the quota which a stall of the process has saved.
constexpr double kMinLargeReadSize = 192 * kKiB;
constexpr double kMaxSmallReadSize = 128 * kKiB;
constexpr int kMinLargeSampleCount = 8;
// Journals and volume managers multiply the operations of a commit by up to 3.
constexpr double kMinWriteEfficiency = 1.0 / 3;
constexpr double kWriteEfficiencyStep = 0.01;
// The interval grows while the probes agree.
constexpr Duration kMinProbeInterval = 15s;
constexpr Duration kMaxProbeInterval = 4min;
constexpr Duration kMinRecheckInterval = 5s;

}  // namespace

DiskModel::DiskModel(const DiskLimits& configured)
    : configured_(configured),
      operation_rate_(is_operation_rate_configured()
                          ? static_cast<double>(configured.operation_rate)
                          : kInitialOperationRate) {
  ResetByteRates();
  peak_byte_rate_ = GetByteRate(Direction::kRead);
  UpdateReadSizeClass();
}

void DiskModel::ResetByteRates() {
  const auto byte_rate = static_cast<double>(configured_.byte_rate);
  estimates_.fill({byte_rate != 0 ? byte_rate : kInitialByteRate});
}

double DiskModel::GetOperationRate(Direction direction) const {
  return operation_rate_ * (direction == Direction::kWrite ? write_efficiency_ : 1);
}

void DiskModel::RecordProbe(TimePoint now, double operation_rate) {
  const double ratio = operation_rate / std::exchange(operation_rate_, operation_rate);
  const bool has_changed = std::min(ratio, 1 / ratio) < kChangeFraction;
  probe_interval_ =
      std::clamp(has_changed ? 0s : 4 * probe_interval_, kMinProbeInterval, kMaxProbeInterval);
  probe_time_ = now;
  needs_probe_ = false;
  if (has_changed) write_efficiency_ = 1;
  // A new limit on the operations hides the bandwidth, which may have changed with it.
  if (has_changed && ratio < 1 &&
      GetBalancedSize(Direction::kRead) + GetBalancedSize(Direction::kWrite) >
          2 * kLargeTransferSize) {
    ResetByteRates();
  }
  if (has_changed && ratio < 1 && configured_.byte_rate == 0) peak_byte_rate_ = kInitialByteRate;
  UpdateReadSizeClass();
}

void DiskModel::UpdatePeakByteRate(Estimate& estimate, const LoadSample& sample,
                                   const LoadSample& previous) {
  const bool is_limited_by_bytes = sample.is_saturated && !sample.has_idle_time &&
                                   sample.byte_rate >= kMinLargeReadSize * sample.operation_rate;
  estimate.large_sample_count =
      is_limited_by_bytes ? std::min(estimate.large_sample_count + 1, kMinLargeSampleCount) : 0;
  peak_byte_rate_ = estimate.large_sample_count == kMinLargeSampleCount
                        ? std::max(sample.byte_rate, previous.byte_rate)
                        : std::max(peak_byte_rate_, std::min(sample.byte_rate, previous.byte_rate));
}

void DiskModel::UpdateReadSizeClass() {
  const double byte_rate =
      std::max({peak_byte_rate_, GetByteRate(Direction::kRead), GetByteRate(Direction::kWrite)});
  const double min_size = needs_large_reads_ ? kMaxSmallReadSize : kMinLargeReadSize;
  needs_large_reads_ = byte_rate >= min_size * operation_rate_;
}

void DiskModel::ScheduleProbe(TimePoint now) {
  needs_probe_ |= !is_operation_rate_configured() && now >= probe_time_ + probe_interval_;
}

void DiskModel::RecordSample(TimePoint now, Direction direction, const LoadSample& sample,
                             bool was_delayed) {
  Estimate& estimate = estimates_[static_cast<int>(direction)];
  const LoadSample previous = std::exchange(estimate.previous_sample, sample);
  const bool is_large = sample.byte_rate >= kLargeTransferSize * sample.transfer_rate;
  const bool has_spare_bandwidth = sample.byte_rate < kLimitFraction * estimate.byte_rate;
  const bool is_limited_by_operations =
      direction == Direction::kRead
          ? sample.operation_rate >= kLimitFraction * operation_rate_
          : UpdateWriteOperationRate(sample, !is_large && has_spare_bandwidth);
  // One sample can exceed a limit on quota that was saved before it.
  const double sustained_operation_rate = std::min(sample.operation_rate, previous.operation_rate);
  if (direction == Direction::kRead && !is_operation_rate_configured()) {
    operation_rate_ = std::max(operation_rate_, kLimitFraction * sustained_operation_rate);
  }
  double byte_rate = std::max(estimate.byte_rate, std::min(sample.byte_rate, previous.byte_rate));
  // Without a quota, the times for operations and for bytes add up.
  const double operation_load = std::min(sample.operation_rate / operation_rate_, kLimitFraction);
  const double bandwidth = sample.byte_rate / (sample.is_throttled ? 1 : 1 - operation_load);
  // A disk that is slower than the initial value has not changed since a recent probe.
  const bool is_first_write_estimate = direction == Direction::kWrite &&
                                       estimate.byte_rate == kInitialByteRate &&
                                       now < probe_time_ + kMinProbeInterval;

  // A burst of reads can exhaust the operations of a period, and leave the disk idle afterwards.
  const bool is_read_burst = direction == Direction::kRead && sample.has_idle_time &&
                             !is_limited_by_operations && needs_large_reads_;

  if (!sample.is_saturated || is_read_burst) {
    if (was_delayed && !is_large) ScheduleProbe(now);
  } else if (is_limited_by_operations) {
    // The bandwidth is at least that much, and larger requests will show whether it is more.
    byte_rate = std::max(byte_rate, sample.byte_rate / kLimitFraction);
  } else if (!is_large && bandwidth < kChangeFraction * estimate.byte_rate &&
             !is_operation_rate_configured() && now >= recheck_time_ && !is_first_write_estimate) {
    needs_probe_ = true;
    recheck_time_ = now + kMinRecheckInterval;
  } else {
    byte_rate = sample.is_throttled
                    ? std::min(byte_rate, std::max(sample.byte_rate, previous.byte_rate))
                    : bandwidth;
    if (!is_large) ScheduleProbe(now);
  }
  if (configured_.byte_rate == 0) {
    estimate.byte_rate = std::max<double>(byte_rate, kBlockSize);
    UpdatePeakByteRate(estimate, sample, previous);
  }
  UpdateReadSizeClass();
}

bool DiskModel::UpdateWriteOperationRate(const LoadSample& sample, bool has_spare_bandwidth) {
  const double efficiency = sample.operation_rate / operation_rate_;
  const bool is_limited =
      sample.is_saturated && has_spare_bandwidth && efficiency >= kMinWriteEfficiency;
  write_efficiency_ = is_limited && sample.is_throttled
                          ? std::min(write_efficiency_, (write_efficiency_ + efficiency) / 2)
                          : std::min(write_efficiency_ + kWriteEfficiencyStep, 1.0);
  return is_limited;
}

}  // namespace stripeflow
