#include "server/health/stall_detector.h"

#include <cmath>

namespace stripeflow {
namespace {

constexpr Duration kSampleInterval = 20ms;
// After this many samples without a flow or a report, only a hung disk matters.
constexpr int kMaxIdleSampleCount = 100;
constexpr int kIdleSampleCountPerLease = 20;
constexpr Duration kMaxReportAge = kMaxIdleSampleCount * kSampleInterval;
constexpr Duration kMinStall = 50ms;
// A saturated disk or CPU with a quota also stops in each time slice, but not for this long.
constexpr Duration kMaxSaturationStall = 500ms;
// One stall of a whole lease raises a share by at most 1 - exp(-1/2) = 0.39, which is not enough.
constexpr int kTimeConstantLeaseCount = 2;
constexpr double kMaxExcessShare = 0.4;
// Under one quota, the rate of flushes varies by a factor of 2.5 with the file system's journal.
constexpr std::uint64_t kDiskSaturationDivisor = 3;
constexpr double kPermille = 1000;

// Of two middle values, the higher one.
template <typename Projection>
std::uint32_t GetMedian(std::vector<StallReport> reports, const Projection& get_value) {
  std::ranges::sort(reports, {}, get_value);
  return std::invoke(get_value, reports[reports.size() / 2]);
}

}  // namespace

StallDetector::StallDetector(EventLoop& loop, Store& store, PeerLoadSampler& peers,
                             const FlowHealth& writes, const FlowHealth& reads,
                             Duration lease_duration)
    : loop_(loop),
      peers_(peers),
      writes_(writes),
      reads_(reads),
      lease_duration_(lease_duration),
      disk_(loop, store) {
  tasks_.Spawn(Run());
}

StallReport StallDetector::ReportStalls() {
  report_time_ = loop_.Now();
  return {static_cast<std::uint32_t>(GetStalledShare() * kPermille), disk_.writes().peak_rate,
          disk_.reads().peak_rate};
}

Task<> StallDetector::Run() {
  for (int idle_count = kMaxIdleSampleCount;;) {
    const bool is_idle = idle_count == kMaxIdleSampleCount;
    const Duration interval =
        is_idle ? lease_duration_ / kIdleSampleCountPerLease : kSampleInterval;
    const TimePoint start_time = loop_.Now();
    co_await SleepFor(loop_, interval);
    const Duration elapsed = loop_.Now() - start_time;
    const Duration lateness = elapsed - interval;
    // A stall of the process is no evidence against the disk.
    disk_.TakeSample(lateness < kMinStall ? elapsed : interval);
    const double decay = std::exp(-1.0 * elapsed / (kTimeConstantLeaseCount * lease_duration_));
    for (double* share : {&process_share_, &write_share_, &read_share_}) *share *= decay;
    if (!is_idle) RecordStalls(lateness);
    CompareWithPeers();
    const bool is_in_use = report_time_ >= start_time || writes_.load.WasBusySince(start_time) ||
                           reads_.load.WasBusySince(start_time) ||
                           disk_.GetLongestStallTime() > Duration();
    idle_count = is_in_use ? 0 : std::min(idle_count + 1, kMaxIdleSampleCount);
  }
}

void StallDetector::RecordStalls(Duration lateness) {
  if (ExceedsPeerDelay(lateness) && (lateness > kMaxSaturationStall || !IsProcessSaturated())) {
    AddStall(process_share_, lateness);
    stall_end_time_ = loop_.Now();
  }
  const auto record_disk_stall = [this](const DiskWatch::Direction& direction,
                                        DiskRate StallReport::*peak_rate, bool is_bypassed,
                                        double& share) {
    if (direction.stall_time > kMinStall) peers_.RequestReports();
    const Duration duration = direction.ended_stall_time;
    if (ExceedsPeerDelay(duration) &&
        (duration > kMaxSaturationStall || (!is_bypassed && !IsDiskSaturated(peak_rate)))) {
      // Background work alone can saturate a slow disk. Peers that ask compare their own stalls.
      const bool has_delayed_client = HasDelayedClient(duration);
      if (has_delayed_client || report_time_ > loop_.Now() - duration - kMaxReportAge)
        AddStall(share, duration);
      if (has_delayed_client) stall_end_time_ = loop_.Now();
    }
  };
  // A bypassed read needs no data from this disk, whereas a bypassed write needs a location record.
  record_disk_stall(disk_.writes(), &StallReport::peak_write_rate, false, write_share_);
  record_disk_stall(disk_.reads(), &StallReport::peak_read_rate, reads_.stragglers.IsSlow(),
                    read_share_);
}

bool StallDetector::HasDelayedClient(Duration duration) const {
  const TimePoint start_time = loop_.Now() - duration - kSampleInterval;
  return writes_.load.HadFlowSince(start_time) || reads_.load.HadFlowSince(start_time) ||
         location_time_ >= start_time;
}

bool StallDetector::ExceedsPeerDelay(Duration duration) {
  if (duration <= kMinStall) return false;
  const Duration delay =
      std::max(peers_.GetMedianLoad(&PingReply::write_load).value_or(Load()).delay,
               peers_.GetMedianLoad(&PingReply::read_load).value_or(Load()).delay);
  return duration > 2 * delay;
}

bool StallDetector::IsProcessSaturated() {
  const auto is_saturated = [this](const FlowHealth& flows, LoadReport PingReply::*direction) {
    const Load load = flows.load.GetLoad();
    const Load peer_load = peers_.GetMedianLoad(direction).value_or(Load());
    return load.delay > 2 * kMinStall && 2 * load.bytes_per_second > peer_load.bytes_per_second;
  };
  return is_saturated(writes_, &PingReply::write_load) ||
         is_saturated(reads_, &PingReply::read_load);
}

bool StallDetector::IsDiskSaturated(DiskRate StallReport::*peak_rate) const {
  const std::vector<StallReport> reports = peers_.ListStallReports(lease_duration_ / 2);
  const auto is_near_peak = [&](std::uint32_t DiskRate::*unit) {
    return kDiskSaturationDivisor * (disk_.rate().*unit) >=
           GetMedian(reports, [&](const StallReport& report) { return report.*peak_rate.*unit; });
  };
  return reports.empty() || is_near_peak(&DiskRate::kib_per_s) ||
         is_near_peak(&DiskRate::requests_per_s);
}

// `share` has decayed during the stall, so this completes its moving average.
void StallDetector::AddStall(double& share, Duration duration) {
  share -= std::expm1(-1.0 * std::min(duration, lease_duration_) /
                      (kTimeConstantLeaseCount * lease_duration_));
}

double StallDetector::GetStalledShare() const {
  return process_share_ + std::max(write_share_, read_share_);
}

// After a stall, the reports may be too old until the next replies, and the previous result stays.
void StallDetector::CompareWithPeers() {
  const double share = GetStalledShare();
  if (share <= kMaxExcessShare || loop_.Now() > stall_end_time_ + lease_duration_ / 4) {
    is_stalling_ = false;
    return;
  }
  peers_.RequestReports();
  const std::vector<StallReport> reports = peers_.ListStallReports(lease_duration_ / 2);
  if (reports.empty()) return;
  const double peer_share = GetMedian(reports, &StallReport::stalled_permille) / kPermille;
  is_stalling_ = share > peer_share + kMaxExcessShare;
}

}  // namespace stripeflow
