#pragma once

#include <array>

#include "store/io/load_monitor.h"
#include "store/store_options.h"

namespace stripeflow {

enum class Direction : std::uint8_t { kRead, kWrite };

// The limits of a disk: a request takes the longer of the times for its bytes and its operations.
//
// The load alone cannot show which limit binds, so a probe measures the operation rate. The byte
// rate is then that of the samples in which the disk is saturated below its operation rate.
// Configured limits replace both. See journal/io-scheduler.md.
class DiskModel {
 public:
  explicit DiskModel(const DiskLimits& configured);

  // For each second.
  double GetByteRate(Direction direction) const { return Get(direction).byte_rate; }
  double GetOperationRate(Direction direction) const;
  // The size of the requests that use up both limits.
  double GetBalancedSize(Direction direction) const {
    return GetByteRate(direction) / GetOperationRate(direction);
  }

  // Whether the disk reaches its bandwidth only with reads of several chunks, as an array does.
  // Without such reads the load cannot show the bandwidth, so a wrong "false" would last.
  bool needs_large_reads() const { return needs_large_reads_; }

  bool is_operation_rate_configured() const { return configured_.operation_rate != 0; }
  bool needs_probe() const { return needs_probe_; }
  TimePoint probe_time() const { return probe_time_; }
  void RecordProbe(TimePoint now, double operation_rate);
  // `was_delayed`: the scheduler has made requests wait for the operation rate.
  void RecordSample(TimePoint now, Direction direction, const LoadSample& sample, bool was_delayed);

 private:
  struct Estimate {
    double byte_rate = 0;
    LoadSample previous_sample;
    // The consecutive samples in which large transfers have saturated the disk.
    int large_sample_count = 0;
  };

  const Estimate& Get(Direction direction) const { return estimates_[static_cast<int>(direction)]; }
  void ResetByteRates();
  // Returns whether `sample` is limited by operations.
  bool UpdateWriteOperationRate(const LoadSample& sample, bool has_spare_bandwidth);
  void UpdatePeakByteRate(Estimate& estimate, const LoadSample& sample, const LoadSample& previous);
  void UpdateReadSizeClass();
  void ScheduleProbe(TimePoint now);

  const DiskLimits configured_;
  std::array<Estimate, 2> estimates_;
  double operation_rate_;
  // The byte rates also fall under small requests, or if the process is short of CPU time. This one
  // falls only after seconds of large transfers.
  double peak_byte_rate_ = 0;
  bool needs_large_reads_ = false;
  // Below 1 where a commit takes more operations than the store can see.
  double write_efficiency_ = 1;
  TimePoint probe_time_;
  Duration probe_interval_{};
  // The last probe followed a fall of the byte rate, and is too recent to repeat.
  TimePoint recheck_time_ = TimePoint::min();
  bool needs_probe_ = false;
};

}  // namespace stripeflow
