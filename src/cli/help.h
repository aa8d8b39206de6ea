#pragma once

#include <string>
#include <vector>

#include "cli/command.h"

namespace stripeflow {

// A term and its explanation.
struct HelpRow {
  std::string term;
  std::string text;
};

// What --help and the manual page say about one command.
struct CommandHelp {
  CommandHelp(const CommandDescription& description, OptionSet& options);

  std::string usage;
  std::vector<HelpRow> operands;
  std::vector<HelpRow> flags;
};

// Returns the commands of `group`, such as "cluster", or all commands if `group` is empty, by name.
std::vector<HelpRow> ListCommands(const std::string& group);

std::string FormatHelpRows(const std::vector<HelpRow>& rows);

std::string FormatCommandHelp(const CommandDescription& description, OptionSet& options);

}  // namespace stripeflow
