#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "cli/monitor_command.h"
#include "cli/output.h"
#include "cluster/format_upgrade.h"

namespace stripeflow {
namespace {

class UpgradeFormatCommand final : public MonitorCommand {
 public:
  void DefineOptions(OptionSet& options) override {
    MonitorCommand::DefineOptions(options);
    options.AddFlag("dry-run", is_dry_run_, "Report the versions, and change nothing");
  }

 private:
  Status RunOnCluster(ClusterMonitor& monitor) override {
    SF_ASSIGN_OR_RETURN(FormatPlan plan, PlanFormatUpgrade(monitor));
    if (!is_dry_run_) {
      SF_RETURN_IF_ERROR(UpgradeFormat(monitor, plan));
      plan.active_version = std::max(plan.active_version, plan.common_version);
    }
    if (is_json()) {
      PrintJson({{"active_format_version", plan.active_version},
                 {"common_format_version", plan.common_version},
                 {"outdated_processes", plan.outdated_processes}});
      return {};
    }
    fmt::print("Format version {} is active. All servers and metadata services support {}.\n",
               plan.active_version, plan.common_version);
    if (!plan.outdated_processes.empty())
      fmt::print("These run an earlier release: {}.\n", fmt::join(plan.outdated_processes, ", "));
    return {};
  }

  bool is_dry_run_ = false;
};

const CommandRegistration<UpgradeFormatCommand> kRegistration({
    .name = "upgrade-format",
    .summary = "End a rolling upgrade by activating the new release's formats",
    .details = "Until this command has run, a new release keeps the formats of the release before, "
               "so that any host can return to it. Afterwards the earlier release's servers and "
               "metadata services refuse to start, and its mounts keep working. The command "
               "changes nothing unless every server is healthy and all run the same release.",
    .examples = {"stripeflow upgrade-format --dry-run", "stripeflow upgrade-format"},
});

}  // namespace
}  // namespace stripeflow
