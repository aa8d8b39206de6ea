#pragma once

#include "protocol/meta_membership_messages.h"

namespace stripeflow {

// Returns once the servers that witness etcd's changes are those that the current view calls for.
// The services also do this by themselves, shortly after each change of the view.
struct UpdateWitnessesRequest {
  static constexpr MessageType kType = 189;
  using Reply = EmptyReply;
  SF_FIELDS()
};

}  // namespace stripeflow
