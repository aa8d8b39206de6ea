#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "cli/command.h"
#include "cli/help.h"
#include "cli/output.h"
#include "tools/file_tree.h"

namespace stripeflow {
namespace {

constexpr const char* kOverviewEnd = R"(.SH ENVIRONMENT
.TP
.B STRIPEFLOW_CONFIG
The cluster's client.toml. The default is /etc/stripeflow/client.toml.
.SH EXIT STATUS
0 on success, 1 on failure, 2 for an invalid command line or configuration file.
.SH SEE ALSO
The manual in share/doc/stripeflow/docs.
)";

// Returns `text` as one line of literal roff text.
std::string EscapeRoff(const std::string& text) {
  std::string escaped = "\\&";
  for (const char character : text) {
    if (character == '\\') {
      escaped += "\\e";
    } else if (character == '\'') {
      escaped += "\\(aq";
    } else {
      escaped += character == '-' ? std::string("\\-") : std::string(1, character);
    }
  }
  return escaped;
}

std::string GetPageName(std::string command_name) {
  std::ranges::replace(command_name, ' ', '-');
  return "stripeflow-" + command_name;
}

std::string FormatPageStart(const std::string& name, const std::string& summary,
                            const std::string& usage) {
  return fmt::format(
      ".TH {0} 1 \"\" \"Stripeflow {1}\"\n.SH NAME\n{0} \\- {2}\n.SH SYNOPSIS\n{3}\n", name,
      STRIPEFLOW_VERSION, summary, EscapeRoff(usage));
}

std::string FormatSection(const char* heading, const std::vector<HelpRow>& rows) {
  std::string section = rows.empty() ? "" : fmt::format(".SH {}\n", heading);
  for (const HelpRow& row : rows) {
    section += fmt::format(".TP\n\\fB{}\\fR\n{}\n", EscapeRoff(row.term), EscapeRoff(row.text));
  }
  return section;
}

std::string FormatCommandPage(const CommandEntry& entry) {
  const CommandDescription& description = entry.description;
  const std::unique_ptr<Command> command = entry.create();
  OptionSet options;
  command->DefineOptions(options);
  const CommandHelp help(description, options);
  std::string page =
      FormatPageStart(GetPageName(description.name), description.summary, help.usage);
  if (!description.details.empty()) {
    page += fmt::format(".SH DESCRIPTION\n{}\n", EscapeRoff(description.details));
  }
  page += FormatSection("OPERANDS", help.operands) + FormatSection("OPTIONS", help.flags);
  page += ".SH EXAMPLES\n.nf\n";
  for (const std::string& example : description.examples) page += EscapeRoff(example) + '\n';
  return page + ".fi\n.SH SEE ALSO\n.BR stripeflow (1)\n";
}

std::string FormatOverviewPage() {
  std::vector<HelpRow> commands = ListCommands("");
  for (HelpRow& row : commands) row.term = GetPageName(row.term) + "(1)";
  return FormatPageStart("stripeflow", "striped parallel file system for checkpoints",
                         "stripeflow COMMAND [OPTION...]") +
         FormatSection("COMMANDS", commands) + kOverviewEnd;
}

class ManualCommand final : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddPath("dir", directory_, "Directory for the pages").Require();
    AddJsonOption(options, is_json_);
  }

  Status Run(const OptionSet& /*options*/) override {
    SF_RETURN_IF_ERROR(MakeDirectories(*CreateLocalFileSystem(), directory_));
    for (const CommandEntry& entry : GetCommandRegistry()) {
      const std::string path =
          fmt::format("{}/{}.1", directory_, GetPageName(entry.description.name));
      SF_RETURN_IF_ERROR(WriteTextFile(path, FormatCommandPage(entry)));
    }
    SF_RETURN_IF_ERROR(WriteTextFile(directory_ + "/stripeflow.1", FormatOverviewPage()));
    if (is_json_) PrintJson({{"page_count", GetCommandRegistry().size() + 1}});
    return {};
  }

 private:
  std::string directory_;
  bool is_json_ = false;
};

const CommandRegistration<ManualCommand> kRegistration({
    .name = "manual",
    .summary = "Write the manual pages of all commands",
    .examples = {"stripeflow manual --dir man1 && man -l man1/stripeflow-bench.1"},
});

}  // namespace
}  // namespace stripeflow
