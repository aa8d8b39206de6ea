#include "cli/command.h"

namespace stripeflow {

std::vector<CommandEntry>& GetCommandRegistry() {
  static std::vector<CommandEntry> registry;
  return registry;
}

void AddClientConfigOption(OptionSet& options, std::string& config_path) {
  options.AddPath("config", config_path, "Client configuration (default: $STRIPEFLOW_CONFIG)")
      .SetValueName("FILE");
}

void AddJsonOption(OptionSet& options, bool& is_json) {
  options.AddFlag("json", is_json, "Print the result as one line of JSON");
}

}  // namespace stripeflow
