#include "cluster/unknown_files.h"

#include "cluster/migration_steps.h"
#include "cluster/server_paging.h"
#include "protocol/file_list_cursor.h"
#include "protocol/peer_messages.h"

namespace stripeflow {

Result<StoredFiles> ListUnknownFiles(ClusterMonitor& monitor,
                                     const std::vector<ServerInfo>& servers) {
  StoredFiles files;
  for (const ServerInfo& server : servers) {
    if (server.IsActing() || server.shard.is_rebuilt) continue;
    SF_RETURN_IF_ERROR(
        CallPagesOnServers<ListStoredFilesRequest>(monitor, {server}, [&](const FileIdPage& page) {
          for (const FileId file : page.files) files[file].push_back(server.id);
          return page.next ? std::optional(ListStoredFilesRequest{*page.next}) : std::nullopt;
        }));
  }
  // A file's metadata precedes its data, so this listing has every stored file that still exists.
  for (FileListCursor cursor; cursor.has_more();) {
    SF_ASSIGN_OR_RETURN(const FilePage page,
                        monitor.CallMeta(cursor.request(), kMigrationCallTimeout));
    for (const ListedFile& file : page.files) files.erase(file.id);
    cursor.AdvancePast(page);
  }
  return files;
}

Status DeleteUnknownFile(ClusterMonitor& monitor, const ClusterView& view, FileId file,
                         Duration timeout) {
  // The layout is unknown, and a server without a record of the file must refuse its calls too.
  std::vector<std::vector<ServerId>> server_sets;
  for (const ServerInfo& server : view.servers) {
    if (server_sets.empty() || server_sets.back().size() == kMaxServerSetSize)
      server_sets.emplace_back();
    server_sets.back().push_back(server.id);
  }
  for (const std::vector<ServerId>& servers : server_sets)
    SF_RETURN_IF_ERROR(monitor.CallMeta(DeleteUnknownFileRequest{file, servers}, timeout));
  return {};
}

Result<FileIdRange> FetchRetainedIds(ClusterMonitor& monitor) {
  SF_ASSIGN_OR_RETURN(const FileIdFloorReply reply,
                      monitor.CallMeta(FileIdFloorRequest(), kMigrationCallTimeout));
  return reply.retained_ids;
}

Status CheckNoRetainedFiles(ClusterMonitor& monitor) {
  SF_ASSIGN_OR_RETURN(ClusterView view,
                      monitor.CallMeta(GetClusterViewRequest(), kMigrationCallTimeout));
  if (view.restore_state == RestoreState::kNone) return {};
  SF_ASSIGN_OR_RETURN(const FileIdRange retained_ids, FetchRetainedIds(monitor));
  if (retained_ids.empty()) return {};
  std::erase_if(view.servers, [](const ServerInfo& server) { return !server.is_live; });
  SF_ASSIGN_OR_RETURN(StoredFiles files, ListUnknownFiles(monitor, view.servers));
  std::erase_if(files, [&](const auto& entry) { return !retained_ids.Contains(entry.first); });
  if (files.empty()) return {};
  return MakeError(
      EBUSY,
      "{} files that the restored etcd lacks may still need the server; restore a newer "
      "backup, or run \"stripeflow reclaim --delete\" first",
      files.size());
}

}  // namespace stripeflow
