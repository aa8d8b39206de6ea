#pragma once

#include "base/async.h"
#include "store/io/disk.h"

namespace stripeflow {

// Returns the operations that `disk` completes in a second, by reading single blocks at the offsets
// from `choose_offset`. It reads for 0.35 s, or 1,024 blocks if that ends earlier. The caller keeps
// other requests from the disk meanwhile.
Task<double> MeasureOperationRate(EventLoop& loop, Disk& disk,
                                  Function<std::uint64_t()> choose_offset);

}  // namespace stripeflow
