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

std::string FormatTerm(const Option& option) {
  if (option.is_operand) return option.name + (option.kind == Option::Kind::kList ? "..." : "");
  std::string term = option.short_name != 0 ? fmt::format("-{}, ", option.short_name) : "";
  term += "--" + option.name;
  return option.kind == Option::Kind::kFlag ? term : term + ' ' + option.value_name;
}

HelpRow DescribeOption(const Option& option) {
  std::string text = option.help;
  if (option.is_required && !option.is_operand) text += " (required)";
  const bool is_unset_flag = option.kind == Option::Kind::kFlag && option.default_text == "false";
  if (!option.default_text.empty() && !is_unset_flag) {
    text += fmt::format(" (default: {})", option.default_text);
  }
  return {FormatTerm(option), text};
}

std::string FormatSection(const char* heading, const std::vector<HelpRow>& rows) {
  return rows.empty() ? "" : fmt::format("\n{}:\n{}", heading, FormatHelpRows(rows));
}

}  // namespace

CommandHelp::CommandHelp(const CommandDescription& description, OptionSet& options)
    : usage(fmt::format("stripeflow {} [OPTION...]", description.name)) {
  if (description.has_config_file) {
    flags.push_back(
        {"--config FILE",
         "TOML file with any of these options as keys, spelled with _ for -. Flags take "
         "precedence"});
  }
  for (const Option& option : options.entries()) {
    (option.is_operand ? operands : flags).push_back(DescribeOption(option));
    if (!option.is_operand) continue;
    usage += option.is_required ? ' ' + FormatTerm(option) : " [" + FormatTerm(option) + ']';
  }
  flags.push_back({"-h, --help", "Print this help"});
}

std::vector<HelpRow> ListCommands(const std::string& group) {
  std::vector<HelpRow> rows;
  for (const CommandEntry& entry : GetCommandRegistry()) {
    if (group.empty() || entry.description.name.starts_with(group + ' ')) {
      rows.push_back({entry.description.name, entry.description.summary});
    }
  }
  std::ranges::sort(rows, {}, &HelpRow::term);
  return rows;
}

std::string FormatHelpRows(const std::vector<HelpRow>& rows) {
  std::string output;
  for (const HelpRow& row : rows) {
    std::string line = "  " + row.term;
    if (line.size() + 2 > kHelpColumn) output += std::exchange(line, "") + '\n';
    line.resize(kHelpColumn, ' ');
    output += WrapText(line, row.text, kHelpColumn);
  }
  return output;
}

std::string FormatCommandHelp(const CommandDescription& description, OptionSet& options) {
  const CommandHelp help(description, options);
  std::string text = fmt::format("Usage: {}\n\n{}.\n", help.usage, description.summary);
  if (!description.details.empty()) text += '\n' + WrapText("", description.details, 0);
  text += FormatSection("Operands", help.operands) + FormatSection("Options", help.flags) +
          FormatSection("Commands", ListCommands(description.name));
  if (!description.examples.empty()) {
    text += fmt::format("\nExamples:\n  {}\n", fmt::join(description.examples, "\n  "));
  }
  return text;
}

}  // namespace stripeflow
