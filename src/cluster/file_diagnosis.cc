#include "cluster/file_diagnosis.h"

#include <set>

#include "cluster/damaged_files.h"
#include "cluster/evacuation.h"
#include "cluster/file_mover.h"
#include "config/units.h"
#include "protocol/file_list_cursor.h"
#include "protocol/lost_domains.h"
#include "protocol/placement.h"
#include "protocol/rebuild_reserve.h"

namespace stripeflow {
namespace {

// Monitoring runs `cluster status` often.
constexpr std::size_t kMaxFileCount = 16384;

// Those with parity. Other checks report a metadata service that does not answer.
std::vector<ListedFile> ListOldestFiles(ClusterMonitor& monitor, Duration timeout) {
  std::vector<ListedFile> files;
  for (FileListCursor cursor; cursor.has_more() && files.size() < kMaxFileCount;) {
    Result<FilePage> page = monitor.CallMeta(cursor.request(), timeout);
    if (!page.ok()) break;
    cursor.AdvancePast(*page);
    std::ranges::move(page->files, std::back_inserter(files));
  }
  std::erase_if(files,
                [](const ListedFile& file) { return file.layout.redundancy == Redundancy::kNone; });
  return files;
}

void CheckDomainCounts(ClusterMonitor& monitor, const ClusterView& view,
                       const std::vector<ListedFile>& files, Duration timeout,
                       std::vector<Finding>& findings) {
  std::vector<FileId> ids;
  for (const ListedFile& file : files) {
    if (NeedsMoreDomains(view, file.layout)) ids.push_back(file.id);
  }
  if (ids.empty()) return;
  std::vector<ListedFile> examples;
  std::ignore = FindPaths(monitor, {ids.front()}, timeout, examples);
  const bool has_path = !examples.empty() && !examples.front().path.empty();
  findings.push_back({"narrow files", Severity::kWarning,
                      fmt::format("{} with too few failure domains for writes after a loss{}",
                                  ids.size(), has_path ? ", such as sf:" + examples[0].path : ""),
                      "run \"stripeflow rebalance\""});
}

// For each pool, the fullest server of its oldest file, if that is over half full. A server that
// was added later is in fewer files.
std::vector<const ServerSnapshot*> ChooseOldServers(const ClusterSnapshot& snapshot,
                                                    const std::vector<ListedFile>& files) {
  std::set<PoolId> pools;
  std::vector<const ServerSnapshot*> chosen;
  for (const ListedFile& file : files) {
    if (!pools.insert(snapshot.view.GetPool(file.layout.servers.front())).second) continue;
    const ServerSnapshot* fullest = nullptr;
    for (const ServerId id : file.layout.servers) {
      const ServerSnapshot* server = snapshot.FindServer(id);
      if (server == nullptr || !server->IsServing()) continue;
      const SpaceStatus& space = server->status->space;
      if (space.available_bytes < space.capacity_bytes / 2 &&
          (fullest == nullptr || space.used_bytes > fullest->status->space.used_bytes))
        fullest = server;
    }
    if (fullest != nullptr) chosen.push_back(fullest);
  }
  return chosen;
}

// A file is rebuilt within its server set. So the files up to each id must fit into the union of
// their sets, which lacks the servers that were added after them.
std::optional<Finding> CheckRoomOfFiles(ClusterMonitor& monitor, const ClusterSnapshot& snapshot,
                                        const ServerInfo& lost, std::vector<ListedFile> files,
                                        Duration timeout) {
  const ClusterView& view = snapshot.view;
  std::erase_if(files, [&](const ListedFile& file) {
    return std::ranges::count(file.layout.servers, lost.id) == 0;
  });
  const auto data_sizes = QueryDataSizes(monitor, lost, files, timeout);
  if (!data_sizes.ok()) return std::nullopt;
  const bool has_one_domain = view.CountDomains() == 1;  // Then each disk is rebuilt.
  const auto is_lost = [&](ServerId id) {
    return has_one_domain ? id == lost.id : view.GetDomain(id) == lost.GetDomain();
  };
  std::set<ServerId> survivors;
  std::vector<SpaceStatus> spaces;
  SpaceStatus total;
  double needed_size = 0;
  for (std::size_t index = 0; index < files.size(); ++index) {
    const Layout& layout = files[index].layout;
    std::vector<ServerId> remaining = layout.servers;
    const std::size_t lost_count = std::erase_if(remaining, is_lost);
    if (Placement(view, layout).CountDomains(remaining) <= GetLossBudget(view)) continue;
    for (const ServerId id : remaining) {
      const ServerSnapshot* server = snapshot.FindServer(id);
      if (server == nullptr || server->info.IsActing() || !survivors.insert(id).second) continue;
      if (!server->IsServing()) return std::nullopt;
      spaces.push_back(server->status->space);
      total = SumSpace(spaces);
    }
    // The lost disks of the domain are about as full as this one. The narrower groups of all
    // stripes need more parity.
    const double old_parity = GetParityFraction(view, layout.servers);
    const double added_parity = std::max(GetParityFraction(view, remaining) - old_parity, 0.0);
    needed_size +=
        (*data_sizes)[index] * (lost_count * (1 + old_parity) + layout.stripe_count * added_parity);
    const std::uint64_t free_size = total.available_bytes + total.reserved_bytes;
    if (needed_size <= free_size) continue;
    return Finding{
        "rebuild room", Severity::kWarning,
        fmt::format("after a loss of server {}, its oldest files need at least {}, and the {} "
                    "other servers of those files have {} available",
                    lost.id, FormatSize(static_cast<std::uint64_t>(needed_size)), survivors.size(),
                    FormatSize(free_size)),
        "run \"stripeflow rebalance\" or delete files; until then that rebuild does not end"};
  }
  return std::nullopt;
}

}  // namespace

void CheckServerSets(ClusterMonitor& monitor, const ClusterSnapshot& snapshot, Duration timeout,
                     std::vector<Finding>& findings) {
  const std::vector<ListedFile> files = ListOldestFiles(monitor, timeout);
  CheckDomainCounts(monitor, snapshot.view, files, timeout, findings);
  if (!snapshot.view.has_failover || std::ranges::count(findings, "rebuild room", &Finding::check))
    return;
  for (const ServerSnapshot* server : ChooseOldServers(snapshot, files)) {
    if (auto finding = CheckRoomOfFiles(monitor, snapshot, server->info, files, timeout))
      findings.push_back(std::move(*finding));
  }
}

}  // namespace stripeflow
