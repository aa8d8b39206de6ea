#pragma once

#include <cstdint>
#include <deque>

#include "base/event_loop.h"

namespace stripeflow {

// The load of one server in one direction.
struct Load {
  // The time that the server needs for its backlog.
  Duration delay{};
  // The service rate, or 0 if it is unknown.
  double bytes_per_second = 0;
};

// Measures a backlog of bytes and the rate at which it is served. Idle time does not count, so the
// rate reflects the disk, link and CPU and not the demand. It keeps its value while idle.
class LoadMeter {
 public:
  // The rate is the mean over at least this much of the latest busy time.
  static constexpr Duration kWindow = 400ms;

  // Until bytes complete, the meter assumes that `chunk_size` of them are about to.
  LoadMeter(const Clock& clock, std::size_t chunk_size) : clock_(clock), burst_size_(chunk_size) {}

  void AddBacklog(std::uint64_t size) { SetBacklog(backlog_size_ + size); }
  // Removes bytes that were not served.
  void CancelBacklog(std::uint64_t size) { SetBacklog(backlog_size_ - size); }
  // Removes bytes that were served.
  void CompleteBacklog(std::uint64_t size);
  // The buffered bytes of a flow stay in the backlog after its end, when no client waits for them.
  void BeginFlow() { ++flow_count_; }
  void EndFlow() {
    --flow_count_;
    flow_end_time_ = clock_.Now();
  }
  // Makes the rate unknown, and keeps the backlog.
  void ResetRate();

  // Bytes per second, or 0 if that is unknown.
  double GetRate() const;
  // The load if the backlog had `added_size` more bytes.
  Load GetLoad(std::uint64_t added_size = 0) const;
  std::uint64_t backlog_size() const { return backlog_size_; }
  bool WasBusySince(TimePoint time) const { return backlog_size_ > 0 || update_time_ >= time; }
  bool HadFlowSince(TimePoint time) const { return flow_count_ > 0 || flow_end_time_ >= time; }
  // Whether the rate covers a whole window.
  bool IsSettled() const { return busy_time_ + GetWaitTime() >= kWindow; }

 private:
  // Completions that are close in time, and the busy time that led up to them.
  struct Sample {
    TimePoint start_time;
    Duration busy_time{};
    std::uint64_t served_size = 0;
  };

  void SetBacklog(std::uint64_t size);
  // The busy time since the last completion.
  Duration GetWaitTime() const;

  const Clock& clock_;
  std::uint64_t backlog_size_ = 0;
  std::size_t flow_count_ = 0;
  TimePoint flow_end_time_ = TimePoint::min();
  TimePoint update_time_;
  Duration wait_time_{};  // Up to `update_time_`.
  std::deque<Sample> samples_;
  // Sums over `samples_`.
  Duration busy_time_{};
  std::uint64_t served_size_ = 0;
  // What the next completion may deliver at once, as when one flush covers many chunks.
  std::uint64_t burst_size_;
};

}  // namespace stripeflow
