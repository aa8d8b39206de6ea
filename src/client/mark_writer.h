#pragma once

#include "client/call.h"

namespace stripeflow::client {

// Makes `mark` durable at its home and, with parity, at one more responsive server. A slow home is
// replaced by another server.
Task<Status> WriteSizeMark(Call& call, SizeMark mark);

}  // namespace stripeflow::client
