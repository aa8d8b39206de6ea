#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/result.h"

namespace stripeflow::check {

// Starts `arguments`, whose first word is searched in $PATH, with `input` as its standard input.
Result<pid_t> SpawnProcess(const std::vector<std::string>& arguments, int input);

// Returns the wait status.
int WaitForProcess(pid_t pid);

// Returns an error unless the program exits with status 0.
Status RunProgram(const std::vector<std::string>& arguments);

}  // namespace stripeflow::check
