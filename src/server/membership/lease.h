#pragma once

#include <algorithm>

#include "base/event_loop.h"
#include "protocol/data_messages.h"

namespace stripeflow {

// This process's right to answer for its server id (I12). Check it after choosing an answer and
// before sending it: a replacement starts only after the expiry, so an answer that was chosen
// before a successful check reflects no later state.
class Lease {
 public:
  explicit Lease(const Clock& clock) : clock_(clock) {}

  // `expiry` must be measured from before the renewal request was sent.
  void ExtendTo(TimePoint expiry) { expiry_ = std::max(expiry_, expiry); }
  // Makes the last `duration` of the lease usable only before `expiry`. See ShortLease.
  void SetGuarantee(Duration duration, TimePoint expiry) {
    guaranteed_duration_ = duration;
    guarantee_expiry_ = expiry;
  }
  // Ends the lease for good.
  void Release() { is_released_ = true; }

  TimePoint expiry() const { return expiry_; }
  // Earlier than `expiry()` while a guarantee is missing.
  TimePoint GetValidityEnd() const {
    if (guarantee_expiry_ >= expiry_) return expiry_;
    return std::max(guarantee_expiry_, expiry_ - guaranteed_duration_);
  }
  bool IsValid() const { return !is_released_ && clock_.Now() < GetValidityEnd(); }
  Status Check() const {
    if (IsValid()) return {};
    return {kRetryError, is_released_ ? "the server is stopping" : "the server has no lease"};
  }

 private:
  const Clock& clock_;
  TimePoint expiry_ = TimePoint::min();
  Duration guaranteed_duration_{};
  TimePoint guarantee_expiry_ = TimePoint::max();
  bool is_released_ = false;
};

}  // namespace stripeflow
