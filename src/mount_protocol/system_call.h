#pragma once

#include <array>
#include <csignal>

#include "base/event_loop.h"
#include "base/result.h"

// The behavior of system calls that is the same through the mount and the preload library.
namespace stripeflow {

// Programs do not expect EINTR from a regular file. So a signal that has a handler interrupts a
// call only if it is one of these, and only once the call has waited for kInterruptDelay.
inline constexpr std::array kInterruptingSignals = {SIGHUP, SIGINT, SIGQUIT, SIGTERM};
inline constexpr Duration kInterruptDelay = 1s;
// How often a waiting call is checked for signals and lost locks.
inline constexpr Duration kInterruptPollInterval = 50ms;

// Returns the errno that a program sees: the code of `error` if it describes the file or the
// arguments, otherwise EIO.
int ToErrno(const Status& error);

}  // namespace stripeflow
