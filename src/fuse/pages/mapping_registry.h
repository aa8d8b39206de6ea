#pragma once

#include <sys/types.h>

#include <memory>
#include <mutex>

#include "fuse/inodes/kernel_inode.h"

namespace stripeflow::mount {

// Tells the mounts of a host which of them have cached pages that a read can fill through a shared
// mapping. Such a mount holds a read lock on /dev/fuse at the offset of its device number. So no
// mount waits for another, and the kernel removes the entry of a dead one. Thread-safe.
class MappingRegistry {
 public:
  using Registration = std::shared_ptr<const void>;

  explicit MappingRegistry(const KernelConnection& connection) : connection_(connection) {}

  // This mount is registered while any result exists.
  Registration RegisterMount();
  bool HasOtherMount() const;
  bool IsOtherMount(dev_t device) const;

 private:
  const KernelConnection& connection_;
  std::mutex mutex_;
  std::size_t registration_count_ = 0;
};

}  // namespace stripeflow::mount
