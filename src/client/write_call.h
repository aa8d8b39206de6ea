#pragma once

#include <vector>

#include "client/call.h"

namespace stripeflow::client {

// Writes `extents` in slices, several at a time. Each slice sends its data and then its parity. The
// size mark follows the data of all slices, concurrently with the last parity.
Task<Status> RunWrite(Call& call, std::vector<WriteExtent> extents, BufferAccess access);

}  // namespace stripeflow::client
