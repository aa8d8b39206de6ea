#pragma once

#include <sys/types.h>

#include <cstddef>

namespace stripeflow::preload {

// libgfortran repeats an interrupted write, which a mount cannot tell from a program that ignores
// the error and writes its next block. So this tells the mount if `caller_address` is in that
// library. `result` and errno are those of a write of `size` bytes. Preserves errno.
void AnnounceRepetition(const void* caller_address, int descriptor, std::size_t size,
                        ssize_t result);

}  // namespace stripeflow::preload
