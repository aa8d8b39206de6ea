#pragma once

#include <cstdint>
#include <string>

#include "net/frame.h"

namespace stripeflow {

// Names a process so that another one on its host can tell that it has exited. Fields that are
// unknown are empty or 0.
struct ProcessIdentity {
  std::string host;  // The machine id and the host name.
  std::string boot_id;
  // The namespace's inode number is in the lower 32 bits. The upper ones are the process's start
  // time in clock ticks, or 0. Release 0.5.0 takes that for another namespace.
  std::uint64_t pid_namespace = 0;
  std::int32_t pid = 0;
  SF_FIELDS(host, boot_id, pid_namespace, pid)
};

const ProcessIdentity& GetOwnProcessIdentity();

// Returns false unless this process can establish that `process` has exited.
bool HasExited(const ProcessIdentity& process);

}  // namespace stripeflow
