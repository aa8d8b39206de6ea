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

// The files whose contents a child's output replaces.
struct OutputPaths {
  std::string standard_output = "/dev/null";
  std::string standard_error;  // If empty, the child inherits the stream.
};

// Starts `arguments`, whose first word is searched in $PATH. It inherits `descriptors` under
// consecutive numbers from kFirstInheritedDescriptor.
Result<pid_t> SpawnProcess(const std::vector<std::string>& arguments,
                           std::span<const FileDescriptor> descriptors,
                           const OutputPaths& paths = {});

// Returns the wait status.
int WaitForProcess(pid_t pid);

// Returns false if the child still runs after `timeout`. WaitForProcess must follow.
bool WaitForExit(pid_t pid, Duration timeout);

// In bytes; 0 if the process has exited.
std::uint64_t GetResidentSize(pid_t pid);

// Returns an error unless the program exits with status 0.
Status RunProgram(const std::vector<std::string>& arguments, const OutputPaths& paths = {});

}  // namespace stripeflow::check
