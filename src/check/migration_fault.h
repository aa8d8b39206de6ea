#pragma once

#include "check/fault_context.h"

namespace stripeflow::check {

// Replaces the workload's files by copies, as `server drain --migrate --keep` does without parity,
// and then cancels the drain.
Status MigrateFiles(FaultContext& context);

}  // namespace stripeflow::check
