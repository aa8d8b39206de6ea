#pragma once

#include "check/fault_context.h"

namespace stripeflow::check {

// Two of the three etcd members commit changes. Both are killed, and one comes back with an earlier
// copy of its directory, together with the third member. The other follows after some seconds.
Status RollBackEtcdMember(FaultContext& context);

}  // namespace stripeflow::check
