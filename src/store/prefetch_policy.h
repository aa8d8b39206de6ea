#pragma once

#include <cstdint>

#include "base/event_loop.h"

namespace stripeflow {

// Decides whether short reads of the log are extended, by comparing the useful byte rate with and
// without prefetching. It starts without, and tries the other mode at growing intervals, so a disk
// that is limited by bandwidth wastes almost nothing.
//
// If a trial shows that the disk is limited by operations, but prefetching loses, reads instead
// span the shortest gaps between pending requests. See journal/read-prefetch.md.
class PrefetchPolicy {
 public:
  PrefetchPolicy();

  // The size to which a read is extended; 0 while prefetching is off, unless the read is known to
  // be sequential.
  std::uint32_t GetMinReadSize(bool is_sequential = false) const;

  // The longest gap between two pending requests that the next read spans.
  std::uint32_t GetMaxGapSize() const;
  bool IsSpanningGaps() const { return mode_ == Mode::kDemand && IsLimitedByOperations(); }

  // Of the last finished sample.
  double GetLoadedByteRate() const { return previous_rates_.loaded; }

  void RecordReadStart(std::uint32_t size);
  // Call on completion.
  void RecordDiskRead(std::uint64_t size, TimePoint now);
  // For bytes that a reader asks for the first time since they were loaded.
  void RecordDelivery(std::uint64_t size) { sample_.delivered_size += size; }

 private:
  enum class Mode : std::uint8_t {
    kDemand,
    kCalibration,  // One sample of kDemand without gaps, before a trial of kPrefetch.
    kPrefetch,
  };
  struct Sample {
    TimePoint start_time;
    std::uint64_t read_count = 0;
    std::uint64_t loaded_size = 0;
    std::uint64_t delivered_size = 0;
  };
  // For each second.
  struct Rates {
    double operations = 0;
    double loaded = 0;
    double useful = 0;
    bool has_waste = false;
  };

  void FinishSample(const Sample& sample, double seconds);
  void ContinueMode(const Rates& rates);
  void ContinueTrial(const Rates& rates);
  void EndTrial(bool has_won, const Rates& rates);
  void UpdateDiskLimits(const Rates& rates, bool is_extending);
  bool IsLimitedByOperations() const;
  bool IsPrefetching() const { return mode_ == Mode::kPrefetch; }

  Mode mode_ = Mode::kDemand;
  // Of the last sample with neither gaps nor prefetching.
  Rates unextended_rates_;
  // The highest rates that lasted two samples; one sample can exceed them on unspent quota. Their
  // quotient is the mean read size that uses up both.
  double max_operation_rate_ = 1;
  double max_loaded_rate_ = 0;
  // By how much the recent reads were shorter than that size, in total.
  std::int64_t deficit_size_ = 0;
  Rates previous_rates_;
  double mean_operation_rate_ = 0;
  Sample sample_;
  // The useful rates of the last two samples outside a trial.
  double latest_rate_ = 0;
  double earlier_rate_ = 0;
  // The useful rate of the mode that the last trial chose.
  double chosen_rate_ = 0;
  // The best recent rate without prefetching. Wasteful prefetching ends when it falls below this,
  // because a short trial behind a backlog of large reads underestimates the other mode.
  double peak_demand_rate_ = 0;
  // In samples. `trial_length_` is 0 outside a trial.
  std::uint32_t trial_length_ = 0;
  std::uint32_t trial_interval_;
  std::uint32_t mode_length_ = 0;
};

}  // namespace stripeflow
