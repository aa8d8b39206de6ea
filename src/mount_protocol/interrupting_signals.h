#pragma once

#include <array>
#include <chrono>
#include <csignal>

namespace stripeflow {

// Programs do not expect EINTR from a regular file. So, through the mount and the preload library
// alike, a signal that has a handler interrupts a call only if it is one of these, and only once
// the call has waited for kInterruptDelay.
inline constexpr std::array kInterruptingSignals = {SIGHUP, SIGINT, SIGQUIT, SIGTERM};
inline constexpr std::chrono::seconds kInterruptDelay{1};

}  // namespace stripeflow
