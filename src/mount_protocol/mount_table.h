#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace stripeflow {

struct MountEntry {
  std::string device;  // See FormatDevice.
  std::string root;    // "/", unless it is a bind mount of a subdirectory.
  std::string mount_point;
  std::string source;
  uid_t owner = 0;
  bool allows_other_users = false;
};

// Returns the Stripeflow mounts of this process's mount namespace.
Result<std::vector<MountEntry>> ListMounts();
// The kernel gives the device of an unmounted file system to the next one at once. From Linux 6.8
// on it does not reuse mount ids.
struct MountIdentity {
  dev_t device = 0;
  std::uint64_t id = 0;
};

// Returns the topmost mount at `path` without a request to it, or zeros after a failure.
MountIdentity ReadMountIdentity(const std::string& path);
// Whether `entry`, which may be covered, is the mount of `identity`.
bool IsSameMount(const MountEntry& entry, const MountIdentity& identity);

// Returns "major:minor".
std::string FormatDevice(dev_t device);

}  // namespace stripeflow
