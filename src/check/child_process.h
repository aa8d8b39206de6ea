#pragma once

#include <sys/types.h>

#include <span>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/file_descriptor.h"
#include "base/result.h"

namespace stripeflow::check {

inline constexpr int kFirstInheritedDescriptor = 3;

// Starts `arguments`, whose first word is searched in $PATH. It inherits `descriptors` under
// consecutive numbers from kFirstInheritedDescriptor, and its standard output replaces the contents
// of `output_path`.
Result<pid_t> SpawnProcess(const std::vector<std::string>& arguments,
                           std::span<const FileDescriptor> descriptors,
                           const std::string& output_path = "/dev/null");

// Returns the wait status.
int WaitForProcess(pid_t pid);

// Returns false if the child still runs after `timeout`. WaitForProcess must follow.
bool WaitForExit(pid_t pid, Duration timeout);

// In bytes; 0 if the process has exited.
std::uint64_t GetResidentSize(pid_t pid);

// Returns an error unless the program exits with status 0.
Status RunProgram(const std::vector<std::string>& arguments,
                  const std::string& output_path = "/dev/null");

}  // namespace stripeflow::check
