#include "server/health/load_meter.h"

#include <algorithm>
#include <utility>

namespace stripeflow {
namespace {

constexpr Duration kSampleInterval = 50ms;
// New work discards samples of this age, so that a server that is rarely busy has a current rate.
constexpr Duration kMaxSampleAge = 2s;
constexpr Duration kMaxDelay = 60min;

}  // namespace

void LoadMeter::CompleteBacklog(std::uint64_t size) {
  if (size == 0) return;
  CancelBacklog(size);
  const TimePoint now = update_time_;
  if (samples_.empty() || now - samples_.back().start_time >= kSampleInterval) {
    samples_.push_back({now});
  }
  samples_.back().busy_time += wait_time_;
  samples_.back().served_size += size;
  busy_time_ += std::exchange(wait_time_, {});
  served_size_ += size;
  while (busy_time_ - samples_.front().busy_time >= kWindow ||
         now - samples_.front().start_time > kMaxSampleAge) {
    busy_time_ -= samples_.front().busy_time;
    served_size_ -= samples_.front().served_size;
    samples_.pop_front();
  }
  burst_size_ = std::max(samples_.back().served_size, served_size_ / 3);
}

void LoadMeter::ResetRate() {
  update_time_ = clock_.Now();
  samples_.clear();
  wait_time_ = busy_time_ = {};
  served_size_ = 0;
}

Load LoadMeter::GetLoad(std::uint64_t added_size) const {
  const double rate = GetRate();
  if (rate == 0) return {};
  const double seconds = std::min((backlog_size_ + added_size) / rate, ToSeconds(kMaxDelay));
  return {std::chrono::duration_cast<Duration>(seconds * 1s), rate};
}

void LoadMeter::SetBacklog(std::uint64_t size) {
  const TimePoint now = clock_.Now();
  if (backlog_size_ > 0) wait_time_ += now - update_time_;
  update_time_ = now;
  backlog_size_ = size;
}

Duration LoadMeter::GetWaitTime() const {
  return wait_time_ + (backlog_size_ > 0 ? clock_.Now() - update_time_ : Duration::zero());
}

// The current wait bounds the rate, so that a disk that has stopped completing work shows at once.
double LoadMeter::GetRate() const {
  const Duration wait_time = GetWaitTime();
  const double max_rate = burst_size_ / ToSeconds(std::max<Duration>(wait_time, 1us));
  if (busy_time_ == Duration::zero()) return wait_time >= kWindow ? max_rate : 0;
  return std::min(served_size_ / ToSeconds(busy_time_), max_rate);
}

}  // namespace stripeflow
