#pragma once

#include "client/read/read_slice.h"

namespace stripeflow::client {

enum class ReadMode : std::uint8_t {
  kDirect,
  kDirectUnlessSlow,  // A slow home can end the read with kBypassedError.
  kReferrals,         // The home refers to all data that has parity.
};

// Fills the share's buffer from its home, with verified data and zeros for holes, apart from the
// ranges of `share.referrals`. Returns kTruncatedError after a truncate within the call's range.
Task<Status> ReadFromHome(ReadSlice& slice, ReadShare& share, ReadMode mode);

}  // namespace stripeflow::client
