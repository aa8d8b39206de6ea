#include <nlohmann/json.hpp>

#include "cli/monitor_command.h"
#include "cli/server_description.h"

namespace stripeflow {
namespace {

std::vector<std::string> FormatRow(std::string label, const SpaceStatus& space) {
  return {std::move(label),
          FormatSize(space.capacity_bytes),
          FormatSize(space.used_bytes),
          FormatSize(space.available_bytes),
          FormatUsedPercent(space),
          FormatSize(space.reserved_bytes)};
}

class DiskFreeCommand final : public MonitorCommand {
 private:
  Status RunOnCluster(ClusterMonitor& monitor) override {
    const ClusterSnapshot snapshot = monitor.TakeSnapshot(kStatusTimeout);
    SF_RETURN_IF_ERROR(snapshot.metadata_status);

    std::vector<SpaceStatus> spaces;
    Json servers = Json::array();
    std::vector<std::vector<std::string>> rows = {
        {"SERVER", "CAPACITY", "USED", "AVAILABLE", "USE", "RESERVED"}};
    for (const ServerSnapshot& server : snapshot.servers) {
      Json& description =
          servers.emplace_back(Json{{"id", server.info.id}, {"state", server.GetState()}});
      if (!server.status.ok()) {
        rows.push_back({std::to_string(server.info.id), std::string(server.GetState())});
        continue;
      }
      const SpaceStatus& space = server.status->space;
      description.update(DescribeSpace(space));
      rows.push_back(FormatRow(std::to_string(server.info.id), space));
      spaces.push_back(space);
    }
    const SpaceStatus total = SumSpace(spaces);
    rows.push_back(FormatRow("total", total));
    Json report = DescribeSpace(total);
    report["servers"] = std::move(servers);
    is_json() ? PrintJson(report) : fmt::print("{}", FormatTable("lrrrrr", rows));
    return {};
  }
};

const CommandRegistration<DiskFreeCommand> kRegistration({
    .name = "df",
    .summary = "Show the used and available space of each server",
    .details = "Used space includes parity. Reserved space is kept for the rebuild of a lost "
               "failure domain, and is not part of the capacity. The total covers the servers that "
               "answer, and counts "
               "the free space of a shared file system once.",
    .examples = {"stripeflow df", "stripeflow df --json | jq .available_bytes"},
});

}  // namespace
}  // namespace stripeflow
