#include "cli/command_line.h"

#include <CLI/CLI.hpp>
#include <algorithm>

namespace stripeflow {
namespace {

CLI::Option* AddFlagToParser(CLI::App& parser, const Option& option) {
  std::string names = "--" + option.name;
  if (option.short_name != 0) names += fmt::format(",-{}", option.short_name);
  if (option.kind == Option::Kind::kFlag) return parser.add_flag(names);
  CLI::Option* flag = parser.add_option(names)->expected(1);
  if (option.kind == Option::Kind::kValue) return flag->take_last();
  return flag->delimiter(',')->take_all();
}

Status AssignOperands(const std::vector<std::string>& operands, OptionSet& options) {
  auto remaining_option_count = std::ranges::count_if(options.entries(), &Option::is_operand);
  auto next = operands.begin();
  for (Option& option : options.entries()) {
    if (!option.is_operand || next == operands.end()) continue;
    --remaining_option_count;
    const std::ptrdiff_t spare_count = operands.end() - next - remaining_option_count;
    const auto end =
        next + (option.kind == Option::Kind::kList ? std::max<std::ptrdiff_t>(spare_count, 1) : 1);
    SF_RETURN_IF_ERROR(option.Assign({next, end}).WithContext(option.name));
    next = end;
  }
  if (next != operands.end()) return MakeError(EINVAL, "unexpected operand \"{}\"", *next);
  return {};
}

}  // namespace

Status ParseCommandLine(const CommandDescription& description,
                        const std::vector<std::string>& arguments, OptionSet& options) {
  // The parser would split an operand such as "[a,b]", so it gets no positional options.
  CLI::App parser;
  parser.allow_extras()->set_help_flag();
  std::string config_path;
  if (description.has_config_file) parser.add_option("--config", config_path);
  std::vector<std::pair<Option*, CLI::Option*>> flags;
  for (Option& option : options.entries()) {
    if (!option.is_operand) flags.emplace_back(&option, AddFlagToParser(parser, option));
  }
  const auto separator = std::ranges::find(arguments, "--");
  try {
    parser.parse(std::vector(std::make_reverse_iterator(separator), arguments.rend()));
  } catch (const CLI::ParseError& error) {
    return MakeError(EINVAL, "{}", error.what());
  }

  std::vector<std::string> operands = parser.remaining();
  for (const std::string& operand : operands) {
    if (operand.size() > 1 && operand[0] == '-') {
      return MakeError(EINVAL, "unknown option {}", operand);
    }
  }
  if (separator != arguments.end()) operands.insert(operands.end(), separator + 1, arguments.end());
  for (const auto& [option, flag] : flags) {
    if (flag->empty()) continue;
    SF_RETURN_IF_ERROR(option->Assign(flag->results()).WithContext("--" + option->name));
  }
  SF_RETURN_IF_ERROR(AssignOperands(operands, options));
  if (!config_path.empty()) SF_RETURN_IF_ERROR(options.LoadFile(config_path));
  return options.CheckRequired();
}

}  // namespace stripeflow
