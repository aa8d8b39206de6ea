#pragma once

#include "redundancy/context.h"

namespace stripeflow {

// Stores this disk's size marks and damage marks of `file` on one server of another failure domain.
Task<Status> CopyMarksToOtherDomain(RedundancyContext& context, FileId file, const Layout& layout);

}  // namespace stripeflow
