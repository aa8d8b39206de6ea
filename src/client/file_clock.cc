#include "client/file_clock.h"

namespace stripeflow::client {
namespace {

// rsync and tar compare whole seconds.
constexpr std::int64_t kVisibleStepNs = 1'000'000'000;

}  // namespace

void FileClock::ObserveTime(std::int64_t time_ns) {
  const std::scoped_lock lock(mutex_);
  latest_time_ns_ = std::max(latest_time_ns_, time_ns);
}

void FileClock::ObserveRecord(const FileInfo& file) {
  ObserveTime(std::max(file.change_time_ns, file.superseded_write_time_ns));
}

std::int64_t FileClock::IssueTime(const ClusterClock& cluster_clock, TimePoint now) {
  const std::int64_t monotonic_ns = now.time_since_epoch().count();
  std::int64_t time_ns = cluster_clock.GetUnixTimeNs();
  const std::scoped_lock lock(mutex_);
  if (offset_ns_ != 0 && time_ns > monotonic_ns + offset_ns_) offset_ns_ = 0;
  // Only the first step is a second, or concurrent writers would drive each other further ahead.
  if (offset_ns_ == 0 && latest_time_ns_ - time_ns > kVisibleStepNs)
    offset_ns_ = latest_time_ns_ + kVisibleStepNs - monotonic_ns;
  if (offset_ns_ != 0) {
    offset_ns_ = std::max(offset_ns_, latest_time_ns_ - monotonic_ns);
    time_ns = monotonic_ns + offset_ns_;
  }
  return latest_time_ns_ = std::max(time_ns, latest_time_ns_ + 1);
}

bool FileClock::IsBehind(std::int64_t time_ns, const ClusterClock& cluster_clock, TimePoint now) {
  const std::int64_t cluster_time_ns = cluster_clock.GetUnixTimeNs();
  const std::scoped_lock lock(mutex_);
  return time_ns > std::max(cluster_time_ns, now.time_since_epoch().count() + offset_ns_);
}

std::int64_t FileClock::GetLatestTime(const ClusterClock& cluster_clock) {
  const std::int64_t cluster_time_ns = cluster_clock.GetUnixTimeNs();
  const std::scoped_lock lock(mutex_);
  return std::max(cluster_time_ns, latest_time_ns_);
}

void FileClock::RecordLoad(Source source, TimePoint time) {
  const std::scoped_lock lock(mutex_);
  load_times_[source] = std::max(load_times_[source], time);
}

bool FileClock::IsLoadedAfter(Source source, TimePoint time) {
  const std::scoped_lock lock(mutex_);
  return load_times_[source] > time;
}

}  // namespace stripeflow::client
