#include <sys/resource.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>

#include "cli/command.h"
#include "cli/command_line.h"
#include "cli/help.h"
#include "cli/output.h"

namespace stripeflow {
namespace {

constexpr int kFailureStatus = 1;
constexpr int kUsageStatus = 2;
constexpr const char* kOverview = R"(Usage: stripeflow COMMAND [OPTION...]

Stripeflow is a striped parallel file system for checkpoints.

Commands:
{}
"stripeflow COMMAND --help" describes a command. "stripeflow --version" prints the version.

Examples:
  stripeflow cluster up --dir ./cluster --servers 4
  export STRIPEFLOW_CONFIG=$PWD/cluster/client.toml
  stripeflow cp model.nc sf:/model.nc
  stripeflow bench --processes 16 --total-size 1GiB
)";

bool IsHelpRequested(const std::vector<std::string>& arguments) {
  return std::any_of(arguments.begin(), std::ranges::find(arguments, "--"),
                     [](const std::string& word) { return word == "-h" || word == "--help"; });
}

// Removes the longest command name from the start of `arguments`.
const CommandEntry* TakeCommand(std::vector<std::string>& arguments) {
  for (auto end = arguments.begin() + std::min<std::size_t>(arguments.size(), 2);
       end != arguments.begin(); --end) {
    const std::string name = fmt::format("{}", fmt::join(arguments.begin(), end, " "));
    for (const CommandEntry& entry : GetCommandRegistry()) {
      if (entry.description.name != name) continue;
      arguments.erase(arguments.begin(), end);
      return &entry;
    }
  }
  return nullptr;
}

int RunWithoutCommand(const std::vector<std::string>& arguments) {
  const std::string first = arguments.empty() ? "--help" : arguments.front();
  if (first == "--version") {
    fmt::print("stripeflow {}\n", STRIPEFLOW_VERSION);
    return 0;
  }
  if (first == "--help" || first == "-h") {
    fmt::print(arguments.empty() ? stderr : stdout, fmt::runtime(kOverview),
               FormatHelpRows(ListCommands("")));
    return arguments.empty() ? kUsageStatus : 0;
  }
  const std::string rows = first.empty() ? "" : FormatHelpRows(ListCommands(first));
  if (rows.empty()) {
    PrintMessage(fmt::format("unknown command \"{}\"; see \"stripeflow --help\"", first));
    return kUsageStatus;
  }
  const bool is_help = IsHelpRequested(arguments);
  if (!is_help && arguments.size() > 1) {
    PrintMessage(fmt::format("unknown command \"{} {}\"", first, arguments[1]));
  }
  fmt::print(is_help ? stdout : stderr, "Usage: stripeflow {} COMMAND [OPTION...]\n\nCommands:\n{}",
             first, rows);
  return is_help ? 0 : kUsageStatus;
}

int RunCommand(const CommandEntry& entry, const std::vector<std::string>& arguments) {
  const std::string& name = entry.description.name;
  const std::unique_ptr<Command> command = entry.create();
  OptionSet options;
  command->DefineOptions(options);
  if (IsHelpRequested(arguments)) {
    fmt::print("{}", FormatCommandHelp(entry.description, options));
    return 0;
  }
  if (const Status status = ParseCommandLine(entry.description, arguments, options); !status.ok()) {
    PrintMessage(fmt::format("{}: {}; see \"stripeflow {} --help\"", name, status.message(), name));
    return kUsageStatus;
  }
  Status status = command->Run(options);
  if (std::fflush(stdout) != 0 && status.ok()) status = MakeSystemError("standard output");
  if (status.ok()) return command->GetExitStatus();
  PrintMessage(status.WithContext(name).message());
  return kFailureStatus;
}

// Servers hold one descriptor for each client, and the usual soft limit is 1024.
void RaiseDescriptorLimit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

// gRPC's default resolver waits for DNS even for a name in /etc/hosts. It has no other setting than
// this variable, which must be set before any thread starts.
void SelectSystemResolver() { ::setenv("GRPC_DNS_RESOLVER", "native", 0); }

}  // namespace
}  // namespace stripeflow

int main(int argc, char** argv) {
  std::vector<std::string> arguments(argv + 1, argv + argc);
  // "help COMMAND" is "COMMAND --help".
  if (!arguments.empty() && arguments.front() == "help") {
    arguments.erase(arguments.begin());
    arguments.emplace_back("--help");
  }
  const stripeflow::CommandEntry* entry = stripeflow::TakeCommand(arguments);
  // The command of `run` would inherit the limit and the variable.
  if (entry != nullptr && entry->description.name != "run") {
    stripeflow::RaiseDescriptorLimit();
    stripeflow::SelectSystemResolver();
  }
  try {
    return entry != nullptr ? stripeflow::RunCommand(*entry, arguments)
                            : stripeflow::RunWithoutCommand(arguments);
  } catch (const std::exception& error) {
    stripeflow::PrintMessage(error.what());
    return stripeflow::kFailureStatus;
  }
}
