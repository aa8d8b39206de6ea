#pragma once

#include <span>

#include "client/connections/server_request.h"
#include "client/write/write_slice.h"

// Each function returns once its fragments are durable, and records the acknowledgement in them.
namespace stripeflow::client {

// Takes the share's version with its flow, unless it has one. With `allows_bypass` a slow home
// can make it return kBypassedError.
Task<Status> WriteShareToHome(WriteSlice& slice, PendingShare& share, bool allows_bypass);

// The fragment has its version.
Task<Status> WriteFragmentToHome(WriteSlice& slice, PendingFragment& fragment);

// Gives up when `delegate` is down or, with `allows_bypass`, slow. The home does not know the
// location yet.
Task<Status> WriteFragmentToDelegate(WriteSlice& slice, PendingFragment& fragment,
                                     ServerId delegate, bool allows_bypass);

}  // namespace stripeflow::client
