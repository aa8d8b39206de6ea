#include "preload/size_limit.h"

#include <sys/resource.h>
#include <sys/uio.h>

#include <algorithm>
#include <utility>

#include "mount_protocol/shim_protocol.h"
#include "preload/descriptor.h"
#include "preload/next_function.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

void ReportIfLimited(int descriptor) {
  const ErrnoGuard errno_guard;
  rlimit limit{};
  if (::getrlimit(RLIMIT_FSIZE, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return;
  if (IdentifyFile(descriptor, SIZE_MAX)) SendIoctl(descriptor, kReportSizeLimitIoctl);
}

template <typename T>
T CheckError(int descriptor, T result) {
  if (result < 0 && errno == EFBIG) ReportIfLimited(descriptor);
  return result;
}

}  // namespace

ssize_t CheckWriteResult(int descriptor, std::size_t size, ssize_t result) {
  if (result > 0 && std::cmp_less(result, std::min(size, kMaxTransferSize))) {
    ReportIfLimited(descriptor);
  }
  return CheckError(descriptor, result);
}

extern "C" {

ssize_t write(int descriptor, const void* data, size_t size) {
  return CheckWriteResult(descriptor, size, SF_NEXT(write)(descriptor, data, size));
}

// A sum of the sizes would cost a system call, so only the error counts.
ssize_t writev(int descriptor, const iovec* buffers, int count) {
  return CheckError(descriptor, SF_NEXT(writev)(descriptor, buffers, count));
}

int ftruncate(int descriptor, off_t size) noexcept {
  return CheckError(descriptor, SF_NEXT(ftruncate)(descriptor, size));
}

[[gnu::alias("ftruncate")]] int ftruncate64(int, off64_t) noexcept;

}  // extern "C"

}  // namespace stripeflow::preload
