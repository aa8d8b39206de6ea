#include "fuse/pages/mapping_registry.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

namespace stripeflow::mount {
namespace {

void SetDeviceLock(const KernelConnection& connection, short type) {
  struct flock range {
    .l_type = type, .l_start = static_cast<off_t>(connection.device), .l_len = 1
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

MappingRegistry::Registration MappingRegistry::RegisterMount() {
  const auto unregister_mount = [this](const void* /*registry*/) {
    const std::scoped_lock lock(mutex_);
    if (--registration_count_ == 0) SetDeviceLock(connection_, F_UNLCK);
  };
  const std::scoped_lock lock(mutex_);
  if (registration_count_++ == 0) SetDeviceLock(connection_, F_RDLCK);
  return {this, unregister_mount};
}

bool MappingRegistry::HasOtherMount() const { return IsRangeLocked(connection_.descriptor, 0, 0); }

bool MappingRegistry::IsOtherMount(dev_t device) const {
  return IsRangeLocked(connection_.descriptor, static_cast<off_t>(device), 1);
}

}  // namespace stripeflow::mount
