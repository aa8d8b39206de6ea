#pragma once

#include "client/write/write_slice.h"

namespace stripeflow::client {

// Makes a share durable at its home or, if that is slow, at delegates with location records at the
// home. The version always comes from the home. A handoff clears `share.mark_end`.
Task<Status> WriteShare(WriteSlice& slice, PendingShare& share);

// Stores `fragments`, whose home has an acting owner, at delegates and tells that owner. `share` is
// set if they are that whole share. After kFencedError, the caller starts again.
Task<Status> WriteForActingOwner(WriteSlice& slice, std::span<PendingFragment> fragments,
                                 PendingShare* share);

}  // namespace stripeflow::client
