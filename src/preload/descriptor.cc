#include "preload/descriptor.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <csignal>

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
constexpr std::uint64_t kSharedOffset = UINT64_MAX;

std::array<std::atomic<bool>, kCachedDescriptorCount> is_foreign_descriptor;
// The GetClaimKey under which the file offset was claimed, kSharedOffset, or 0.
std::array<std::atomic<std::uint64_t>, kCachedDescriptorCount> offset_claims;
std::atomic<std::uint32_t> sent_descriptor_count;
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

// Returns nullopt unless the file has the type `type_bits` and may be on a FUSE mount.
std::optional<FileKey> ReadFileKey(int descriptor, mode_t type_bits) {
  struct statx attributes {};
  // AT_STATX_DONT_SYNC answers from the kernel's inode, without a request to the file system.
  if (::syscall(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
                STATX_TYPE | STATX_INO | STATX_MNT_ID | kStatxUniqueMountId, &attributes) != 0) {
    return std::nullopt;
  }
  // FUSE mounts have an anonymous device, whose major number is 0.
  if ((attributes.stx_mode & S_IFMT) != type_bits || attributes.stx_dev_major != 0)
    return std::nullopt;
  return FileKey{attributes.stx_mnt_id << kMinorBitCount | attributes.stx_dev_minor,
                 attributes.stx_ino};
}

std::optional<FileKey> QueryKernel(int descriptor) {
  const ErrnoGuard errno_guard;
  const std::optional<FileKey> key = ReadFileKey(descriptor, S_IFREG);
  return key && IsStripeflowMount(descriptor, key->mount_key) ? key : std::nullopt;
}

int OpenDirectory(int base, const char* path, int flags) {
  return static_cast<int>(::syscall(SYS_openat, base, path, flags | O_DIRECTORY | O_CLOEXEC));
}

bool HasChildProcess() {
  siginfo_t child{};
  return ::syscall(SYS_waitid, P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT | __WALL, nullptr) ==
         0;
}

// Every reaped child raises it.
long CountChildPageFaults() {
  rusage usage{};
  ::syscall(SYS_getrusage, RUSAGE_CHILDREN, &usage);
  return usage.ru_minflt;
}

// The count survives exec.
const long kInitialChildPageFaultCount = CountChildPageFaults();

// Such children leave no trace in CountChildPageFaults.
bool AreChildrenReapedAutomatically() {
  struct sigaction action {};
  ::sigaction(SIGCHLD, nullptr, &action);
  return action.sa_handler == SIG_IGN || (action.sa_flags & SA_NOCLDWAIT) != 0;
}

// Differs among threads, and after each event that may have shared a description.
std::uint64_t GetClaimKey(long child_page_fault_count) {
  const auto event_count =
      static_cast<std::uint32_t>(child_page_fault_count + sent_descriptor_count);
  return static_cast<std::uint64_t>(::gettid()) << 32 | event_count;
}

bool SendClaim(int descriptor, OffsetClaim claim) {
  return ::syscall(SYS_ioctl, descriptor, kClaimOffsetIoctl, claim) == 1;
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

int OpenMountDirectory(int base, const char* path) {
  // O_PATH has no effect on another file system.
  const int location = OpenDirectory(base, path, O_PATH);
  if (location < 0) return -1;
  const std::optional<FileKey> key = ReadFileKey(location, S_IFDIR);
  const bool is_candidate = key && FindProbeResult(key->mount_key).value_or(true);
  const int directory = is_candidate ? OpenDirectory(location, ".", O_RDONLY) : -1;
  ::syscall(SYS_close, location);
  if (directory < 0 || IsStripeflowMount(directory, key->mount_key)) return directory;
  ::syscall(SYS_close, directory);
  return -1;
}

bool IsOffsetPrivate(int descriptor) {
  const ErrnoGuard errno_guard;
  if (!IsCacheable(descriptor) || offset_claims[descriptor] == kSharedOffset) return false;
  // A child may have inherited the descriptor. Once it has exited, the mount knows whether it had.
  if (HasChildProcess()) return false;
  const long page_fault_count = CountChildPageFaults();
  const std::uint64_t key = GetClaimKey(page_fault_count);
  const bool may_miss_children = AreChildrenReapedAutomatically();
  if (offset_claims[descriptor] == key && !may_miss_children) return true;
  const bool had_child = may_miss_children || page_fault_count != kInitialChildPageFaultCount;
  const bool is_claimed =
      SendClaim(descriptor, had_child ? OffsetClaim::kAfterChild : OffsetClaim::kWithoutChild);
  offset_claims[descriptor] = is_claimed ? key : kSharedOffset;
  return is_claimed;
}

void RecordSharedOffset(int descriptor) {
  if (IsCacheable(descriptor)) offset_claims[descriptor] = kSharedOffset;
}

void RenounceOffset(int descriptor) {
  if (!QueryKernel(descriptor)) return;
  const ErrnoGuard errno_guard;
  SendClaim(descriptor, OffsetClaim::kRenounce);
  // Duplicates of the descriptor have their own cached claims.
  ++sent_descriptor_count;
}

void ForgetDescriptor(int descriptor) {
  if (!IsCacheable(descriptor)) return;
  is_foreign_descriptor[descriptor].store(false, std::memory_order_relaxed);
  offset_claims[descriptor].store(0, std::memory_order_relaxed);
}

}  // namespace stripeflow::preload
