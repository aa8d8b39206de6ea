// The pread and pwrite families. Calls that use the file offset stay with the kernel, because only
// it can lock that offset. On a 64-bit system the names with "64" are aliases.

#include <sys/uio.h>
#include <unistd.h>

#include <climits>

#include "preload/blocking_transfer.h"
#include "preload/next_function.h"

namespace {

using stripeflow::preload::ExecuteDataCall;

static_assert(sizeof(off_t) == sizeof(off64_t));

// An invalid `count` yields no buffers, which leaves the call and its error to the kernel.
std::span<const iovec> MakeSpan(const iovec* buffers, int count) {
  if (buffers == nullptr || count < 0 || count > IOV_MAX) return {};
  return {buffers, static_cast<std::size_t>(count)};
}

// Calls of preadv2 and pwritev2 with other flags are left to the kernel.
bool AreFlagsRedundant(int flags) { return (flags & ~RWF_HIPRI) == 0; }

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier): these are the C library's names.
extern "C" {

[[noreturn]] void __chk_fail();

ssize_t pread(int descriptor, void* data, size_t size, off_t offset) {
  const iovec buffer{data, size};
  return ExecuteDataCall({descriptor, false, {&buffer, 1}, offset, size},
                         [&] { return SF_NEXT(pread)(descriptor, data, size, offset); });
}

ssize_t __pread_chk(int descriptor, void* data, size_t size, off_t offset, size_t capacity) {
  if (size > capacity) __chk_fail();
  return pread(descriptor, data, size, offset);
}

ssize_t preadv(int descriptor, const iovec* buffers, int count, off_t offset) {
  return ExecuteDataCall({descriptor, false, MakeSpan(buffers, count), offset},
                         [&] { return SF_NEXT(preadv)(descriptor, buffers, count, offset); });
}

ssize_t preadv2(int descriptor, const iovec* buffers, int count, off_t offset, int flags) {
  const auto system_call = [&] {
    return SF_NEXT(preadv2)(descriptor, buffers, count, offset, flags);
  };
  if (!AreFlagsRedundant(flags)) return system_call();
  return ExecuteDataCall({descriptor, false, MakeSpan(buffers, count), offset}, system_call);
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  const iovec buffer{const_cast<void*>(data), size};
  return ExecuteDataCall({descriptor, true, {&buffer, 1}, offset, size},
                         [&] { return SF_NEXT(pwrite)(descriptor, data, size, offset); });
}

ssize_t pwritev(int descriptor, const iovec* buffers, int count, off_t offset) {
  return ExecuteDataCall({descriptor, true, MakeSpan(buffers, count), offset},
                         [&] { return SF_NEXT(pwritev)(descriptor, buffers, count, offset); });
}

ssize_t pwritev2(int descriptor, const iovec* buffers, int count, off_t offset, int flags) {
  const auto system_call = [&] {
    return SF_NEXT(pwritev2)(descriptor, buffers, count, offset, flags);
  };
  if (!AreFlagsRedundant(flags))
    return stripeflow::preload::CheckVectorWriteResult(descriptor, buffers, count, system_call());
  return ExecuteDataCall({descriptor, true, MakeSpan(buffers, count), offset}, system_call);
}

[[gnu::alias("pread")]] ssize_t pread64(int, void*, size_t, off64_t);
[[gnu::alias("__pread_chk")]] ssize_t __pread64_chk(int, void*, size_t, off64_t, size_t);
[[gnu::alias("preadv")]] ssize_t preadv64(int, const iovec*, int, off64_t);
[[gnu::alias("preadv2")]] ssize_t preadv64v2(int, const iovec*, int, off64_t, int);
[[gnu::alias("pwrite")]] ssize_t pwrite64(int, const void*, size_t, off64_t);
[[gnu::alias("pwritev")]] ssize_t pwritev64(int, const iovec*, int, off64_t);
[[gnu::alias("pwritev2")]] ssize_t pwritev64v2(int, const iovec*, int, off64_t, int);

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier)
