#include "store/space/disk_space.h"

#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>

#include "base/text_file.h"

namespace stripeflow {
namespace {

// The headroom is a 32nd of a small file system, and at least 1 GiB of a larger one. A compaction
// can triple the index, which takes about a thousandth of the log.
constexpr std::uint64_t kSmallHeadroomDivisor = 32;
constexpr std::uint64_t kLargeHeadroomDivisor = 256;
constexpr std::uint64_t kMinLargeHeadroom = 1 * kGiB;
// Both write buffers of the index, compressed.
constexpr std::uint64_t kMaxFlushSize = 8 * kMiB;

// Device numbers are unique only under one running kernel.
std::uint64_t GetKernelId() {
  static const Result<std::string> kBootId = ReadTextFile("/proc/sys/kernel/random/boot_id");
  return std::hash<std::string>()(kBootId.ok() ? *kBootId : "");
}

}  // namespace

std::optional<DiskSpace> QueryDiskSpace(int descriptor) {
  struct stat file = {};
  struct statvfs space = {};
  if (::fstat(descriptor, &file) != 0 || ::fstatvfs(descriptor, &space) != 0 ||
      space.f_blocks == 0) {
    return std::nullopt;
  }
  const std::uint64_t free_size = space.f_bavail * space.f_frsize;
  const std::uint64_t total_size = space.f_blocks * space.f_frsize;
  const std::uint64_t headroom =
      std::min({free_size, total_size / kSmallHeadroomDivisor,
                std::max(kMinLargeHeadroom, total_size / kLargeHeadroomDivisor)});
  const auto size = static_cast<std::uint64_t>(file.st_size);
  const std::uint64_t flush_size =
      std::min({size + free_size, total_size / kSmallHeadroomDivisor, kMaxFlushSize});
  return DiskSpace{.size = size,
                   .free_size = free_size - headroom,
                   .file_system_id = GetKernelId() + space.f_fsid + file.st_dev,
                   .max_size = size + free_size - flush_size};
}

}  // namespace stripeflow
