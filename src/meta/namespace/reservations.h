#pragma once

#include "meta/key_value/operation.h"

namespace stripeflow::meta {

// Returns kPreconditionError unless a new file may get the id and the layout of `reservation`.
// `current` is what that id would get in `view`, whose revision `operation` must watch.
Task<Status> CheckReservation(Operation& operation, const ClusterView& view,
                              const FileReservation& reservation, FileReservation current);

}  // namespace stripeflow::meta
