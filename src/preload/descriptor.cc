#include "preload/descriptor.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <array>
#include <atomic>

#include "mount_protocol/shim_protocol.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

// From this size on, one more system call costs under 1% of the transfer.
constexpr std::size_t kUncachedTransferSize = std::size_t{256} << 10;
// STATX_MNT_ID_UNIQUE of Linux 6.8. Older kernels ignore it.
constexpr unsigned kStatxUniqueMountId = 0x4000;
constexpr int kMinorBitCount = 20;
constexpr std::size_t kCachedDescriptorCount = 65536;
constexpr pid_t kSharedOffset = -1;

std::array<std::atomic<bool>, kCachedDescriptorCount> is_foreign_descriptor;
// The thread that has claimed the file offset, kSharedOffset, or 0.
std::array<std::atomic<pid_t>, kCachedDescriptorCount> offset_owners;
// Direct-mapped. An entry is a mount key, shifted left by one, plus 1 for a Stripeflow mount.
std::array<std::atomic<std::uint64_t>, 251> probed_mounts;

bool IsCacheable(int descriptor) {
  return static_cast<std::size_t>(descriptor) < kCachedDescriptorCount;
}

bool IsStripeflowMount(int descriptor, std::uint64_t mount_key) {
  std::atomic<std::uint64_t>& entry = probed_mounts[mount_key % probed_mounts.size()];
  const std::uint64_t cached = entry.load(std::memory_order_relaxed);
  if (cached >> 1 == mount_key) return (cached & 1) != 0;
  const long version = SendIoctl(descriptor, kProbeIoctl);
  // An O_PATH descriptor says nothing about its mount.
  if (version < 0 && errno == EBADF) return false;
  const bool is_stripeflow = version == kShimProtocolVersion;
  entry.store(mount_key << 1 | (is_stripeflow ? 1 : 0), std::memory_order_relaxed);
  return is_stripeflow;
}

std::optional<FileKey> QueryKernel(int descriptor) {
  const ErrnoGuard errno_guard;
  struct statx attributes {};
  // AT_STATX_DONT_SYNC answers from the kernel's inode, without a request to the file system.
  if (::syscall(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
                STATX_TYPE | STATX_INO | STATX_MNT_ID | kStatxUniqueMountId, &attributes) != 0) {
    return std::nullopt;
  }
  // FUSE mounts have an anonymous device, whose major number is 0.
  if (!S_ISREG(attributes.stx_mode) || attributes.stx_dev_major != 0) return std::nullopt;
  const std::uint64_t mount_key =
      attributes.stx_mnt_id << kMinorBitCount | attributes.stx_dev_minor;
  if (!IsStripeflowMount(descriptor, mount_key)) return std::nullopt;
  return FileKey{mount_key, attributes.stx_ino};
}

bool HasChildProcess() {
  siginfo_t child{};
  return ::syscall(SYS_waitid, P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT | __WALL, nullptr) ==
         0;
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

bool IsOffsetPrivate(int descriptor) {
  const ErrnoGuard errno_guard;
  if (!IsCacheable(descriptor) || offset_owners[descriptor] == kSharedOffset) return false;
  // A child may have inherited the descriptor.
  if (HasChildProcess()) return false;
  const pid_t thread_id = ::gettid();
  if (offset_owners[descriptor] == thread_id) return true;
  const bool is_claimed = SendIoctl(descriptor, kClaimOffsetIoctl) == 1;
  offset_owners[descriptor] = is_claimed ? thread_id : kSharedOffset;
  return is_claimed;
}

void RecordSharedOffset(int descriptor) {
  if (IsCacheable(descriptor)) offset_owners[descriptor] = kSharedOffset;
}

void ForgetDescriptor(int descriptor) {
  if (!IsCacheable(descriptor)) return;
  is_foreign_descriptor[descriptor].store(false, std::memory_order_relaxed);
  offset_owners[descriptor].store(0, std::memory_order_relaxed);
}

}  // namespace stripeflow::preload
