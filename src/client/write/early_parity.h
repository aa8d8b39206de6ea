#pragma once

#include "client/write/write_slice.h"

// A write can ask a holder for its credit one round trip before the data's acknowledgements are
// due. It still sends parity only after them, and returns a credit that arrives earlier at once
// (I3). See journal/parity-handshake.md.
namespace stripeflow::client {

// Returns when `slice`, whose data starts now, should send those requests. Nullopt if the round
// trip is too short to matter, or the latency of the data too uneven to predict.
std::optional<TimePoint> PlanEarlyParityRequests(const WriteSlice& slice);

// Makes one attempt at the planned holder of `group`, unless the data is durable before
// `request_time`. Returns whether the parity is stored.
Task<bool> TryWriteParityEarly(WriteSlice& slice, PendingGroup& group, TimePoint request_time);

}  // namespace stripeflow::client
