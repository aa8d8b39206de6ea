#pragma once

#include "protocol/meta_membership_messages.h"

namespace stripeflow {

// Calls wait for witnesses that are not live. The message names them.
inline constexpr int kWitnessesDownError = ENONET;

// Returns once the servers that witness etcd's changes are those that the current view calls for.
// The services also do this by themselves, shortly after each change of the view. It fails with
// kWitnessesDownError, or in release 0.5.0 it may wait instead.
struct UpdateWitnessesRequest {
  static constexpr MessageType kType = 189;
  using Reply = EmptyReply;
  SF_FIELDS()
};

}  // namespace stripeflow
