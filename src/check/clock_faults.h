#pragma once

#include "check/fault_context.h"

// Steps of the wall clock, forward or backward. A step stays until the next one.
namespace stripeflow::check {

// Gives every service, server, mount and client its own offset.
Status SkewClocks(FaultContext& context);
// Gives them all one offset.
Status StepClocks(FaultContext& context);

}  // namespace stripeflow::check
