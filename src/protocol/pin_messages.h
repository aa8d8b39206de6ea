#pragma once

#include "protocol/data_messages.h"

namespace stripeflow {

struct PinReply {
  Incarnation incarnation = 0;
  // False if a pass has freed the fragment, and from an acting owner. The writer then sends it
  // again.
  bool is_present = false;
  SF_FIELDS(incarnation, is_present)
};

// From a writer whose group was fenced, to the home of a member. Until it restarts, the home frees
// the fragment only after a pass has seen the writer's group, or below the version floor.
struct PinRequest {
  static constexpr MessageType kType = 91;
  using Reply = PinReply;
  FileId file = 0;
  FragmentKey key;
  SF_FIELDS(file, key)
};

}  // namespace stripeflow
