#include "cluster/migration_recovery.h"

#include <thread>

#include "cluster/drain.h"
#include "cluster/migration_steps.h"
#include "cluster/server_paging.h"
#include "cluster/unknown_files.h"
#include "protocol/file_list_cursor.h"
#include "tools/file_tree.h"

namespace stripeflow {
namespace {

constexpr Duration kListTimeout = 15s;
constexpr Duration kPollInterval = 200ms;

// Returns the revision of the last truncate of `file` on the storage servers, or ESTALE if they
// have deleted it.
Result<Revision> FetchTruncateRevision(ClusterMonitor& monitor, const ClusterView& view,
                                       const MigrationSurvey& survey, const ListedFile& file) {
  Status error = survey.error;
  std::optional<Revision> revision;
  for (const ServerId id : file.layout.servers) {
    const ServerInfo* server = view.FindServer(id);
    // A server is removed only after all its files.
    if (server == nullptr) return MakeError(ESTALE, "server={} was removed", id);
    if (survey.absent_servers.contains(id)) continue;
    const Result<SizeReply> reply = monitor.loop().RunTask(
        CallWithRetries(monitor, *server, SizeRequest{file.id}, kListTimeout));
    if (reply.status().code() == ESTALE) return reply.status();
    if (reply.ok()) revision = std::max(revision.value_or(0), reply->truncate_revision);
    if (!reply.ok()) error = reply.status().WithContext(fmt::format("server={}", id));
  }
  if (!revision) return error;
  return *revision;
}

// Whether the file `id` exists under another name than the temporary one of a copy.
Result<bool> HasPermanentName(ClusterMonitor& monitor, FileId id) {
  const Result<FileInfo> file = LookUpFile(monitor, id);
  SF_RETURN_IF_ERROR(IgnoreError(file.status(), ESTALE));
  return file.ok() && file->parent != 0 && !IsCopyName(file->name);
}

Result<bool> IsDetached(ClusterMonitor& monitor, const ClusterView& view,
                        const MigrationSurvey& survey, const ListedFile& original, FileId copy) {
  const Result<Revision> truncate_revision = FetchTruncateRevision(monitor, view, survey, original);
  SF_RETURN_IF_ERROR(IgnoreError(truncate_revision.status(), ESTALE));
  if (truncate_revision.ok()) {
    // etcd may have been lost before any server applied the deletion. The copy has all contents of
    // an original that has not changed since its seal.
    const Revision revision = survey.files.at(copy).GetOrigin().revision;
    const auto state = survey.files.find(original.id);
    if (state == survey.files.end() || !state->second.IsSealed() ||
        state->second.GetSealSequence() > MakeSealSequence(revision) ||
        *truncate_revision > revision) {
      return false;
    }
    SF_ASSIGN_OR_RETURN(const FileIdRange retained_ids, FetchRetainedIds(monitor));
    if (copy >= retained_ids.end) return false;
  }
  SF_ASSIGN_OR_RETURN(const bool is_copy_named, HasPermanentName(monitor, copy));
  if (is_copy_named) return false;
  // Only after a restore does a name outlast the data.
  return HasPermanentName(monitor, original.id);
}

// Whether the file that a copy was made from has become writable again.
bool IsAbandoned(const MigrationSurvey& survey, const CopyOrigin& origin) {
  if (origin.originals.empty()) return false;
  const auto source = survey.files.find(origin.originals.back());
  return source != survey.files.end() &&
         source->second.GetSealSequence() > MakeSealSequence(origin.revision);
}

// Returns the latest copy of each original. Only that one can have replaced it.
std::map<FileId, FileId> FindLatestCopies(const MigrationSurvey& survey) {
  std::map<FileId, FileId> copies;
  for (const auto& [id, state] : survey.files) {
    if (IsAbandoned(survey, state.GetOrigin())) continue;
    for (const FileId original : state.GetOrigin().originals) {
      FileId& latest = copies.try_emplace(original, id).first->second;
      if (state.GetOrigin().revision > survey.files.at(latest).GetOrigin().revision) latest = id;
    }
  }
  return copies;
}

Status RemoveTemporaryCopies(ClusterMonitor& monitor, const MigrationSurvey& survey) {
  const auto is_listed = [&](ServerId id) { return survey.listed_servers.contains(id); };
  for (FileListCursor cursor({.includes_paths = true}); cursor.has_more();) {
    SF_ASSIGN_OR_RETURN(const FilePage page,
                        monitor.CallMeta(cursor.request(), kMigrationCallTimeout));
    for (const ListedFile& file : page.files) {
      // Only its servers can tell that a copy is not detached.
      if (IsCopyName(GetBaseName(file.path)) &&
          std::ranges::any_of(file.layout.servers, is_listed)) {
        SF_RETURN_IF_ERROR(RemoveCopy(monitor, file.id));
      }
    }
    cursor.AdvancePast(page);
  }
  return {};
}

// The repairs after a restore leave out the files without metadata.
bool DoCopiesNeedRepair(const ClusterView& view) {
  return view.settings.redundancy == Redundancy::kParity ||
         std::ranges::any_of(view.servers, &ServerInfo::MayLackUnknownFiles);
}

// Deletes the copies between `copy` and its original. The restore may have lost their deletions,
// and their open descriptors would then read outdated bytes.
Status DeleteIntermediateCopies(ClusterMonitor& monitor, const ClusterView& view,
                                const DetachedCopy& copy) {
  const std::vector<FileId>& originals = copy.origin.originals;
  for (auto id = originals.rbegin(); id != originals.rend() && *id != copy.original; ++id) {
    const Status status = DeleteUnknownFile(monitor, view, *id, kMigrationCallTimeout);
    SF_RETURN_IF_ERROR(status.code() == EEXIST ? RemoveCopy(monitor, *id) : status);
  }
  return {};
}

// Only stages the replacement if the copy needs a repair. Waits until `lock_deadline` for the
// release of the locks that the backup has.
Status ReplaceOriginal(ClusterMonitor& monitor, const ClusterView& view, const DetachedCopy& copy,
                       TimePoint lock_deadline) {
  SF_RETURN_IF_ERROR(DeleteIntermediateCopies(monitor, view, copy));
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    SF_ASSIGN_OR_RETURN(const FileInfo original, LookUpFile(monitor, copy.original));
    ReplaceFileRequest request{
        .original = original, .copy = copy.id, .creates_copy = true, .origin = copy.origin};
    for (const ServerId id : copy.origin.layout.servers) {
      if (const ServerInfo* server = view.FindServer(id))
        request.sealed_servers.push_back({id, server->incarnation});
    }
    const Status status =
        (DoCopiesNeedRepair(view)
             ? monitor.CallMeta(StageReplacementRequest{request}, kMigrationCallTimeout)
             : monitor.CallMeta(request, kMigrationCallTimeout))
            .status();
    if (status.code() != ETXTBSY || monitor.loop().Now() >= lock_deadline) {
      return status.WithContext(
          fmt::format("cannot recover file={} ({})", original.id, original.name));
    }
  }
}

// Executes the staged replacements, and waits until the servers serve again.
Status RepeatRestoreRepairs(ClusterMonitor& monitor) {
  SF_RETURN_IF_ERROR(WaitForSnapshots(monitor));
  const ClusterSnapshot earlier = monitor.TakeSnapshot(kListTimeout);
  SF_RETURN_IF_ERROR(monitor.CallMeta(ApplyStagedReplacementsRequest(), kMigrationCallTimeout));
  const TimePoint deadline =
      monitor.loop().Now() + 2 * earlier.settings.GetLeaseDuration() + kMigrationCallTimeout;
  for (; monitor.loop().Now() < deadline; std::this_thread::sleep_for(kPollInterval)) {
    const ClusterSnapshot snapshot = monitor.TakeSnapshot(kListTimeout);
    const auto is_pending = [&](const ServerSnapshot& previous) {
      const ServerSnapshot* server = snapshot.FindServer(previous.info.id);
      return previous.IsServing() && server != nullptr &&
             (!server->IsServing() || server->info.incarnation == previous.info.incarnation);
    };
    if (std::ranges::none_of(earlier.servers, is_pending)) return {};
  }
  return MakeError(ETIMEDOUT, "not all servers have resumed; repeat the command once they have");
}

}  // namespace

Result<MigrationSurvey> SurveyMigrations(ClusterMonitor& monitor) {
  SF_ASSIGN_OR_RETURN(const ClusterView view,
                      monitor.CallMeta(GetClusterViewRequest(), kMigrationCallTimeout));
  MigrationSurvey survey;
  const auto add_page = [&](const MigrationPage& page) {
    for (const ListedMigration& listed : page.files) survey.files[listed.file].Merge(listed.state);
    return page.next ? std::optional(ListMigrationsRequest{*page.next}) : std::nullopt;
  };
  for (const ServerInfo& server : view.servers) {
    if (server.IsActing() || server.shard.is_rebuilt) continue;
    const Status status =
        server.is_live
            ? CallPagesOnServers<ListMigrationsRequest>(monitor, {server}, add_page, kListTimeout)
            : MakeError(EHOSTDOWN, "server={} is not running", server.id);
    (status.ok() ? survey.listed_servers : survey.absent_servers).insert(server.id);
    if (survey.error.ok()) survey.error = status;
  }
  return survey;
}

Result<std::vector<DetachedCopy>> FindDetachedCopies(ClusterMonitor& monitor,
                                                     const MigrationSurvey& survey) {
  const std::map<FileId, FileId> latest_copies = FindLatestCopies(survey);
  SF_ASSIGN_OR_RETURN(const ClusterView view,
                      monitor.CallMeta(GetClusterViewRequest(), kMigrationCallTimeout));
  std::vector<DetachedCopy> copies;
  for (auto next = latest_copies.begin(); next != latest_copies.end();) {
    GetLayoutsRequest request;
    for (; next != latest_copies.end() && request.files.size() < kMaxLayoutRequestCount; ++next) {
      request.files.push_back(next->first);
    }
    SF_ASSIGN_OR_RETURN(const FilePage page, monitor.CallMeta(request, kMigrationCallTimeout));
    for (const ListedFile& original : page.files) {
      const FileId id = latest_copies.at(original.id);
      SF_ASSIGN_OR_RETURN(const bool is_detached, IsDetached(monitor, view, survey, original, id));
      if (is_detached) copies.push_back({original.id, id, survey.files.at(id).GetOrigin()});
    }
  }
  return copies;
}

Status CheckNoDetachedCopies(const std::vector<DetachedCopy>& copies) {
  if (copies.empty()) return {};
  return MakeError(EBUSY,
                   "a drain has copied {} files since the backup that etcd was restored from; run "
                   "\"stripeflow reclaim --recover-copies\" first",
                   copies.size());
}

Status RecoverCopies(ClusterMonitor& monitor, const std::vector<DetachedCopy>& copies) {
  Status status;
  SF_ASSIGN_OR_RETURN(const ClusterView view,
                      monitor.CallMeta(GetClusterViewRequest(), kMigrationCallTimeout));
  const TimePoint lock_deadline = monitor.loop().Now() + 3 * view.settings.GetLeaseDuration();
  for (const DetachedCopy& copy : copies) {
    const Status copy_status =
        IgnoreError(ReplaceOriginal(monitor, view, copy, lock_deadline), ESTALE);
    if (status.ok()) status = copy_status;
  }
  if (DoCopiesNeedRepair(view) && !copies.empty())
    SF_RETURN_IF_ERROR(RepeatRestoreRepairs(monitor));
  SF_RETURN_IF_ERROR(status);
  for (const DetachedCopy& copy : copies) {
    SF_ASSIGN_OR_RETURN(const bool has_name, HasPermanentName(monitor, copy.original));
    if (!has_name) continue;
    return MakeError(
        EAGAIN, "file={} or one of its servers has changed during the recovery; repeat the command",
        copy.original);
  }
  return {};
}

Status AbortMigrations(ClusterMonitor& monitor, const MigrationSurvey& survey) {
  SF_ASSIGN_OR_RETURN(const std::vector<DetachedCopy> copies, FindDetachedCopies(monitor, survey));
  SF_RETURN_IF_ERROR(CheckNoDetachedCopies(copies));
  SF_RETURN_IF_ERROR(RemoveTemporaryCopies(monitor, survey));
  Status error;
  for (const auto& [id, state] : survey.files) {
    if (!state.IsSealed()) continue;
    const Status status = UnsealFile(monitor, id, state.GetSealSequence(), survey.absent_servers);
    if (error.ok()) error = status.WithContext(fmt::format("cannot unseal file={}", id));
  }
  return error;
}

}  // namespace stripeflow
