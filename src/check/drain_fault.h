#pragma once

#include "check/fault_context.h"

namespace stripeflow::check {

// Migrates the workload's files off a server, as `server drain --migrate --keep` does, and then
// cancels the drain.
Status DrainServer(FaultContext& context);

}  // namespace stripeflow::check
