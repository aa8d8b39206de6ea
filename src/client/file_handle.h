#pragma once

#include "protocol/layout.h"

namespace stripeflow {

// Everything that the data path needs to know about a file.
struct FileHandle {
  FileId id = 0;
  Layout layout;
  bool accepts_lost_size = false;  // See ClientOptions.
};

}  // namespace stripeflow
