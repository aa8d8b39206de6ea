#include "meta/membership/view_cache.h"

#include <map>
#include <set>

#include "meta/membership/failure_domains.h"
#include "meta/placement/pool_records.h"
#include "meta/placement/weights.h"
#include "meta/restore/awaited_servers.h"
#include "meta/restore/skipped_files.h"

namespace stripeflow::meta {
namespace {

std::set<ServerId> ParseServerIds(const Table& table, const RangeResult& range) {
  std::set<ServerId> ids;
  for (const KeyValue& entry : range.entries) {
    ids.insert(static_cast<ServerId>(table.ParseId(entry.key)));
  }
  return ids;
}

}  // namespace

void WriteServer(Operation& operation, ServerId id, const ServerRecord& record) {
  operation.Write(kServers.GetKey(id), record);
  operation.Write(kMembershipKey, Marker());
}

ViewCache::ViewCache(EventLoop& loop, KeyValueStore& store, const ClusterSettings& settings,
                     bool has_failover)
    : clock_(loop),
      store_(store),
      view_(std::make_shared<const ClusterView>(
          ClusterView{.settings = settings, .has_failover = has_failover})),
      reload_mutex_(loop, 1) {}

Task<Result<std::shared_ptr<const ClusterView>>> ViewCache::GetCurrentView(KeyValueStore& store) {
  SF_CO_ASSIGN_OR_RETURN(const auto marker, co_await ReadValue<Marker>(store, kMembershipKey));
  co_return co_await GetViewThrough(marker.revision);
}

Task<Result<std::shared_ptr<const ClusterView>>> ViewCache::GetViewThrough(
    Revision marker_revision) {
  if (view_->revision >= marker_revision) co_return view_;
  const Semaphore::Permit permit = co_await reload_mutex_.Acquire();
  if (view_->revision < marker_revision) SF_CO_RETURN_IF_ERROR(co_await Reload(marker_revision));
  co_return view_;
}

Revision ViewCache::FindLiveRecordRevision(ServerId id, Incarnation incarnation) const {
  const ServerInfo* server = view_->FindServer(id);
  const bool is_live = server != nullptr && server->is_live && server->incarnation == incarnation;
  return is_live ? record_revisions_.at(id) : 0;
}

Task<Status> ViewCache::Reload(Revision min_revision) {
  const Transaction read{.reads = {{kMembershipKey},
                                   kServers.GetRange(),
                                   kShards.GetRange(),
                                   kDomains.GetRange(),
                                   {kDomainChangeKey},
                                   kFullServers.GetRange(),
                                   kUnfitServers.GetRange(),
                                   kSingleDomainServers.GetRange(),
                                   kSkippedFiles.GetRange(),
                                   kCapacities.GetRange(),
                                   kAwaitedServers.GetRange(),
                                   {kPoolsKey},
                                   {kPoolLinksKey},
                                   {kWeightsKey},
                                   {kRestoreKey}},
                         .min_revision = min_revision};
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await store_.Execute(read));
  ClusterView view{.settings = settings(), .has_failover = view_->has_failover};
  std::map<ServerId, ShardState> shards;
  for (const KeyValue& entry : result.ranges[2].entries) {
    SF_CO_ASSIGN_OR_RETURN(const ShardRecord record, DecodeValue<ShardRecord>(entry));
    shards[static_cast<ServerId>(kShards.ParseId(entry.key))] = record.state;
  }
  const std::set<ServerId> full_servers = ParseServerIds(kFullServers, result.ranges[5]);
  const std::set<ServerId> single_domain_servers =
      ParseServerIds(kSingleDomainServers, result.ranges[7]);
  const std::set<ServerId> awaited_servers = ParseServerIds(kAwaitedServers, result.ranges[10]);
  for (const KeyValue& marker : result.ranges[0].entries) view.revision = marker.revision;
  std::map<ServerId, Revision> record_revisions;
  for (const KeyValue& entry : result.ranges[1].entries) {
    SF_CO_ASSIGN_OR_RETURN(const ServerRecord record, DecodeValue<ServerRecord>(entry));
    if (record.is_removed) continue;
    const auto id = static_cast<ServerId>(kServers.ParseId(entry.key));
    record_revisions[id] = entry.revision;
    view.servers.push_back({.id = id,
                            .address = record.address,
                            .incarnation = record.incarnation,
                            .is_live = record.is_live,
                            .is_degraded = record.is_degraded,
                            .needs_repair = record.repair.has_value(),
                            .is_draining = record.is_draining,
                            .expired_revision = record.is_expired ? entry.revision : 0,
                            .is_shut_down = record.is_shut_down,
                            .shard = shards[id],
                            .is_short_of_space = full_servers.contains(id),
                            .has_single_domain_file = single_domain_servers.contains(id),
                            .is_awaited = awaited_servers.contains(id)});
  }
  for (const KeyValue& entry : result.ranges[6].entries) {
    SF_CO_ASSIGN_OR_RETURN(const UnfitRecord record, DecodeValue<UnfitRecord>(entry));
    const auto server =
        std::ranges::find(view.servers, kUnfitServers.ParseId(entry.key), &ServerInfo::id);
    if (server != view.servers.end() && server->incarnation == record.incarnation) {
      server->unfit_revision = entry.revision;
    }
  }
  for (const KeyValue& entry : result.ranges[9].entries) {
    const auto server =
        std::ranges::find(view.servers, kCapacities.ParseId(entry.key), &ServerInfo::id);
    if (server == view.servers.end()) continue;
    SF_CO_ASSIGN_OR_RETURN(server->capacity_bytes, DecodeValue<std::uint64_t>(entry));
  }
  SF_CO_RETURN_IF_ERROR(AddDomains(result.ranges[3], result.ranges[4], view));
  SF_CO_RETURN_IF_ERROR(AddSkippedFiles(result.ranges[8], view));
  SF_CO_ASSIGN_OR_RETURN(const auto restore, DecodeStored<RestoreRecord>(result.ranges.back()));
  SF_CO_RETURN_IF_ERROR(
      AddPools(result.ranges[11], result.ranges[12], restore.value.generation, view));
  SF_CO_RETURN_IF_ERROR(AddWeights(result.ranges[13], view));
  if (restore.exists()) {
    view.retained_ids = restore.value.retained_ids;
    view.restore_state =
        restore.value.is_pending ? RestoreState::kPending : RestoreState::kFinished;
  }
  for (const ServerInfo& server : view.servers) {
    const ServerInfo* earlier = view_->FindServer(server.id);
    if (server.HasLiveDisk() && server.incarnation > 1 &&
        (earlier == nullptr || !earlier->HasLiveDisk())) {
      restart_time_ = clock_.Now();
    }
  }
  recoveries_.NoteView(*view_, view);
  history_.AddView(*view_, view);
  record_revisions_ = std::move(record_revisions);
  view_ = std::make_shared<const ClusterView>(std::move(view));
  co_return Status();
}

}  // namespace stripeflow::meta
