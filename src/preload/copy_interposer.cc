// copy_file_range and sendfile, which the kernel would split into serial requests to the mount.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "preload/descriptor.h"
#include "preload/next_function.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

// A call copies at most this much. Callers repeat after a short count.
constexpr std::size_t kMaxCopySize = std::size_t{32} << 20;

bool IsRegularFile(int descriptor) {
  struct statx attributes {};
  return ::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &attributes) ==
             0 &&
         S_ISREG(attributes.stx_mode);
}

// The kernel handles copies within one file, and reports the errors of invalid calls.
bool IsEligible(int source, int target, std::size_t size) {
  if (size == 0 || IdentifyFile(source, size) == IdentifyFile(target, size)) {
    return false;
  }
  const int target_flags = ::fcntl(target, F_GETFL);
  return (target_flags & O_APPEND) == 0 && (target_flags & O_ACCMODE) != O_RDONLY &&
         IsRegularFile(source) && IsRegularFile(target);
}

off_t GetOffset(int descriptor, const off_t* offset) {
  return offset != nullptr ? *offset : ::lseek(descriptor, 0, SEEK_CUR);
}

void AdvanceOffset(int descriptor, off_t* offset, ssize_t distance) {
  if (offset != nullptr) {
    *offset += distance;
  } else {
    ::lseek(descriptor, distance, SEEK_CUR);
  }
}

ssize_t CopyThroughBuffer(int source, off_t* source_offset, int target, off_t* target_offset,
                          void* buffer, std::size_t size) {
  const ssize_t read_size = ::pread(source, buffer, size, GetOffset(source, source_offset));
  if (read_size <= 0) return read_size;
  const ssize_t written_size =
      ::pwrite(target, buffer, read_size, GetOffset(target, target_offset));
  if (written_size <= 0) return written_size;
  AdvanceOffset(source, source_offset, written_size);
  AdvanceOffset(target, target_offset, written_size);
  return written_size;
}

ssize_t CopyRange(int source, off_t* source_offset, int target, off_t* target_offset,
                  std::size_t size) {
  size = std::min(size, kMaxCopySize);
  void* buffer = MapMemory(size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
  if (buffer == nullptr) return FailWith(ENOMEM);
  const ssize_t result =
      CopyThroughBuffer(source, source_offset, target, target_offset, buffer, size);
  UnmapMemory(buffer, size);
  return result;
}

}  // namespace
}  // namespace stripeflow::preload

namespace preload = stripeflow::preload;

extern "C" {

ssize_t copy_file_range(int source, off64_t* source_offset, int target, off64_t* target_offset,
                        size_t size, unsigned flags) {
  if (flags == 0 && preload::IsEligible(source, target, size)) {
    return preload::CopyRange(source, source_offset, target, target_offset, size);
  }
  return SF_NEXT(copy_file_range)(source, source_offset, target, target_offset, size, flags);
}

ssize_t sendfile(int target, int source, off_t* source_offset, size_t size) {
  if (preload::IsEligible(source, target, size)) {
    return preload::CopyRange(source, source_offset, target, nullptr, size);
  }
  return SF_NEXT(sendfile)(target, source, source_offset, size);
}

[[gnu::alias("sendfile")]] ssize_t sendfile64(int, int, off64_t*, size_t);

}  // extern "C"
