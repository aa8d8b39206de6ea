#include <nlohmann/json.hpp>
#include <set>

#include "cli/monitor_command.h"
#include "cli/output.h"
#include "cli/server_paging.h"
#include "protocol/peer_messages.h"

namespace stripeflow {
namespace {

class DamagedCommand final : public MonitorCommand {
 private:
  Status RunOnCluster(ClusterMonitor& monitor) override {
    SF_ASSIGN_OR_RETURN(const ClusterView view,
                        monitor.CallMeta(GetClusterViewRequest(), kMetaTimeout));
    std::set<FileId> ids;
    const Status status =
        CallPagesOnServers<ListDamagedRequest>(monitor, view.servers, [&](const FileIdPage& page) {
          ids.insert(page.files.begin(), page.files.end());
          return page.next ? std::optional(ListDamagedRequest{*page.next}) : std::nullopt;
        });
    SF_ASSIGN_OR_RETURN(const std::vector<ListedFile> files, FindPaths(monitor, ids));
    is_json() ? PrintJsonReport(files, status.ok()) : PrintPaths(files);
    return status.WithContext("the list is incomplete");
  }

  // Returns those of `ids` that still exist, with their paths.
  static Result<std::vector<ListedFile>> FindPaths(ClusterMonitor& monitor,
                                                   const std::set<FileId>& ids) {
    std::vector<ListedFile> files;
    for (auto id = ids.begin(); id != ids.end();) {
      const ListFilesRequest request{.first_id = *id, .includes_paths = true};
      SF_ASSIGN_OR_RETURN(FilePage page, monitor.CallMeta(request, kMetaTimeout));
      for (ListedFile& file : page.files) {
        if (ids.contains(file.id)) files.push_back(std::move(file));
      }
      id = page.next_id == 0 ? ids.end() : ids.lower_bound(page.next_id);
    }
    return files;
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
    .details = "Reads of the lost ranges of these files fail with EIO. Removing a file or "
               "truncating it to 0 bytes clears the damage. A server learns of a checksum error "
               "when it reads the data, so run `stripeflow scrub` first for a complete list.",
    .examples = {"stripeflow damaged", "stripeflow damaged --json | jq -r '.files[].path'"},
});

}  // namespace
}  // namespace stripeflow
