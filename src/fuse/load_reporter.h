#pragma once

#include "fuse/shard.h"

namespace stripeflow::mount {

// Sends the load of the mount's callers to a metadata service, until the task is cancelled.
Task<> ReportLoadPeriodically(Shard& shard);

}  // namespace stripeflow::mount
