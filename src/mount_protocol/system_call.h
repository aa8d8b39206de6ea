#pragma once

#include "base/event_loop.h"
#include "base/result.h"
#include "mount_protocol/interrupting_signals.h"

namespace stripeflow {

// How often a waiting call is checked for signals and lost locks.
inline constexpr Duration kInterruptPollInterval = 50ms;

// Returns the errno that a program sees: the code of `error` if it describes the file or the
// arguments, otherwise EIO.
int ToErrno(const Status& error);

}  // namespace stripeflow
