#pragma once

#include "redundancy/context.h"

namespace stripeflow {

// Extends this home's LossMark over `key`, on its disk and, with parity, in `parity_count` other
// domains.
Task<Status> MarkLostFragment(RedundancyContext& context, FileId file, FragmentKey key);

}  // namespace stripeflow
