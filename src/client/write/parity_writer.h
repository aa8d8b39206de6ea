#pragma once

#include "client/write/write_slice.h"

namespace stripeflow::client {

// Makes the parity of `group`, whose members are all acknowledged, durable on a server outside it
// for each row. A holder that is slow or down is replaced. If no good holder is left, the group is
// split, so that its own servers become eligible. Members whose acknowledgement was fenced are sent
// again.
Task<Status> WriteParity(WriteSlice& slice, PendingGroup& group);

// Gives up unless the chosen holders store the parity, and does not contact the members' servers.
Task<Status> TryWriteParity(WriteSlice& slice, PendingGroup& group);
// Stores parity again for `fragments`, which were members of one acknowledged group.
Task<Status> ResendParity(WriteSlice& slice, std::vector<PendingFragment*> fragments);

}  // namespace stripeflow::client
