#pragma once

#include <sys/ioctl.h>

#include <array>
#include <cstdint>

#include "mount_protocol/shim_protocol.h"

namespace stripeflow {

// Removes names of the directory concurrently, which the kernel's lock does not allow unlink to do.
// The kernel checks nothing for an ioctl, not even for a read-only bind mount. So it gets EPERM
// unless the same thread has just removed another name there. Absent names are no error.
struct RemovalMessage {
  static constexpr std::size_t kMaxNameCount = 256;

  std::uint32_t are_directories = 0;
  std::array<char, 16'000> names{};  // Each ends with a 0, and an empty one ends the list.
};

inline constexpr unsigned kRemoveNamesIoctl = _IOW(kIoctlType, 0xB8, RemovalMessage);

}  // namespace stripeflow
