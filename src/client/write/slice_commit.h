#pragma once

#include "client/write/write_slice.h"

namespace stripeflow::client {

// Writes the commit record of `slice`, whose data and parity are acknowledged, with `marks`. It
// sends those records again whose positions the commit record cannot cover.
Task<Status> CommitSlice(WriteSlice& slice, std::vector<SizeMark> marks);

}  // namespace stripeflow::client
