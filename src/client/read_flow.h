#pragma once

#include "client/read_slice.h"

namespace stripeflow::client {

// Fills the share's buffer from its home, with verified data and zeros for holes, apart from the
// ranges of `share.referrals`. Returns kTruncatedError if the home knows a later truncate.
Task<Status> ReadFromHome(ReadSlice& slice, ReadShare& share, bool prefers_referrals);

}  // namespace stripeflow::client
