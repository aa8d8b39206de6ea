#pragma once

#include "meta/key_value/operation.h"

namespace stripeflow::meta {

// Returns kPreconditionError unless a new file may get the id and the layout of `reservation`.
// `current` is what that id would get in `view`, whose revision `operation` must watch.
Task<Status> CheckReservation(Operation& operation, const ClusterView& view,
                              const FileReservation& reservation, FileReservation current);

// A rise of the floor of the file ids outdates all reservations, and their opens then commit one
// at a time. It only frees tombstones, so it can wait until a burst of creates has ended.
class ReservationActivity {
 public:
  // A burst ends after this time without a reservation or its commit.
  static constexpr Duration kIdleTime = 2s;
  static constexpr Duration kMaxFloorDelay = 60s;

  void RecordUse(TimePoint now);
  // How old the floor may be for a request that does not need a current one. It is `idle_age`
  // outside a burst.
  Duration GetMaxFloorAge(TimePoint now, Duration idle_age) const;

 private:
  TimePoint burst_start_time_;
  TimePoint burst_end_time_ = TimePoint::min();
};

}  // namespace stripeflow::meta
