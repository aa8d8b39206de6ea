#pragma once

#include <sys/types.h>

#include <cstddef>

// The kernel applies RLIMIT_FSIZE without a request, so the library tells the mount of such calls.
namespace stripeflow::preload {

// `result` and errno are those of a write of `size` bytes. Returns `result`, and preserves errno.
ssize_t CheckWriteResult(int descriptor, std::size_t size, ssize_t result);

}  // namespace stripeflow::preload
