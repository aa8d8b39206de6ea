#pragma once

#include <map>
#include <unordered_map>

#include "base/event_loop.h"
#include "protocol/data_messages.h"

namespace stripeflow::client {

// Internal: a slow or overfull server ended the flow with Bypass.
inline constexpr int kBypassedError = ETIME;

// The latest load report of each server, for one direction.
class LoadTable {
 public:
  explicit LoadTable(const Clock& clock) : clock_(clock) {}

  void AddReport(ServerId server, const LoadReport& report) {
    Entry& entry = entries_[server];
    entry.report = report;
    entry.time = clock_.Now();
  }
  // This and IsStalled run for every server of a file, so they read the clock only if it matters.
  bool IsSlow(ServerId server) const {
    const auto entry = entries_.find(server);
    return entry != entries_.end() && entry->second.report.IsSlow() && IsCurrent(entry->second);
  }
  // A server whose disk hangs may keep reporting a low load.
  void MarkStalled(ServerId server) {
    entries_[server].stall_end_time = clock_.Now() + kMaxReportAge;
  }
  bool IsStalled(ServerId server) const {
    const auto entry = entries_.find(server);
    return entry != entries_.end() && entry->second.stall_end_time != TimePoint() &&
           clock_.Now() < entry->second.stall_end_time;
  }
  void ClearStall(ServerId server) { entries_[server].stall_end_time = {}; }
  Duration GetQueueDelay(ServerId server) const { return GetReport(server).queue_delay_us * 1us; }
  // The rate of `server` as a fraction of its peers' rate, or 1 unless it is slow.
  double GetRateFraction(ServerId server) const {
    const LoadReport report = GetReport(server);
    return report.IsSlow() ? 1.0 * report.rate_kib_per_s / report.peer_rate_kib_per_s : 1;
  }

  // Records that `server` has answered Bypass because it is fuller than its peers, to a record that
  // was assigned to it at `choice_count`. Only another record tells whether it still is. The mark
  // therefore ends, after a multiple of the records that were assigned before the answer came.
  void MarkOverfull(ServerId server, std::uint64_t choice_count) {
    const std::uint64_t duration = kOverfullDurationFactor * (choice_count_ - choice_count);
    overfull_end_counts_[server] =
        choice_count_ + std::clamp(duration, kMinOverfullDuration, kMaxOverfullDuration);
  }
  bool IsOverfull(ServerId server) const { return overfull_end_counts_.contains(server); }
  bool HasOverfullServer() const { return !overfull_end_counts_.empty(); }
  // Call for each choice of a holder or delegate.
  void CountChoice() {
    ++choice_count_;
    std::erase_if(overfull_end_counts_,
                  [this](const auto& entry) { return choice_count_ >= entry.second; });
  }
  std::uint64_t choice_count() const { return choice_count_; }

 private:
  // A server that gets no work sends no reports, so it would otherwise be avoided forever.
  static constexpr Duration kMaxReportAge = 30s;
  // In choices.
  static constexpr std::uint64_t kOverfullDurationFactor = 8;
  static constexpr std::uint64_t kMinOverfullDuration = 32;
  static constexpr std::uint64_t kMaxOverfullDuration = 1 << 14;

  struct Entry {
    LoadReport report;
    TimePoint time;
    TimePoint stall_end_time;
  };

  bool IsCurrent(const Entry& entry) const { return clock_.Now() - entry.time <= kMaxReportAge; }
  LoadReport GetReport(ServerId server) const {
    const auto entry = entries_.find(server);
    return entry != entries_.end() && IsCurrent(entry->second) ? entry->second.report
                                                               : LoadReport();
  }

  const Clock& clock_;
  std::unordered_map<ServerId, Entry> entries_;
  std::map<ServerId, std::uint64_t> overfull_end_counts_;
  std::uint64_t choice_count_ = 0;
};

}  // namespace stripeflow::client
