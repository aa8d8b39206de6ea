#include "preload/descriptor.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <atomic>

#include "mount_protocol/shim_protocol.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

// From this size on, one more system call costs under 1% of the transfer.
constexpr std::size_t kUncachedTransferSize = std::size_t{256} << 10;
constexpr int kMinorBitCount = 20;
constexpr std::size_t kCachedDescriptorCount = 65536;

std::array<std::atomic<bool>, kCachedDescriptorCount> is_foreign_descriptor;
// Direct-mapped. An entry is a mount key, shifted left by one, plus 1 for a Stripeflow mount.
std::array<std::atomic<std::uint64_t>, 251> probed_mounts;

bool IsCacheable(int descriptor) {
  return static_cast<std::size_t>(descriptor) < kCachedDescriptorCount;
}

std::optional<bool> FindProbeResult(std::uint64_t mount_key) {
  const std::uint64_t cached =
      probed_mounts[mount_key % probed_mounts.size()].load(std::memory_order_relaxed);
  return cached >> 1 == mount_key ? std::optional((cached & 1) != 0) : std::nullopt;
}

bool IsStripeflowMount(int descriptor, std::uint64_t mount_key) {
  if (const std::optional<bool> cached = FindProbeResult(mount_key)) return *cached;
  const long version = SendIoctl(descriptor, kProbeIoctl);
  // An O_PATH descriptor says nothing about its mount.
  if (version < 0 && errno == EBADF) return false;
  const bool is_stripeflow = version == kShimProtocolVersion;
  probed_mounts[mount_key % probed_mounts.size()].store(mount_key << 1 | (is_stripeflow ? 1 : 0),
                                                        std::memory_order_relaxed);
  return is_stripeflow;
}

// Returns nullopt unless the file has `type` and may be on a FUSE mount.
std::optional<FileKey> ReadFileKey(int descriptor, mode_t type) {
  struct statx attributes {};
  // AT_STATX_DONT_SYNC answers from the kernel's inode, without a request to the file system.
  if (::syscall(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
                STATX_TYPE | STATX_INO | kStatxMountId, &attributes) != 0) {
    return std::nullopt;
  }
  // FUSE mounts have an anonymous device, whose major number is 0.
  if ((attributes.stx_mode & S_IFMT) != type || attributes.stx_dev_major != 0) return std::nullopt;
  return FileKey{attributes.stx_mnt_id << kMinorBitCount | attributes.stx_dev_minor,
                 attributes.stx_ino};
}

std::optional<FileKey> QueryKernel(int descriptor, mode_t type = S_IFREG) {
  const ErrnoGuard errno_guard;
  const std::optional<FileKey> key = ReadFileKey(descriptor, type);
  return key && IsStripeflowMount(descriptor, key->mount_key) ? key : std::nullopt;
}

}  // namespace

std::optional<FileKey> IdentifyFile(int descriptor, std::size_t transfer_size) {
  if (!IsCacheable(descriptor)) return QueryKernel(descriptor);
  std::atomic<bool>& is_foreign = is_foreign_descriptor[descriptor];
  if (transfer_size < kUncachedTransferSize && is_foreign.load(std::memory_order_relaxed)) {
    return std::nullopt;
  }
  const std::optional<FileKey> key = QueryKernel(descriptor);
  is_foreign.store(!key, std::memory_order_relaxed);
  return key;
}

bool IsMountDirectory(int descriptor) { return QueryKernel(descriptor, S_IFDIR).has_value(); }

bool IsOnMount(int descriptor) { return QueryKernel(descriptor) || IsMountDirectory(descriptor); }

void ForgetDescriptor(int descriptor) {
  if (!IsCacheable(descriptor)) return;
  is_foreign_descriptor[descriptor].store(false, std::memory_order_relaxed);
}

}  // namespace stripeflow::preload
