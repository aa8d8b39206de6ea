#pragma once

#include <string>

#include "cli/command.h"

namespace stripeflow {

// Lists the commands of `group`, such as "cluster", or all commands if `group` is empty.
std::string FormatCommandList(const std::string& group);

std::string FormatCommandHelp(const CommandDescription& description, OptionSet& options);

}  // namespace stripeflow
