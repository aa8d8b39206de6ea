#pragma once

#include <sys/types.h>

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
// Returns "major:minor".
std::string FormatDevice(dev_t device);

}  // namespace stripeflow
