#pragma once

#include <vector>

#include "client/call.h"

namespace stripeflow::client {

// Takes the size, then reads the part of `extents` below it in slices, several at a time. It starts
// again if the data shows a later truncate than the size. Returns the byte count.
Task<Result<std::uint64_t>> RunRead(Call& call, std::vector<ReadExtent> extents,
                                    BufferAccess access);

}  // namespace stripeflow::client
