#pragma once

#include "protocol/data_messages.h"

namespace stripeflow {

// The buffered write with `version` has ended, and so have the earlier ones of its connection.
struct ReleaseBufferedVersionRequest {
  static constexpr MessageType kType = 47;
  using Reply = EmptyReply;
  FileId file = 0;
  Version version = 0;
  SF_FIELDS(file, version)
};

}  // namespace stripeflow
