#pragma once

#include "protocol/layout.h"
#include "protocol/meta_types.h"

namespace stripeflow {

// Everything that the data path needs to know about a file.
struct FileHandle {
  FileId id = 0;
  Layout layout;
  bool accepts_lost_size = false;  // See ClientOptions.
  SessionId lock_session = 0;      // See TruncateRequest.
};

}  // namespace stripeflow
