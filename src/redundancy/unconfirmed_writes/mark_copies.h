#pragma once

#include "redundancy/context.h"

namespace stripeflow {

// Returns random servers of `layout` with live disks, in `parity_count` other failure domains or in
// as many as there are. kRetryError if there is none.
Result<std::vector<ServerId>> ChooseMarkHolders(RedundancyContext& context, const Layout& layout);

// Stores `state` of `file` on such servers.
Task<Status> SendToOtherDomains(RedundancyContext& context, FileId file, const Layout& layout,
                                FileState state);

// The same for this disk's size marks and damage marks.
Task<Status> CopyMarksToOtherDomains(RedundancyContext& context, FileId file, const Layout& layout);

}  // namespace stripeflow
