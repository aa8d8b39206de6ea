#pragma once

#include <sys/resource.h>
#include <sys/types.h>
#include <sys/uio.h>

#include <cstddef>
#include <cstdio>

// The kernel applies RLIMIT_FSIZE without a request, so the library tells the mount of such calls.
namespace stripeflow::preload {

rlim_t GetSizeLimit();
// Whether the process has a limit, and `descriptor` is of a mount.
bool IsLimited(int descriptor);
// Preserves errno.
void ReportIfLimited(int descriptor);

// `result` and errno are those of a write of `size` bytes. Returns `result`, and preserves errno.
ssize_t CheckWriteResult(int descriptor, std::size_t size, ssize_t result);
// The same for a write from `buffers`.
ssize_t CheckVectorWriteResult(int descriptor, const iovec* buffers, int count, ssize_t result);

// The C library's own writes bypass this library. So if the limit applies to `stream`, this flushes
// it and reports its error flag. Returns like fflush.
int CheckStream(FILE* stream);

}  // namespace stripeflow::preload
