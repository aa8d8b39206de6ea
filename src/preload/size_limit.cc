#include "preload/size_limit.h"

#include <fcntl.h>
#include <stdio_ext.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

#include <algorithm>
#include <cstdarg>
#include <cstdlib>
#include <span>
#include <utility>

#include "mount_protocol/shim_protocol.h"
#include "preload/asynchronous_size_limit.h"
#include "preload/descriptor.h"
#include "preload/end_of_file.h"
#include "preload/next_function.h"
#include "preload/repeated_write.h"
#include "preload/system_calls.h"

// glibc exports its list of open streams, but no header declares it.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {
int __vdprintf_chk(int descriptor, int flag, const char* format, std::va_list arguments);
extern FILE* _IO_list_all;
void _IO_list_lock();
void _IO_list_unlock();
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace stripeflow::preload {
namespace {

void CheckErrorFlag(FILE* stream) {
  if (::ferror_unlocked(stream) != 0 && ::__fwritable(stream) != 0 && stream->_fileno >= 0)
    ReportIfLimited(stream->_fileno);
}

template <typename Check>
void CheckOpenStreams(Check check) {
  if (GetSizeLimit() == RLIM_INFINITY) return;
  _IO_list_lock();
  for (FILE* stream = _IO_list_all; stream != nullptr; stream = stream->_chain) {
    // A thread that waits for input holds the lock of its stream.
    if (::ftrylockfile(stream) != 0) continue;
    check(stream);
    ::funlockfile(stream);
  }
  _IO_list_unlock();
}

// `exit` flushes the open streams after it has run the destructors.
[[gnu::destructor]] void CheckAtExit() {
  CheckOpenStreams(CheckStream);
  CheckQueuedAppends();
}

template <typename T>
T CheckError(int descriptor, T result) {
  if (result < 0 && errno == EFBIG) ReportIfLimited(descriptor);
  return result;
}

}  // namespace

rlim_t GetSizeLimit() {
  rlimit limit{};
  return ::getrlimit(RLIMIT_FSIZE, &limit) == 0 ? limit.rlim_cur : RLIM_INFINITY;
}

bool IsLimited(int descriptor) {
  return GetSizeLimit() != RLIM_INFINITY && IdentifyFile(descriptor, SIZE_MAX);
}

void ReportIfLimited(int descriptor) {
  const ErrnoGuard errno_guard;
  if (IsLimited(descriptor)) SendIoctl(descriptor, kReportSizeLimitIoctl);
}

ssize_t CheckWriteResult(int descriptor, std::size_t size, ssize_t result) {
  if (result > 0 && std::cmp_less(result, std::min(size, kMaxTransferSize))) {
    ReportIfLimited(descriptor);
  }
  return CheckError(descriptor, result);
}

ssize_t CheckVectorWriteResult(int descriptor, const iovec* buffers, int count, ssize_t result) {
  // Only a success shows that `buffers` is readable.
  std::size_t size = 0;
  for (const iovec& buffer : std::span(buffers, result > 0 ? count : 0)) size += buffer.iov_len;
  return CheckWriteResult(descriptor, size, result);
}

int CheckStream(FILE* stream) {
  if (::__fwritable(stream) == 0 || stream->_fileno < 0 || !IsLimited(stream->_fileno)) return 0;
  const int result = ::__fpending(stream) != 0 ? std::fflush(stream) : 0;
  CheckErrorFlag(stream);
  return result;
}

extern "C" {

ssize_t write(int descriptor, const void* data, size_t size) {
  const ssize_t result = SF_NEXT(write)(descriptor, data, size);
  AnnounceRepetition(__builtin_return_address(0), descriptor, size, result);
  return CheckWriteResult(descriptor, size, result);
}

ssize_t writev(int descriptor, const iovec* buffers, int count) {
  return CheckVectorWriteResult(descriptor, buffers, count,
                                SF_NEXT(writev)(descriptor, buffers, count));
}

int vdprintf(int descriptor, const char* format, std::va_list arguments) {
  return CheckError(descriptor, SF_NEXT(vdprintf)(descriptor, format, arguments));
}

int dprintf(int descriptor, const char* format, ...) {
  std::va_list arguments;
  va_start(arguments, format);
  const int result = vdprintf(descriptor, format, arguments);
  va_end(arguments);
  return result;
}

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the fortified forms.
int __vdprintf_chk(int descriptor, int flag, const char* format, std::va_list arguments) {
  return CheckError(descriptor, SF_NEXT(__vdprintf_chk)(descriptor, flag, format, arguments));
}

int __dprintf_chk(int descriptor, int flag, const char* format, ...) {
  std::va_list arguments;
  va_start(arguments, format);
  const int result = __vdprintf_chk(descriptor, flag, format, arguments);
  va_end(arguments);
  return result;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

ssize_t sendfile(int target, int source, off_t* offset, size_t size) noexcept {
  return CheckError(target, CopyOrConfirmEnd(source, size, [&] {
                      return SF_NEXT(sendfile)(target, source, offset, size);
                    }));
}

ssize_t copy_file_range(int source, off64_t* source_offset, int target, off64_t* target_offset,
                        size_t size, unsigned flags) {
  return CheckError(target, CopyOrConfirmEnd(source, size, [&] {
                      return SF_NEXT(copy_file_range)(source, source_offset, target, target_offset,
                                                      size, flags);
                    }));
}

ssize_t splice(int source, off64_t* source_offset, int target, off64_t* target_offset, size_t size,
               unsigned flags) {
  return CheckError(target, CopyOrConfirmEnd(source, size, [&] {
                      return SF_NEXT(splice)(source, source_offset, target, target_offset, size,
                                             flags);
                    }));
}

int ftruncate(int descriptor, off_t size) noexcept {
  return CheckError(descriptor, SF_NEXT(ftruncate)(descriptor, size));
}

int fallocate(int descriptor, int mode, off_t offset, off_t size) {
  return CheckError(descriptor, SF_NEXT(fallocate)(descriptor, mode, offset, size));
}

int posix_fallocate(int descriptor, off_t offset, off_t size) {
  const int error = SF_NEXT(posix_fallocate)(descriptor, offset, size);
  if (error == EFBIG) ReportIfLimited(descriptor);
  return error;
}

void _exit(int status) {
  CheckOpenStreams(CheckErrorFlag);
  CheckQueuedAppends();
  SF_NEXT(_exit)(status);
  __builtin_unreachable();
}

void _Exit(int status) noexcept { _exit(status); }

// These three clear the error flag.
void clearerr(FILE* stream) noexcept {
  CheckErrorFlag(stream);
  SF_NEXT(clearerr)(stream);
}

void clearerr_unlocked(FILE* stream) noexcept {
  CheckErrorFlag(stream);
  SF_NEXT(clearerr_unlocked)(stream);
}

void rewind(FILE* stream) {
  CheckStream(stream);
  SF_NEXT(rewind)(stream);
}

[[gnu::alias("sendfile")]] ssize_t sendfile64(int, int, off64_t*, size_t) noexcept;
[[gnu::alias("fallocate")]] int fallocate64(int, int, off64_t, off64_t);
[[gnu::alias("posix_fallocate")]] int posix_fallocate64(int, off64_t, off64_t);
[[gnu::alias("ftruncate")]] int ftruncate64(int, off64_t) noexcept;

}  // extern "C"

}  // namespace stripeflow::preload
