#include "base/clock_offsets.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>

#include "base/file_descriptor.h"

namespace stripeflow {

Result<ClockOffsets*> MapClockOffsets(const std::string& path, bool creates) {
  constexpr off_t kSize = sizeof(ClockOffsets);
  const FileDescriptor file(
      ::open(path.c_str(), O_RDWR | O_CLOEXEC | (creates ? O_CREAT | O_EXCL : 0), 0600));
  if (!file.is_valid() || (creates && ::ftruncate(file.get(), kSize) != 0))
    return MakeSystemError("cannot open " + path);
  if (::lseek(file.get(), 0, SEEK_END) != kSize)
    return MakeError(EINVAL, "path={} does not have size={}", path, kSize);
  void* address = ::mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return MakeSystemError("cannot map " + path);
  return static_cast<ClockOffsets*>(address);
}

std::int64_t GetInjectedClockOffsetNs() {
  static ClockOffsets* const offsets = []() -> ClockOffsets* {
    const char* path = ::secure_getenv(kClockOffsetsVariable);
    if (path == nullptr) return nullptr;
    const Result<ClockOffsets*> mapped = MapClockOffsets(path, /*creates=*/false);
    return mapped.ok() ? *mapped : nullptr;
  }();
  return offsets != nullptr ? offsets->GetOffsetNs(::getpid()).load() : 0;
}

}  // namespace stripeflow
