#include <nlohmann/json.hpp>

#include "cli/monitor_command.h"
#include "cli/output.h"
#include "cluster/damaged_files.h"
#include "cluster/server_paging.h"

namespace stripeflow {
namespace {

class DamagedCommand final : public MonitorCommand {
 private:
  Status RunOnCluster(ClusterMonitor& monitor) override {
    SF_ASSIGN_OR_RETURN(const ClusterView view,
                        monitor.CallMeta(GetClusterViewRequest(), kMetaTimeout));
    const auto [files, completeness] = ListDamagedFiles(monitor, view.servers, kPageTimeout);
    is_json() ? PrintJsonReport(files, completeness.ok()) : PrintPaths(files);
    return completeness.WithContext("the list is incomplete");
  }

  static void PrintJsonReport(const std::vector<ListedFile>& files, bool is_complete) {
    Json report = {{"files", Json::array()}, {"is_complete", is_complete}};
    for (const ListedFile& file : files) {
      report["files"].push_back({{"id", file.id}, {"path", file.path}});
    }
    PrintJson(report);
  }

  static void PrintPaths(const std::vector<ListedFile>& files) {
    for (const ListedFile& file : files) {
      fmt::print("{}\n", file.path.empty() ? fmt::format("(unlinked file {})", file.id)
                                           : "sf:" + EscapeControlCharacters(file.path));
    }
    if (files.empty()) PrintMessage("no file is known to be damaged");
  }
};

const CommandRegistration<DamagedCommand> kRegistration({
    .name = "damaged",
    .summary = "List the files that have lost more than parity covers",
    .details =
        "Reads of the lost ranges of these files fail with EIO. Removing a file, or "
        "overwriting and truncating it, clears the damage. A server learns of a checksum error "
        "when it reads the data, so run `stripeflow scrub` first for a complete list.",
    .examples = {"stripeflow damaged", "stripeflow damaged --json | jq -r '.files[].path'"},
});

}  // namespace
}  // namespace stripeflow
