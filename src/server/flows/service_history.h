#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/event_loop.h"

namespace stripeflow {

// Favours the clients that were served less than the others, so that they do not finish alone while
// the disks idle. Their flows count as older by up to half of the usual wait, which at most doubles
// their share. A new job therefore cannot stall a running one. See journal/order-of-waiters.md.
class ServiceHistory {
 public:
  // Call for each flow at its first grant.
  void RecordWait(Duration wait) { mean_wait_ += (wait - mean_wait_) / kWaitSampleCount; }

  // Returns the factor by which each client's served size has decayed since the previous call.
  double AdvanceTo(TimePoint now) {
    return std::exp(-ToSeconds(now - std::exchange(update_time_, now)) / ToSeconds(kDecayTime));
  }
  // The mean over the clients that have flows.
  void SetMeanServedSize(double size) { mean_served_size_ = size; }

  // By how much a flow counts as older, if its client has `served_size`.
  Duration GetAgeBonus(double served_size) const {
    if (served_size >= mean_served_size_) return {};
    const double deficit = 1 - served_size / mean_served_size_;
    const double weight =
        std::clamp((deficit - kMinDeficit) / (kFullDeficit - kMinDeficit), 0.0, 1.0);
    return std::chrono::duration_cast<Duration>(weight * std::min(mean_wait_ / 2, kMaxBonus));
  }

 private:
  static constexpr Duration kDecayTime = 30s;
  // As fractions of the mean. A smaller deficit differs between servers, and would split calls.
  static constexpr double kMinDeficit = 0.02;
  static constexpr double kFullDeficit = 0.1;
  static constexpr Duration kMaxBonus = 5s;
  static constexpr int kWaitSampleCount = 64;

  TimePoint update_time_;
  double mean_served_size_ = 0;
  Duration mean_wait_{};
};

}  // namespace stripeflow
