#pragma once

#include <string>
#include <thread>

#include "check/call.h"

namespace stripeflow::check {

// If `call` has a `toggled_id`, keeps changing the first byte of `buffer` on another thread, until
// the result is destroyed. `buffer` is that of the call.
std::jthread StartByteToggler(const Call& call, std::string& buffer);

}  // namespace stripeflow::check
