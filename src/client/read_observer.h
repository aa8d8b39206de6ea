#pragma once

#include "base/bytes.h"

namespace stripeflow {

// Learns which parts of a read's buffers are filled before the read returns. Some parts may never
// be reported. It is called on the engine's loop.
class ReadObserver {
 public:
  virtual ~ReadObserver() = default;

  // `bytes` are verified, and final unless Invalidate follows.
  virtual void RecordFilled(ByteView bytes) = 0;
  // The read is about to change bytes that it has reported, and may report them again.
  virtual void Invalidate() = 0;
};

}  // namespace stripeflow
