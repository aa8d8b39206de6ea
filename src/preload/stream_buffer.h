#pragma once

#include <cstdio>

namespace stripeflow::preload {

// Gives a new stream the buffer of `run --buffer-size`, if it only writes a file of a mount and
// does not append. `stream` may be null. Returns it, and preserves errno.
FILE* SetStreamBuffer(FILE* stream, const char* mode);

}  // namespace stripeflow::preload
