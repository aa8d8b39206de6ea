#pragma once

#include "redundancy/context.h"

namespace stripeflow {

// Returns a random server of `layout` with a live disk in another failure domain, or kRetryError.
Result<ServerId> ChooseMarkHolder(RedundancyContext& context, const Layout& layout);

// Stores this disk's size marks and damage marks of `file` on one server of another failure domain.
Task<Status> CopyMarksToOtherDomain(RedundancyContext& context, FileId file, const Layout& layout);

}  // namespace stripeflow
