#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <system_error>
#include <vector>

#include "base/result.h"

// What /proc tells about processes and their descriptors. Nothing here takes an mmap lock.
namespace stripeflow {

// Lists the entries of a directory of /proc whose names are numbers.
std::vector<int> ListNumbers(const std::string& path, std::error_code& error);

// Returns the rest of the line of /proc/PID/status that starts with `field` and a colon.
std::string FindField(const std::string& status, std::string_view field);

struct Ancestor {
  pid_t pid = 0;
  std::string name;
};

// Returns `thread_id` and then its ancestors, as far as they are visible. The list is empty if the
// thread is gone or not visible.
Result<std::vector<Ancestor>> ListAncestors(pid_t thread_id);

struct FileIdentity {
  dev_t device = 0;
  std::uint64_t inode = 0;
  bool operator==(const FileIdentity&) const = default;
};

// Returns the file behind a link in /proc/PID/fd, without a request to its file system.
Result<FileIdentity> ReadFileIdentity(const std::string& link_path);

// Whether this process or one of its descendants has `file` open, or cannot be inspected.
bool MayOwnTreeHaveOpenFile(FileIdentity file);

}  // namespace stripeflow
