#include "preload/descriptor.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <atomic>
#include <cerrno>

#include "base/bytes.h"
#include "mount_protocol/shim_protocol.h"

namespace stripeflow::preload {
namespace {

// From this size on, one more system call costs under 1% of the transfer.
constexpr std::size_t kUncachedTransferSize = 256 * kKiB;
// STATX_MNT_ID_UNIQUE of Linux 6.8. Older kernels ignore it.
constexpr unsigned kStatxUniqueMountId = 0x4000;
constexpr int kMinorBitCount = 20;

std::array<std::atomic<bool>, 65536> is_foreign_descriptor;
// Direct-mapped. An entry is a mount key, shifted left by one, plus 1 for a Stripeflow mount.
std::array<std::atomic<std::uint64_t>, 251> probed_mounts;

bool IsCacheable(int descriptor) {
  return static_cast<std::size_t>(descriptor) < is_foreign_descriptor.size();
}

bool IsStripeflowMount(int descriptor, std::uint64_t mount_key) {
  std::atomic<std::uint64_t>& entry = probed_mounts[mount_key % probed_mounts.size()];
  const std::uint64_t cached = entry.load(std::memory_order_relaxed);
  if (cached >> 1 == mount_key) return (cached & 1) != 0;
  const int version = ::ioctl(descriptor, kProbeIoctl);
  const bool is_stripeflow = version == kShimProtocolVersion;
  entry.store(mount_key << 1 | (is_stripeflow ? 1 : 0), std::memory_order_relaxed);
  return is_stripeflow;
}

std::optional<FileKey> QueryKernel(int descriptor) {
  struct statx attributes {};
  // AT_STATX_DONT_SYNC answers from the kernel's inode, without a request to the file system.
  if (::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
              STATX_TYPE | STATX_MODE | STATX_INO | STATX_MNT_ID | kStatxUniqueMountId,
              &attributes) != 0) {
    return std::nullopt;
  }
  // FUSE mounts have an anonymous device, whose major number is 0.
  if (!S_ISREG(attributes.stx_mode) || attributes.stx_dev_major != 0) return std::nullopt;
  // A write may have to clear these bits, which only the mount can do.
  if ((attributes.stx_mode & (S_ISUID | S_ISGID)) != 0) return std::nullopt;
  const std::uint64_t mount_key =
      attributes.stx_mnt_id << kMinorBitCount | attributes.stx_dev_minor;
  if (!IsStripeflowMount(descriptor, mount_key)) return std::nullopt;
  return FileKey{mount_key, attributes.stx_ino};
}

}  // namespace

std::optional<FileKey> IdentifyFile(int descriptor, std::size_t transfer_size) {
  if (IsCacheable(descriptor) && transfer_size < kUncachedTransferSize &&
      is_foreign_descriptor[descriptor].load(std::memory_order_relaxed)) {
    return std::nullopt;
  }
  const int saved_errno = errno;
  const std::optional<FileKey> key = QueryKernel(descriptor);
  errno = saved_errno;
  if (IsCacheable(descriptor)) {
    is_foreign_descriptor[descriptor].store(!key, std::memory_order_relaxed);
  }
  return key;
}

void SynchronizeKernelFile(int descriptor) {
  if (!IdentifyFile(descriptor, kUncachedTransferSize)) return;
  const int saved_errno = errno;
  struct stat attributes {};
  ::fstat(descriptor, &attributes);
  errno = saved_errno;
}

void ForgetDescriptor(int descriptor) {
  if (IsCacheable(descriptor)) {
    is_foreign_descriptor[descriptor].store(false, std::memory_order_relaxed);
  }
}

}  // namespace stripeflow::preload
