#pragma once

#include <fcntl.h>

#include <string>
#include <vector>

#include "fuse/callers/call_kind.h"

// The kernel does not tell a mount where one system call ends and the next begins. What the mount
// saves for a later request of a call is therefore checked against /proc before it is used. These
// functions may block, so they must not run on a shard.
namespace stripeflow::mount {

// A system call that walks a path. `path` is empty for any other.
struct PathCall {
  bool operator==(const PathCall&) const = default;
  bool is_absolute() const {
    return path.starts_with('/') && (target_path.empty() || target_path.starts_with('/'));
  }

  CallRegisters registers{};
  int base_descriptor = AT_FDCWD;
  std::string path;
  std::string target_path;       // Of a rename, from the same base as `path`.
  bool may_be_prepared = false;  // See fuse/operations/create_operations.h.
};

// Returns the names in `path`, except for ".".
std::vector<std::string_view> SplitPath(std::string_view path);

// These four are for a thread that waits for the reply to its request.
PathCall ReadPathCall(pid_t thread_id);
CallRegisters ReadCallRegisters(pid_t thread_id);
// Whether the thread's call is known to have looked up `name` as the last component of its path.
bool IsQueryingName(pid_t thread_id, const std::string& name);
// Whether its path may end in the directory `name`, also through a symbolic link.
bool IsQueryingDirectory(pid_t thread_id, const std::string& name);

// Whether the thread is known to have left the call with `registers`.
bool HasCallEnded(pid_t thread_id, const CallRegisters& registers);

}  // namespace stripeflow::mount
