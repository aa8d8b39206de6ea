#pragma once

#include <chrono>

#include "base/event_loop.h"

namespace stripeflow::client {

// The moving mean of a latency and its mean deviation, as TCP keeps them. Both are 0 at first.
class LatencyEstimate {
 public:
  void AddSample(Duration latency) {
    if (mean_ == Duration()) mean_ = latency;
    deviation_ += (std::chrono::abs(latency - mean_) - deviation_) / 4;
    mean_ += (latency - mean_) / 4;
  }
  Duration mean() const { return mean_; }
  Duration deviation() const { return deviation_; }

 private:
  Duration mean_{};
  Duration deviation_{};
};

}  // namespace stripeflow::client
