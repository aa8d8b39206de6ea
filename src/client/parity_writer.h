#pragma once

#include "client/write_slice.h"

namespace stripeflow::client {

// Makes the parity of `group`, whose members are all acknowledged, durable on a server outside it.
// A holder that is slow or down is replaced. If no good holder is left, the group is split, so that
// its own servers become eligible. Members whose acknowledgement was fenced are sent again.
Task<Status> WriteParity(WriteSlice& slice, PendingGroup& group);

// Gives up unless `group.holder` stores the parity, and does not contact the members' servers.
Task<Status> TryWriteParity(WriteSlice& slice, PendingGroup& group);

// Whether the groups of `slice` may ask their holders for credits before the data is durable.
bool ShouldRequestEarlyCredits(const WriteSlice& slice);
// Call it as the data of `slice` starts. Makes one attempt at the planned holder, whose handshake
// overlaps the data's. The parity itself follows the data's acknowledgements, as it always does.
// Returns whether it is stored.
Task<bool> TryWriteParityWithEarlyCredit(WriteSlice& slice, PendingGroup& group);

}  // namespace stripeflow::client
