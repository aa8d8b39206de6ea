#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "config/options.h"

namespace stripeflow {

// A subcommand of the executable. A file adds one by defining a CommandRegistration:
//
//   const CommandRegistration<ServerCommand> kRegistration({
//       .name = "server",
//       .summary = "Run a storage server",
//       .examples = {"stripeflow server --config server.toml"},
//       .has_config_file = true});
class Command {
 public:
  virtual ~Command() = default;

  // Binds the flags and operands to members.
  virtual void DefineOptions(OptionSet& options) = 0;
  // Runs after the options are assigned and the required ones checked. `options` tells which were
  // assigned. An error is printed, and the process exits with status 1.
  virtual Status Run(const OptionSet& options) = 0;
  // The exit status after Run has succeeded.
  virtual int GetExitStatus() const { return 0; }
};

struct CommandDescription {
  // The words that select the command, such as "ls" or "cluster up". The longest match wins.
  std::string name;
  std::string summary;
  // Optional paragraph for --help and the manual page.
  std::string details;
  std::vector<std::string> examples;
  // Adds --config FILE: a TOML file that assigns the options that no flag assigns.
  bool has_config_file = false;
};

struct CommandEntry {
  CommandDescription description;
  std::function<std::unique_ptr<Command>()> create;
};

std::vector<CommandEntry>& GetCommandRegistry();

template <typename CommandType>
struct CommandRegistration {
  explicit CommandRegistration(CommandDescription description) {
    GetCommandRegistry().push_back(
        {std::move(description), [] { return std::make_unique<CommandType>(); }});
  }
};

// Adds --config, the path of client.toml. LoadClientConfig applies the defaults if it stays empty.
void AddClientConfigOption(OptionSet& options, std::string& config_path);
// Adds --json. Print the result with PrintJson (cli/output.h).
void AddJsonOption(OptionSet& options, bool& is_json);

}  // namespace stripeflow
