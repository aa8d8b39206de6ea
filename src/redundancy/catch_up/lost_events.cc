#include "redundancy/catch_up/lost_events.h"

#include "protocol/lost_domains.h"
#include "protocol/shard_messages.h"
#include "redundancy/file_cursor.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentFileCount = 128;

bool HasLostFile(const LossMap& losses, ServerId server, FileId file) {
  return losses.contains(server) && losses.at(server).AffectsFile(file);
}

}  // namespace

Task<Status> LostEvents::FindOwnDroppedFiles() {
  const FileId watermark = context_.store.GetVariable(Variable::kFileIdWatermark);
  for (FileCursor cursor(context_); watermark != 0 && cursor.has_more();) {
    SF_CO_ASSIGN_OR_RETURN(const std::vector<ListedFile> files, co_await cursor.ListNextPage());
    const auto check_file = [&](std::size_t index) -> Task<Status> {
      const ListedFile& file = files[index];
      if (file.id >= watermark) co_return Status();
      SF_CO_ASSIGN_OR_RETURN(const FileState state, co_await context_.store.GetFileState(file.id));
      if (state.is_deleted)
        dropped_files_[file.id] = {std::make_shared<const Layout>(file.layout), true};
      co_return Status();
    };
    SF_CO_RETURN_IF_ERROR(co_await TryForEach(files.size(), kConcurrentFileCount, check_file));
  }
  co_return Status();
}

Task<Status> LostEvents::ComparePage(ServerId peer, const ScanCursor& cursor,
                                     const ScanReply& page) {
  for (const ScannedFile& scanned : page.files) {
    const auto file = dropped_files_.find(scanned.file);
    if (file == dropped_files_.end() || !file->second.is_dropped_here) continue;
    file->second.differing_peers.insert(peer);
    if (!scanned.state.damage_marks.empty()) file->second.damage_marks = scanned.state.damage_marks;
    if (scanned.state.is_deleted) dropped_files_.erase(file);
  }
  // A file is compared with its last page.
  FileId start = cursor.file;
  const FileId end = page.next ? page.next->file : std::numeric_limits<FileId>::max();
  const std::size_t limit = context_.options.page_size;
  while (start < end) {
    SF_CO_ASSIGN_OR_RETURN(const auto files, co_await context_.store.ListFiles(start, limit));
    const auto compare_file = [&](std::size_t index) -> Task<Status> {
      if (files[index].file >= end) co_return Status();
      const Status status = co_await CompareFile(peer, files[index], cursor, page);
      co_return status.code() == ESTALE ? Status() : status;
    };
    SF_CO_RETURN_IF_ERROR(co_await TryForEach(files.size(), kConcurrentFileCount, compare_file));
    start = files.size() < limit ? end : files.back().file + 1;
  }
  co_return Status();
}

Task<Status> LostEvents::CompareFile(ServerId peer, const FileListing& local,
                                     const ScanCursor& cursor, const ScanReply& page) {
  const auto scanned = std::ranges::lower_bound(page.files, local.file, {}, &ScannedFile::file);
  const bool is_listed = scanned != page.files.end() && scanned->file == local.file;
  const bool has_earlier_page = local.file == cursor.file && cursor.truncate_revision != 0;
  const bool is_dropped = !is_listed && !has_earlier_page && local.file < page.watermark;
  const Revision peer_revision = std::max(is_listed ? scanned->state.GetTruncateRevision() : 0,
                                          has_earlier_page ? cursor.truncate_revision - 1 : 0);
  if (local.state.is_deleted ||
      (!is_dropped && local.state.GetTruncateRevision() <= peer_revision)) {
    co_return Status();
  }
  SF_CO_ASSIGN_OR_RETURN(const LayoutPtr layout, co_await context_.layouts.GetLayout(local.file));
  if (!IsInServerSet(*layout, peer)) co_return Status();
  if (is_dropped) {
    dropped_files_.try_emplace(local.file, DroppedFile{layout})
        .first->second.differing_peers.insert(peer);
    co_return Status();
  }
  for (const Truncate& truncate : local.state.truncates) {
    if (truncate.revision <= peer_revision) continue;
    MergeStateRequest request{local.file};
    request.state.truncates.push_back(truncate);
    SF_CO_RETURN_IF_ERROR(co_await context_.peers.Call(peer, request, kIndexCallTimeout));
  }
  co_return Status();
}

Task<Status> LostEvents::ResolveDroppedFiles(const std::set<ServerId>& scanned_peers,
                                             const LossMap& losses) {
  if (dropped_files_.empty()) co_return Status();
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  const auto is_scanned = [&](ServerId id) {
    return scanned_peers.contains(id) || !context_.peers.Contains(id);
  };
  std::vector<FileId> ids;
  for (const auto& [id, file] : dropped_files_) {
    if (std::ranges::all_of(file.layout->servers, is_scanned)) ids.push_back(id);
  }
  const auto resolve_file = [&](std::size_t index) -> Task<Status> {
    const FileId id = ids[index];
    if (!dropped_files_.contains(id)) co_return Status();
    const DroppedFile file = dropped_files_.at(id);
    Task<Status> resolution = file.is_dropped_here ? ResolveOwnFile(id, file, losses)
                                                   : ResolveFileOfPeers(id, file, losses);
    const Status status = co_await resolution;
    if (status.code() != ESTALE) SF_CO_RETURN_IF_ERROR(status);
    dropped_files_.erase(id);
    co_return Status();
  };
  co_return co_await TryForEach(ids.size(), kConcurrentFileCount, resolve_file);
}

// The file stays dropped unless a peer has readable bytes of it.
Task<Status> LostEvents::ResolveOwnFile(FileId id, const DroppedFile& file, const LossMap& losses) {
  const ClusterView& view = context_.peers.view();
  const ServerId self = context_.server_id();
  const Layout& layout = *file.layout;
  const auto has_records = [&](ServerId server) {
    return file.differing_peers.contains(server) && !HasLostFile(losses, server, id);
  };
  const auto is_current = [&](ServerId server) {
    const ServerInfo* peer = view.FindServer(server);
    return has_records(server) && peer != nullptr && !peer->shard.has_returned;
  };
  if (std::ranges::none_of(layout.servers, is_current)) co_return Status();
  const auto is_acting = [&](ServerId server) { return view.IsActing(server); };
  // That includes the rebuilt shards, whose rebuild may have skipped the file.
  std::vector<ServerId> lossy_servers = layout.servers;
  std::erase_if(lossy_servers, has_records);
  FileState state{.damage_marks = file.damage_marks};
  if (layout.redundancy == Redundancy::kNone || !state.damage_marks.empty() ||
      !IsLossCovered(view, layout, lossy_servers)) {
    // An acting owner would need a mark too, with a version that only it can give.
    if (std::ranges::any_of(layout.servers, is_acting)) co_return Status();
    state.Merge({.damage_marks = {{self, context_.GetFirstVersion()}}});
  } else {
    context_.repair.NoteRecreatedFile(id);
  }
  const Record record = RecreateFile{id, std::move(state)};
  SF_CO_RETURN_IF_ERROR(co_await AppendRecord(context_, record));
  peers_to_rescan_.insert(file.differing_peers.begin(), file.differing_peers.end());
  // The event of a deletion before the record has left no tombstone.
  const GetLayoutsRequest request{std::vector(1, id)};
  SF_CO_ASSIGN_OR_RETURN(const FilePage page, co_await context_.meta.Call(
                                                  request, context_.loop.Now() + kMetaCallTimeout));
  if (!page.files.empty()) co_return Status();
  const Record deletion = UpdateFile{id, {.is_deleted = true}};
  co_return co_await AppendRecord(context_, deletion);
}

Task<Status> LostEvents::ResolveFileOfPeers(FileId id, const DroppedFile& file,
                                            const LossMap& losses) {
  const ClusterView& view = context_.peers.view();
  const Layout& layout = *file.layout;
  std::vector<ServerId> lossy_servers = layout.servers;
  std::erase_if(lossy_servers, [&](ServerId server) {
    return !file.differing_peers.contains(server) && !HasLostFile(losses, server, id);
  });
  // Outside a restore, a stale disk returns only after a rebuild, and may be empty.
  const bool has_returned = context_.GetShardState().has_returned;
  const bool has_loss = context_.HasLostRecordsOf(id) ||
                        (has_returned && !view.FindServer(context_.server_id())->is_awaited);
  if (has_loss) lossy_servers.push_back(context_.server_id());
  if (!has_loss && !has_returned) co_return Status();
  if (layout.redundancy == Redundancy::kParity && IsLossCovered(view, layout, lossy_servers))
    co_return Status();
  const auto has_dropped_file = [&](ServerId peer) { return file.differing_peers.contains(peer); };
  if (!std::ranges::all_of(ListPeers(layout), has_dropped_file))
    co_return co_await marker_.MarkFile(id, layout, context_.GetFirstVersion(), {});
  // No server has a readable byte of the file.
  const Record deletion = UpdateFile{id, {.is_deleted = true}};
  co_return co_await AppendRecord(context_, deletion);
}

std::vector<ServerId> LostEvents::ListPeers(const Layout& layout) const {
  std::vector<ServerId> peers = layout.servers;
  std::erase_if(peers, [this](ServerId id) {
    const ServerInfo* peer = context_.peers.view().FindServer(id);
    return id == context_.server_id() || peer == nullptr || peer->shard.is_rebuilt;
  });
  return peers;
}

}  // namespace stripeflow
