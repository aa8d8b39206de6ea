#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "cli/command.h"

namespace stripeflow {

// Assigns `options` from `arguments`, the words after the command's name, and then from the file
// that --config names, if `description` has one. Every word after "--" is an operand.
Status ParseCommandLine(const CommandDescription& description,
                        const std::vector<std::string>& arguments, OptionSet& options);

}  // namespace stripeflow
