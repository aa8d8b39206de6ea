#pragma once

#include <array>
#include <mutex>

#include "meta_client/cluster_clock.h"
#include "protocol/meta_namespace_messages.h"

namespace stripeflow::client {

// Clocks that differ by less count as equal, since two clients' can differ by half of it.
inline constexpr Duration kFileTimeTolerance = 200ms;

// Issues the times of one file's writes, truncates and utimensat calls. The latest time of a file
// wins, so each exceeds all that this clock has issued or observed. If the file is ahead of the
// cluster's clock, its times advance with the monotonic clock until that has caught up.
// Thread-safe.
class FileClock {
 public:
  void ObserveTime(std::int64_t time_ns);
  void ObserveRecord(const FileInfo& file);
  std::int64_t IssueTime(const ClusterClock& cluster_clock, TimePoint now);
  // Whether `time_ns` is in the future, unlike that of a concurrent writer with an equal clock.
  bool IsBehind(std::int64_t time_ns, const ClusterClock& cluster_clock, TimePoint now);
  // The cluster's time, or the latest that this clock has issued or observed if that is later.
  std::int64_t GetLatestTime(const ClusterClock& cluster_clock);

  // The clock has observed all times that `source` got before `time`.
  enum Source : std::uint8_t { kServers, kServersAndRecord, kSourceCount };
  void RecordLoad(Source source, TimePoint time);
  bool IsLoadedAfter(Source source, TimePoint time);

 private:
  std::mutex mutex_;
  std::int64_t latest_time_ns_ = 0;
  // The file's time minus the monotonic clock, or 0 while the file is not far ahead.
  std::int64_t offset_ns_ = 0;
  std::array<TimePoint, kSourceCount> load_times_ = {TimePoint::min(), TimePoint::min()};
};

}  // namespace stripeflow::client
