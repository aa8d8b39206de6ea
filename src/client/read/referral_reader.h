#pragma once

#include "client/read/read_slice.h"

namespace stripeflow::client {

// Fills the ranges of `share.referrals`. Each fragment comes from the first source that works: its
// delegate; its parity group, if that is faster than its home; its home. Group members that the
// slice has read anyway are taken from its buffers.
//
// Returns ENOENT if the share must be read again directly: a fragment was
// replaced after the referral, or its home is the best source after all.
Task<Status> ResolveReferrals(ReadSlice& slice, ReadShare& share);

}  // namespace stripeflow::client
