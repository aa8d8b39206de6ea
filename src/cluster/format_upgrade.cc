#include "cluster/format_upgrade.h"

#include <fmt/ranges.h>

#include "protocol/format_messages.h"

namespace stripeflow {
namespace {

constexpr Duration kTimeout = 10s;

struct ProcessFormats {
  std::string name;
  Result<FormatVersions> versions;
};

Task<ProcessFormats> QueryServer(ClusterMonitor& monitor, const ServerSnapshot& server) {
  std::string name = fmt::format("server-{}", server.info.id);
  // An acting owner would answer for another host's build.
  if (server.GetState() != "healthy" || server.info.IsActing()) {
    co_return ProcessFormats{name, Status(EBUSY, "it is not healthy")};
  }
  const GetSupportedFormatsRequest request;
  Result<FormatVersions> versions =
      co_await monitor.GetChannel(server.info).Call(request, monitor.loop().Now() + kTimeout);
  co_return ProcessFormats{name, std::move(versions)};
}

std::vector<ProcessFormats> QueryProcesses(ClusterMonitor& monitor,
                                           const ClusterSnapshot& snapshot) {
  std::vector<Task<ProcessFormats>> queries;
  queries.reserve(snapshot.servers.size());
  for (const ServerSnapshot& server : snapshot.servers)
    queries.push_back(QueryServer(monitor, server));
  std::vector<ProcessFormats> processes = monitor.loop().RunTask(WhenAll(std::move(queries)));
  const auto replies = monitor.CallEveryMeta(GetSupportedFormatsRequest(), kTimeout);
  for (std::size_t index = 0; index < replies.size(); ++index) {
    processes.push_back(
        {"the metadata service at " + monitor.config().meta_addresses[index], replies[index]});
  }
  return processes;
}

}  // namespace

Result<FormatPlan> PlanFormatUpgrade(ClusterMonitor& monitor) {
  const ClusterSnapshot snapshot = monitor.TakeSnapshot(kTimeout);
  SF_RETURN_IF_ERROR(snapshot.metadata_status);
  SF_ASSIGN_OR_RETURN(const ActiveFormat active,
                      monitor.CallMeta(GetActiveFormatRequest(), kTimeout));
  FormatPlan plan{active.version, UINT32_MAX, {}, snapshot.view.revision};
  const std::vector<ProcessFormats> processes = QueryProcesses(monitor, snapshot);
  std::uint32_t latest_version = 0;
  for (const auto& [name, versions] : processes) {
    if (!versions.ok()) {
      return MakeError(versions.status().code(), "the release of {} is unknown: {}", name,
                       versions.status().message());
    }
    plan.common_version = std::min(plan.common_version, versions->max);
    latest_version = std::max(latest_version, versions->max);
  }
  for (const auto& [name, versions] : processes) {
    if (versions->max < latest_version) plan.outdated_processes.push_back(name);
  }
  return plan;
}

Status UpgradeFormat(ClusterMonitor& monitor, const FormatPlan& plan) {
  if (!plan.outdated_processes.empty()) {
    return MakeError(EPROTONOSUPPORT, "restart these processes with the new release first: {}",
                     fmt::join(plan.outdated_processes, ", "));
  }
  const ActivateFormatRequest request{plan.common_version, plan.view_revision};
  return monitor.CallMeta(request, kTimeout).status();
}

}  // namespace stripeflow
