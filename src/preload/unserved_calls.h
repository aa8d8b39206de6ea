#pragma once

// No mount sees a call on a dead mount, or on the directory that an unmount has uncovered. So the
// library tells `run` of such calls. This is async-signal-safe, and preserves errno.
namespace stripeflow::preload {

// Call it after a call on `path`, which is relative to the descriptor `directory` or AT_FDCWD.
// `error` is the call's errno value, or 0 after a success.
void ReportIfUnserved(int directory, const char* path, int error);

// Call it after a truncate of `path` has failed with EFBIG. Closing a descriptor for the ioctl of
// size_limit.h would release the process's locks.
void ReportRefusedTruncate(const char* path);

}  // namespace stripeflow::preload
