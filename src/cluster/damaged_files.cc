#include "cluster/damaged_files.h"

#include "cluster/server_paging.h"
#include "protocol/peer_messages.h"

namespace stripeflow {

Status FindPaths(ClusterMonitor& monitor, const std::set<FileId>& ids, Duration timeout,
                 std::vector<ListedFile>& files) {
  for (auto id = ids.begin(); id != ids.end();) {
    const ListFilesRequest request{.first_id = *id, .includes_paths = true};
    SF_ASSIGN_OR_RETURN(FilePage page, monitor.CallMeta(request, timeout));
    for (ListedFile& file : page.files) {
      if (ids.contains(file.id)) files.push_back(std::move(file));
    }
    id = page.next_id == 0 ? ids.end() : ids.lower_bound(page.next_id);
  }
  return {};
}

DamagedFiles ListDamagedFiles(ClusterMonitor& monitor, const std::vector<ServerInfo>& servers,
                              Duration page_timeout) {
  std::set<FileId> ids;
  const auto on_page = [&](const FileIdPage& page) {
    ids.insert(page.files.begin(), page.files.end());
    return page.next ? std::optional(ListDamagedRequest{*page.next}) : std::nullopt;
  };
  DamagedFiles result;
  result.completeness =
      CallPagesOnServers<ListDamagedRequest>(monitor, servers, on_page, page_timeout);
  const Status status = FindPaths(monitor, ids, page_timeout, result.files);
  if (!status.ok()) result.completeness = status;
  return result;
}

}  // namespace stripeflow
