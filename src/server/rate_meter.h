#pragma once

#include "base/event_loop.h"

namespace stripeflow {

// Estimates a service rate over the last few hundred milliseconds of busy time. Idle time does not
// count, so the rate reflects the resource and not the demand. It keeps its value while idle.
class RateMeter {
 public:
  // With `decays_while_idle` the first work after an idle period replaces the estimate, which is
  // then far too low until that work completes.
  explicit RateMeter(const Clock& clock, bool decays_while_idle = true)
      : clock_(clock), decays_while_idle_(decays_while_idle) {}

  void SetBusy(bool is_busy);
  // Counts completed work, unless the resource is idle.
  void RecordCompletion(double amount);
  // Amount per second, or 0 before the first completion.
  double GetRate() const;
  // Whether the rate rests on enough busy time to be compared with that of another server.
  bool IsSettled() const;

 private:
  void DecaySums();

  const Clock& clock_;
  const bool decays_while_idle_;
  bool is_busy_ = false;
  TimePoint update_time_;
  // Exponentially decayed.
  double busy_seconds_ = 0;
  double amount_ = 0;
  // Not decayed.
  double total_busy_seconds_ = 0;
};

}  // namespace stripeflow
