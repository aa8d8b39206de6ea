#include "fuse/pages/mapping_registry.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

namespace stripeflow::mount {
namespace {

void SetDeviceLock(const KernelConnection& connection, off_t offset, short type) {
  struct flock range {
    .l_type = type, .l_start = offset, .l_len = 1
  };
  if (::fcntl(connection.descriptor, F_OFD_SETLK, &range) != 0 && type != F_UNLCK) {
    spdlog::warn(
        "other mounts cannot repair reads into mappings: the lock of /dev/fuse has errno={}",
        errno);
  }
}

// A `size` of 0 stands for all later offsets. The locks of `descriptor` itself do not count.
bool IsRangeLocked(int descriptor, off_t offset, off_t size) {
  struct flock range {
    .l_type = F_WRLCK, .l_start = offset, .l_len = size
  };
  return ::fcntl(descriptor, F_OFD_GETLK, &range) == 0 && range.l_type != F_UNLCK;
}

}  // namespace

off_t MappingRegistry::GetLockOffset(dev_t device, Kind kind) {
  constexpr off_t kLossOffset = off_t{1} << 48;  // Above all device numbers.
  return static_cast<off_t>(device) + (kind == Kind::kLoss ? kLossOffset : 0);
}

MappingRegistry::Registration MappingRegistry::Register(Kind kind) {
  const off_t offset = GetLockOffset(connection_.device, kind);
  const auto unregister_mount = [this, kind, offset](const void* /*registry*/) {
    const std::scoped_lock lock(mutex_);
    if (--registration_counts_[kind] == 0) SetDeviceLock(connection_, offset, F_UNLCK);
  };
  const std::scoped_lock lock(mutex_);
  if (registration_counts_[kind]++ == 0) SetDeviceLock(connection_, offset, F_RDLCK);
  return {this, unregister_mount};
}

bool MappingRegistry::HasOtherMount() const { return IsRangeLocked(connection_.descriptor, 0, 0); }

bool MappingRegistry::IsRegistered(dev_t device, Kind kind) const {
  return IsRangeLocked(connection_.descriptor, GetLockOffset(device, kind), 1);
}

}  // namespace stripeflow::mount
