#include "cli/help.h"

#include <algorithm>
#include <sstream>

namespace stripeflow {
namespace {

constexpr std::size_t kLineWidth = 100;
constexpr std::size_t kHelpColumn = 32;

// Appends `text` to `line`, which ends at column `indent`, and wraps it at kLineWidth.
std::string WrapText(std::string line, const std::string& text, std::size_t indent) {
  std::string output;
  std::istringstream words(text);
  for (std::string word; words >> word;) {
    if (line.size() > indent && line.size() + 1 + word.size() > kLineWidth) {
      output += std::exchange(line, std::string(indent, ' ')) + '\n';
    }
    line += (line.size() > indent ? " " : "") + word;
  }
  return output + line + '\n';
}

std::string FormatRow(const std::string& term, const std::string& help) {
  std::string line = "  " + term;
  const std::string term_line = line.size() + 2 > kHelpColumn ? std::exchange(line, "") + '\n' : "";
  line.resize(kHelpColumn, ' ');
  return term_line + WrapText(line, help, kHelpColumn);
}

std::string FormatTerm(const Option& option) {
  if (option.is_operand) return option.name + (option.kind == Option::Kind::kList ? "..." : "");
  std::string term = option.short_name != 0 ? fmt::format("-{}, ", option.short_name) : "";
  term += "--" + option.name;
  return option.kind == Option::Kind::kFlag ? term : term + ' ' + option.value_name;
}

std::string FormatOption(const Option& option) {
  std::string help = option.help;
  if (option.is_required && !option.is_operand) help += " (required)";
  const bool is_unset_flag = option.kind == Option::Kind::kFlag && option.default_text == "false";
  if (!option.default_text.empty() && !is_unset_flag) {
    help += fmt::format(" (default: {})", option.default_text);
  }
  return FormatRow(FormatTerm(option), help);
}

}  // namespace

std::string FormatCommandList(const std::string& group) {
  std::vector<CommandEntry> entries = GetCommandRegistry();
  std::ranges::sort(entries, {}, [](const CommandEntry& entry) { return entry.description.name; });
  std::string rows;
  for (const CommandEntry& entry : entries) {
    if (group.empty() || entry.description.name.starts_with(group + ' ')) {
      rows += FormatRow(entry.description.name, entry.description.summary);
    }
  }
  return rows;
}

std::string FormatCommandHelp(const CommandDescription& description, OptionSet& options) {
  std::string usage = fmt::format("Usage: stripeflow {} [OPTION...]", description.name);
  std::string operand_rows;
  std::string flag_rows;
  if (description.has_config_file) {
    flag_rows = FormatRow("--config FILE",
                          "TOML file with any of these options as keys, spelled with _ for -. "
                          "Flags take precedence");
  }
  for (const Option& option : options.entries()) {
    (option.is_operand ? operand_rows : flag_rows) += FormatOption(option);
    if (!option.is_operand) continue;
    usage += option.is_required ? ' ' + FormatTerm(option) : " [" + FormatTerm(option) + ']';
  }
  std::string help = fmt::format("{}\n\n{}.\n", usage, description.summary);
  if (!description.details.empty()) help += '\n' + WrapText("", description.details, 0);
  if (!operand_rows.empty()) help += "\nOperands:\n" + operand_rows;
  help += "\nOptions:\n" + flag_rows + FormatRow("-h, --help", "Print this help");
  const std::string command_rows = FormatCommandList(description.name);
  if (!command_rows.empty()) help += "\nCommands:\n" + command_rows;
  if (!description.examples.empty()) {
    help += fmt::format("\nExamples:\n  {}\n", fmt::join(description.examples, "\n  "));
  }
  return help;
}

}  // namespace stripeflow
