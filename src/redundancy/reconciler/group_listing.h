#pragma once

#include <span>

#include "protocol/peer_messages.h"
#include "store/store.h"

namespace stripeflow {

// Lists the groups of `store` that have a member in one of the ascending `ranges`, as far as they
// fit one message.
Task<Result<GroupPage>> ListGroupsInRanges(Store& store, FileId file,
                                           std::span<const FragmentKeyRange> ranges);

}  // namespace stripeflow
