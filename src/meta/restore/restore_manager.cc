#include "meta/restore/restore_manager.h"

#include <spdlog/spdlog.h>

#include <map>
#include <set>

#include "meta/restore/awaited_servers.h"
#include "meta/restore/generation.h"
#include "meta/restore/membership_snapshot.h"
#include "meta/restore/skipped_files.h"
#include "protocol/lost_domains.h"

namespace stripeflow::meta {
namespace {

// The reports lag etcd by a few seconds. This exceeds what it can have issued in that time.
constexpr Incarnation kIncarnationGap = 1024;
// Each server takes up to eight operations.
constexpr std::size_t kBatchServerCount = kMaxTransactionOperationCount / 9;

struct ReportRecord {
  Incarnation incarnation = 0;
  bool has_snapshot = false;
  SF_FIELDS(incarnation, has_snapshot)
};

// The disk with the latest registration among those that have reported for one server.
struct ReportedDisk {
  std::uint64_t id = 0;
  Incarnation incarnation = 0;
  bool has_snapshot = false;  // On any of those disks.
};
using ReporterMap = std::map<std::uint64_t, ReportedDisk>;

ReporterMap ParseReports(const RangeResult& reports) {
  ReporterMap reporters;
  for (const KeyValue& report : reports.entries) {
    const Result<ReportRecord> record = DecodeValue<ReportRecord>(report);
    if (!record.ok()) continue;  // It has an earlier format, so its server reports again.
    ReportedDisk& disk = reporters[kRestoreReports.ParseId(report.key)];
    disk.has_snapshot |= record->has_snapshot;
    if (record->incarnation <= disk.incarnation) continue;
    disk.id = kRestoreReports.ParseId(report.key, 1);
    disk.incarnation = record->incarnation;
  }
  return reporters;
}

// Repeats the registration of a replacement that is later than the snapshot.
void AddReplacement(SnapshotEntry& entry, const ReportedDisk& disk,
                    std::vector<SkippedFiles>& skipped_files) {
  ServerRecord& record = entry.server;
  if (disk.id == record.disk_id || disk.incarnation <= record.incarnation) return;
  record.disk_id = disk.id;
  record.incarnation = disk.incarnation;
  record.is_degraded = !entry.shard.state.is_rebuilt;
  record.repair.reset();
  const auto skipped = std::ranges::find(skipped_files, entry.id, &SkippedFiles::server);
  if (skipped != skipped_files.end()) skipped->stale_incarnation = disk.incarnation;
}

// The failure domain of each server that is neither removed nor retired.
std::map<ServerId, std::string> ListDomains(const MembershipSnapshot& snapshot) {
  std::map<ServerId, std::string> domains;
  std::set<std::string> names;
  for (const SnapshotEntry& entry : snapshot.entries) {
    if (entry.server.is_removed || entry.shard.state.is_retired) continue;
    names.insert(domains[entry.id] = entry.domain.name);
  }
  // As in the cluster view, by whose domains CheckSnapshotsSaved counts.
  if (names.size() == 1 || names.contains("")) {
    for (auto& [id, name] : domains) name = std::to_string(id);
  }
  return domains;
}

struct ReportSurvey {
  std::map<ServerId, std::string> server_domains;
  std::set<std::string> domains;
  std::set<std::string> reported_domains;  // A server has reported a snapshot.
  // The rest leaves the rebuilt servers out.
  std::set<std::string> needed_domains;
  std::set<std::string> incomplete_domains;  // A server has reported no snapshot.
  std::set<std::string> missing_domains;     // A server has not reported at all.
  std::vector<ServerId> missing_servers;
};

ReportSurvey SurveyReports(const MembershipSnapshot& snapshot, const ReporterMap& reporters) {
  ReportSurvey survey{ListDomains(snapshot)};
  for (const SnapshotEntry& entry : snapshot.entries) {
    if (!survey.server_domains.contains(entry.id)) continue;
    const std::string& domain = survey.server_domains.at(entry.id);
    const bool has_snapshot = reporters.contains(entry.id) && reporters.at(entry.id).has_snapshot;
    survey.domains.insert(domain);
    if (has_snapshot) survey.reported_domains.insert(domain);
    if (entry.shard.state.is_rebuilt) continue;
    survey.needed_domains.insert(domain);
    if (!has_snapshot) survey.incomplete_domains.insert(domain);
    if (reporters.contains(entry.id)) continue;
    survey.missing_domains.insert(domain);
    survey.missing_servers.push_back(entry.id);
  }
  return survey;
}

// The reports of one domain never are: its disks may have been replaced, which only another
// domain's snapshot shows. Beside too many lost domains, a missing one may be the only one that has
// saved a failover.
bool AreReportsSufficient(const ReportSurvey& survey, const ClusterView& view) {
  const std::size_t budget = GetLossBudget(view);
  const bool is_covered =
      view.settings.redundancy == Redundancy::kNone ||
      (survey.missing_domains.size() <= budget && survey.incomplete_domains.size() <= budget + 1);
  const std::size_t reported_count = survey.reported_domains.size();
  return survey.missing_servers.empty() ||
         (is_covered && reported_count > 1 && 2 * reported_count >= survey.domains.size());
}

// Whether all snapshots may be lost that an acting owner of `shard` has waited for. It takes no
// writes with fewer than two other domains.
bool MayHideFailover(const ReportSurvey& survey, const ClusterView& view, ServerId shard) {
  const auto count_others = [&](const std::set<std::string>& domains) {
    return domains.size() - domains.count(survey.server_domains.at(shard));
  };
  if (!survey.server_domains.contains(shard)) return false;
  return count_others(survey.incomplete_domains) >=
         std::max<std::size_t>(GetFailoverWitnessCount(view, count_others(survey.needed_domains)),
                               2);
}

// The disk may lack events that only the lost etcd had, and the writes of a failover that no report
// shows. A repair that is not degraded finds both, and counts as no loss.
void OrderFullRepair(ServerRecord& record, FileId file_id_limit) {
  if (!record.repair || record.repair->stale_incarnation == 0) {
    record.repair = {.stale_incarnation = record.incarnation + 1, .file_id_limit = file_id_limit};
  }
  record.repair_view_revision = 0;
}

// Makes the server look stopped, above every incarnation that it may have had.
void EndIncarnations(SnapshotEntry& entry, bool has_reported) {
  ServerRecord& record = entry.server;
  record.incarnation = std::min(record.incarnation + kIncarnationGap, kMaxIncarnation);
  record.is_live = false;
  record.is_expired = record.is_shut_down = true;
  // A disk that was about to return may have served since. Only its own report shows that.
  ShardState& state = entry.shard.state;
  if (!has_reported && (state.is_recalled || state.acting_owner == kNoServer)) {
    state.is_rebuilt = false;
  }
}

void WriteEntry(Operation& operation, SnapshotEntry entry, bool keeps_awaited_state,
                const std::vector<SkippedFiles>& skipped_files) {
  const auto write_or_delete = [&](const Table& table, bool exists, const auto& value) {
    if (exists && !entry.server.is_removed) {
      operation.Write(table.GetKey(entry.id), value);
    } else {
      operation.Delete(table.GetKey(entry.id));
    }
  };
  WriteServer(operation, entry.id, entry.server);
  entry.domain.regrouped_revision = entry.is_regrouped ? kCommitRevision : 0;
  write_or_delete(kShards, true, entry.shard);
  write_or_delete(kServerLeases, true, ServerProgress{.position = entry.position});
  write_or_delete(kDomains, !entry.domain.name.empty(), entry.domain);
  if (!keeps_awaited_state) {
    write_or_delete(kAwaitedServers, !entry.shard.state.is_rebuilt && !entry.shard.state.is_retired,
                    Marker());
  }
  write_or_delete(kSingleDomainServers, entry.has_single_domain_file, Marker());
  const auto skipped = std::ranges::find(skipped_files, entry.id, &SkippedFiles::server);
  const bool has_skipped_files = skipped != skipped_files.end();
  write_or_delete(kSkippedFiles, has_skipped_files, has_skipped_files ? *skipped : SkippedFiles());
}

// The files that the backup lacks have ids below the generation. etcd's floor is no lower bound,
// since it may have risen between the rollback and its acceptance.
Task<Status> RetainUnknownFiles(Operation& operation, RestoreRecord& restore) {
  SF_CO_ASSIGN_OR_RETURN(const auto next_id, co_await operation.Read<FileId>(kNextFileIdKey));
  FileIdRange& range = restore.retained_ids;
  range = {0, std::max(next_id.value, restore.generation)};
  operation.Write(kNextFileIdKey, range.end);
  co_return Status();
}

Task<Result<EmptyReply>> StoreReport(Operation& operation, const ReportMembershipRequest& request) {
  SF_CO_ASSIGN_OR_RETURN(const auto restore, co_await operation.Read<RestoreRecord>(kRestoreKey));
  if (!restore.value.is_pending || restore.value.rewritten_count != 0) co_return EmptyReply();
  SF_CO_RETURN_IF_ERROR(
      co_await RaiseGenerationAbove(operation, restore.value.generation, request.witness));
  const auto snapshot = DecodeValue<MembershipSnapshot>({.value = request.snapshot});
  const bool has_snapshot = snapshot.ok() && snapshot->format_version <= kFormatVersion &&
                            snapshot->cluster_id == request.cluster_id;
  operation.Write(kRestoreReports.GetKey(request.server, request.disk_id),
                  ReportRecord{request.disk_incarnation, has_snapshot});
  if (!has_snapshot) co_return EmptyReply();
  SF_CO_ASSIGN_OR_RETURN(const auto latest,
                         co_await operation.Read<MembershipSnapshot>(kRestoreSnapshotKey));
  if (std::pair(snapshot->generation, snapshot->revision) >
      std::pair(latest.value.generation, latest.value.revision)) {
    operation.Write(kRestoreSnapshotKey, *snapshot);
  }
  co_return EmptyReply();
}

}  // namespace

Task<Result<MembershipSnapshotReply>> RestoreManager::GetSnapshot() {
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views_.GetCurrentView());
  const Semaphore::Permit permit = co_await snapshot_mutex_.Acquire();
  const TimePoint now = runner_.loop().Now();
  if (snapshot_revision_ < view->revision || now - snapshot_time_ > kHeartbeatInterval) {
    SF_CO_ASSIGN_OR_RETURN(const MembershipSnapshot snapshot,
                           co_await ReadMembershipSnapshot(runner_.store(), views_));
    snapshot_revision_ = snapshot.revision;
    snapshot_time_ = now;
    encoded_snapshot_ = EncodeValue(snapshot);
  }
  co_return MembershipSnapshotReply{encoded_snapshot_, snapshot_revision_};
}

Task<Result<EmptyReply>> RestoreManager::CheckSnapshotsSaved(WaitForSnapshotsRequest request) {
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views_.GetCurrentView());
  const KeyRange range = kServerLeases.GetRange();
  SF_CO_ASSIGN_OR_RETURN(const RangeResult leases, co_await ReadRange(runner_.store(), range));
  const bool has_domains = view->CountDomains() > 1;
  const bool has_parity = view->settings.redundancy == Redundancy::kParity;
  std::set<DomainId> saved_domains;
  std::set<DomainId> unsaved_domains;
  std::map<DomainId, ServerId> pending_servers;
  bool awaits_live_server = false;
  for (const KeyValue& lease : leases.entries) {
    const auto id = static_cast<ServerId>(kServerLeases.ParseId(lease.key));
    const ServerInfo* server = view->FindServer(id);
    if (server == nullptr || id == request.excluded_server) continue;
    const bool is_awaited = request.awaits_down_servers && !server->shard.is_rebuilt;
    SF_CO_ASSIGN_OR_RETURN(const ServerProgress progress, DecodeValue<ServerProgress>(lease));
    const DomainId domain = has_domains ? server->GetDomain() : id;
    const bool is_saved = progress.view_revision >= request.view_revision;
    if (!is_saved && !server->shard.is_retired) unsaved_domains.insert(domain);
    if (!server->HasLiveDisk() && !is_awaited) continue;
    if (is_saved) {
      saved_domains.insert(domain);
    } else {
      pending_servers[domain] = id;
      awaits_live_server |= server->HasLiveDisk();
    }
  }
  // The domains must include a reporter of each set that AreReportsSufficient accepts.
  if (!has_parity)
    std::erase_if(saved_domains, [&](DomainId id) { return pending_servers.contains(id); });
  const std::size_t domain_count = has_domains ? view->CountDomains() : view->servers.size();
  // Each of two domains has a reporter.
  if (domain_count == 2 && unsaved_domains.size() == 1 && !awaits_live_server)
    co_return EmptyReply();
  if (pending_servers.empty() ||
      saved_domains.size() > (has_parity ? GetLossBudget(*view) : domain_count / 2)) {
    co_return EmptyReply();
  }
  co_return MakeError(kMetaUnavailableError, "server={} has not saved the view of revision={}",
                      pending_servers.begin()->second, request.view_revision);
}

Task<Result<EmptyReply>> RestoreManager::AddReport(ReportMembershipRequest request) {
  if (request.cluster_id != views_.settings().cluster_id) {
    co_return MakeError(EMEDIUMTYPE, "cluster_id={:x} is not this cluster's", request.cluster_id);
  }
  const KeyRange key{kRestoreReports.GetKey(request.server, request.disk_id)};
  SF_CO_ASSIGN_OR_RETURN(const RangeResult report, co_await ReadRange(runner_.store(), key));
  if (!ParseReports(report).empty() || !guard_.is_restore_pending()) co_return EmptyReply();
  auto update = runner_.Run<EmptyReply>(
      [&](Operation& operation) { return StoreReport(operation, request); });
  co_return co_await update;
}

Task<Status> RestoreManager::FinishIfReady(MigrationManager& migrations) {
  if (!guard_.is_restore_pending()) co_return Status();
  const TimePoint now = runner_.loop().Now();
  const Duration lease_duration = views_.settings().GetLeaseDuration();
  if (std::exchange(pending_generation_, guard_.generation()) != guard_.generation()) {
    // The margin allows for clocks that run at different rates.
    lease_end_time_ = now + lease_duration + lease_duration / 10;
  }
  if (now < lease_end_time_) co_return Status();
  SF_CO_RETURN_IF_ERROR(co_await migrations.ApplyStagedReplacements(runner_));
  auto rewrite = runner_.Run<std::vector<ServerId>>(
      [this](Operation& operation) { return RewriteNextServers(operation); });
  SF_CO_ASSIGN_OR_RETURN(const std::vector<ServerId> awaited_servers, co_await rewrite);
  if (!awaited_servers.empty() && now >= next_log_time_) {
    spdlog::warn(
        "the restore waits for the start of servers=[{}]; start one whose disk is lost with "
        "\"stripeflow server replace --accept-data-loss\"",
        fmt::join(awaited_servers, ","));
    next_log_time_ = now + lease_duration;
  }
  co_return Status();
}

Task<Result<std::vector<ServerId>>> RestoreManager::RewriteNextServers(Operation& operation) {
  std::vector<ServerId> awaited_servers;
  SF_CO_ASSIGN_OR_RETURN(auto stored, co_await operation.Read<RestoreRecord>(kRestoreKey));
  RestoreRecord& restore = stored.value;
  if (!restore.is_pending || restore.generation != pending_generation_) co_return awaited_servers;
  const KeyRange report_range = kRestoreReports.GetRange();
  SF_CO_ASSIGN_OR_RETURN(const auto reports, co_await ReadRange(operation.store(), report_range));
  const ReporterMap reporters = ParseReports(reports);
  SF_CO_ASSIGN_OR_RETURN(auto latest,
                         co_await operation.Read<MembershipSnapshot>(kRestoreSnapshotKey));
  MembershipSnapshot& snapshot = latest.value;
  if (restore.rewritten_count == 0) {
    SF_CO_ASSIGN_OR_RETURN(const MembershipSnapshot backup,
                           co_await ReadMembershipSnapshot(runner_.store(), views_));
    snapshot = MergeSnapshots(backup, std::move(snapshot));
    const ReportSurvey survey = SurveyReports(snapshot, reporters);
    if (!AreReportsSufficient(survey, views_.cached_view())) co_return survey.missing_servers;
    SF_CO_RETURN_IF_ERROR(co_await RetainUnknownFiles(operation, restore));
    SF_CO_RETURN_IF_ERROR(co_await FindRestoredFiles(operation, snapshot));
    for (SnapshotEntry& entry : snapshot.entries) {
      ShardState& shard = entry.shard.state;
      if (views_.cached_view().has_failover && shard.acting_owner == kNoServer && !shard.is_rebuilt)
        shard.has_returned |= MayHideFailover(survey, views_.cached_view(), entry.id);
      // Without a reported snapshot, the repair of the replacement may have ended long ago.
      if (snapshot.revision != 0 && reporters.contains(entry.id))
        AddReplacement(entry, reporters.at(entry.id), snapshot.skipped_files);
    }
    if (snapshot.has_domain_change) operation.Write(kDomainChangeKey, Marker());
  }

  SF_CO_ASSIGN_OR_RETURN(const bool is_lossless, co_await IsRestoreLossless(operation, restore));
  const std::size_t end =
      std::min(restore.rewritten_count + kBatchServerCount, snapshot.entries.size());
  for (; restore.rewritten_count < end; ++restore.rewritten_count) {
    SnapshotEntry entry = snapshot.entries[restore.rewritten_count];
    const bool is_acting = entry.shard.state.acting_owner != kNoServer;
    operation.Write(kRestoredDisks.GetKey(entry.id),
                    is_acting ? entry.shard.disk_incarnation : entry.server.incarnation);
    EndIncarnations(entry, reporters.contains(entry.id));
    if (!entry.shard.state.is_rebuilt) OrderFullRepair(entry.server, restore.retained_ids.end);
    const bool keeps_awaited_state = is_lossless && !reporters.contains(entry.id);
    WriteEntry(operation, std::move(entry), keeps_awaited_state, snapshot.skipped_files);
  }
  restore.is_pending = end < snapshot.entries.size();
  if (restore.is_pending) {
    operation.Write(kRestoreSnapshotKey, snapshot);
  } else {
    operation.Delete(kRestoreSnapshotKey);
    operation.transaction().deletions.push_back(report_range);
  }
  operation.Write(kRestoreKey, restore);
  operation.Write(kMembershipKey, Marker());
  co_return awaited_servers;
}

Task<Result<EmptyReply>> CheckNotRestored(KeyValueStore& store, CheckNotRestoredRequest request) {
  const KeyRange range = kRevisionFloors.GetRange();
  SF_CO_ASSIGN_OR_RETURN(const RangeResult floors, co_await ReadRange(store, range));
  const auto is_later = [&](const KeyValue& floor) {
    return std::cmp_greater(kRevisionFloors.ParseId(floor.key), request.revision);
  };
  if (std::ranges::none_of(floors.entries, is_later)) co_return EmptyReply();
  co_return MakeError(EIO, "a restore of etcd may have lost the change at revision={}",
                      request.revision);
}

Task<Result<EmptyReply>> ReleaseRetainedFiles(ViewCache& /*views*/, Operation& operation,
                                              const ReleaseRetainedFilesRequest& /*request*/) {
  SF_CO_ASSIGN_OR_RETURN(auto restore, co_await operation.Read<RestoreRecord>(kRestoreKey));
  FileIdRange& ids = restore.value.retained_ids;
  if (ids.empty()) co_return EmptyReply();
  ids.begin = ids.end;
  operation.Write(kRestoreKey, restore.value);
  operation.Write(kMembershipKey, Marker());
  SF_CO_RETURN_IF_ERROR(co_await ForgetSkippedFiles(operation));
  co_return EmptyReply();
}

}  // namespace stripeflow::meta
