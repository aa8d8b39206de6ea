#pragma once

#include <sys/types.h>

#include <map>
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
  Registration RegisterMount() { return Register(Kind::kMount); }
  // The same for a mount that has begun a PageLoss of a file that is still open.
  Registration RegisterLoss() { return Register(Kind::kLoss); }
  bool HasOtherMount() const;
  bool IsOtherMount(dev_t device) const { return IsRegistered(device, Kind::kMount); }
  bool HasLostPages(dev_t device) const { return IsRegistered(device, Kind::kLoss); }

 private:
  enum class Kind : std::uint8_t { kMount, kLoss };

  static off_t GetLockOffset(dev_t device, Kind kind);
  Registration Register(Kind kind);
  bool IsRegistered(dev_t device, Kind kind) const;

  const KernelConnection& connection_;
  std::mutex mutex_;
  std::map<Kind, std::size_t> registration_counts_;
};

}  // namespace stripeflow::mount
