#pragma once

#include "meta/key_value/operation.h"

// A *placement change* is a change of the cluster view that only affects which servers later files
// get: one of the weights, the pools or their links. It outdates no FileReservation.
//
// It stores the revision of the latest other change as the value of kMembershipKey. Every other
// change writes an empty value, also when it is merged into the same transaction.
namespace stripeflow::meta {

Task<Status> WritePlacementChange(Operation& operation);

// Whether all changes of the view after `view_revision` are placement changes.
Task<Result<bool>> CheckOnlyPlacementChanged(Operation& operation, Revision view_revision);

}  // namespace stripeflow::meta
