#pragma once

#include "net/frame.h"
#include "protocol/layout.h"

namespace stripeflow {

struct FileIdFloorReply {
  // No regular file with a lower id will be created.
  FileId floor = 0;
  SF_FIELDS(floor)
};

struct FileIdFloorRequest {
  static constexpr MessageType kType = 201;
  using Reply = FileIdFloorReply;
  // The floor must exceed the id of every file that was created before the call. Otherwise it may
  // be up to a lease duration old, so that servers share the cost of raising it.
  bool must_be_current = false;
  SF_FIELDS(must_be_current)
};

}  // namespace stripeflow
