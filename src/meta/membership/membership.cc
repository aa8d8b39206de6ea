#include "meta/membership/membership.h"

#include <spdlog/spdlog.h>

#include "meta/membership/lease_renewal.h"
#include "meta/membership/registration.h"
#include "meta/membership/shard_moves.h"
#include "meta/membership/unfit_servers.h"
#include "meta/namespace/file_id_floor.h"
#include "meta/namespace/file_queries.h"
#include "meta/placement/weights.h"
#include "meta/restore/awaited_servers.h"
#include "meta/restore/skipped_files.h"
#include "protocol/file_list_cursor.h"
#include "protocol/shard_map.h"

namespace stripeflow::meta {
namespace {

// Long enough for a heartbeat that has to fail over from a paused service.
constexpr Duration kLivenessTimeout = 3 * kHeartbeatInterval;
// Servers that stop together have sent their last heartbeats at different times. The first of them
// to expire must not look like a single failure, so this replaces kLivenessTimeout at that moment.
constexpr Duration kCommonFailureTimeout = 2 * kHeartbeatInterval;
// The time between two rounds of heartbeats grows with the cluster, so a small one waits little.
constexpr Duration kRoundIntervalPerServer = 1ms;
constexpr Duration kMaxRoundInterval = 100ms;

Task<Result<ServerRecord>> ReadServer(Operation& operation, ServerId id) {
  SF_CO_ASSIGN_OR_RETURN(auto stored, co_await operation.Read<ServerRecord>(kServers.GetKey(id)));
  if (!stored.exists()) co_return MakeError(ENXIO, "server={} is not registered", id);
  co_return std::move(stored.value);
}

// Buffers `progress` and returns the server's record, if `incarnation` is the latest.
Task<Result<ServerRecord>> PublishProgress(Operation& operation, ServerId id,
                                           Incarnation incarnation, ServerProgress progress) {
  auto lease_task = ReadValue<ServerProgress>(operation.store(), kServerLeases.GetKey(id));
  lease_task.Start();
  SF_CO_ASSIGN_OR_RETURN(auto stored, co_await operation.Read<ServerRecord>(kServers.GetKey(id)));
  SF_CO_ASSIGN_OR_RETURN(const auto lease, co_await lease_task);
  if (!stored.exists() || stored.value.is_removed) {
    co_return MakeError(kSupersededError, "server={} is not a member of the cluster", id);
  }
  if (stored.value.incarnation < incarnation) {
    co_return MakeError(kShardMovedError,
                        "etcd lacks the registration of incarnation={} of server={}", incarnation,
                        id);
  }
  if (stored.value.incarnation != incarnation) {
    SF_CO_ASSIGN_OR_RETURN(const auto shard,
                           co_await operation.Read<ShardRecord>(kShards.GetKey(id)));
    if (shard.value.state.acting_owner != kNoServer &&
        shard.value.disk_incarnation == incarnation) {
      co_return MakeError(kShardMovedError, "shard={} has failed over to server={}", id,
                          shard.value.state.acting_owner);
    }
    co_return MakeError(kSupersededError, "incarnation={} of server={} is superseded by {} at {}",
                        incarnation, id, stored.value.incarnation, stored.value.address);
  }
  // Requests can arrive out of order.
  if (progress.position < lease.value.position) progress = lease.value;
  progress.view_revision = std::max(progress.view_revision, lease.value.view_revision);
  progress.event_revision = std::max(progress.event_revision, lease.value.event_revision);
  WriteLease(operation, id, lease, progress);
  co_return std::move(stored.value);
}

// Call it when the lease of `incarnation` ends. Its disk then stores nothing for a later file.
Task<Status> StartAbsence(Operation& operation, ServerId id, Incarnation incarnation) {
  SF_CO_ASSIGN_OR_RETURN(const FileId file_id_limit,
                         co_await ReadFileIdLimitOfDisk(operation, id, incarnation));
  operation.Write(kAbsences.GetKey(id), AbsenceRecord{incarnation, file_id_limit});
  co_return Status();
}

// Call it when an expired lease is renewed. That of an acting owner brings no disk back.
Task<Status> EndAbsence(Operation& operation, ServerId id) {
  SF_CO_ASSIGN_OR_RETURN(const auto shard,
                         co_await operation.Read<ShardRecord>(kShards.GetKey(id)));
  if (shard.value.state.acting_owner == kNoServer) operation.Delete(kAbsences.GetKey(id));
  co_return Status();
}

Task<Status> RenewLease(Operation& operation, const HeartbeatRequest& request) {
  SF_CO_ASSIGN_OR_RETURN(
      ServerRecord record,
      co_await PublishProgress(operation, request.server, request.incarnation, request.progress));
  if (record.is_shut_down) {
    co_return MakeError(kSupersededError, "server={} has shut down", request.server);
  }
  if (record.is_expired) SF_CO_RETURN_IF_ERROR(co_await EndAbsence(operation, request.server));
  if (request.uses_disk) SF_CO_RETURN_IF_ERROR(co_await MarkDiskInUse(operation, request.server));
  if (request.is_recovered) {
    SF_CO_RETURN_IF_ERROR(co_await UpdateSkippedFiles(operation, request.server, record));
    SF_CO_RETURN_IF_ERROR(co_await FinishShardRepair(operation, request.server));
  }
  const bool ends_repair = request.is_recovered && record.repair;
  if (ends_repair) {
    record.repair.reset();
    record.is_degraded = false;
    operation.Delete(kAwaitedServers.GetKey(request.server));
  }
  if (ends_repair || !record.is_live) {
    record.is_live = true;
    record.is_expired = false;
    WriteServer(operation, request.server, record);
  }
  co_return Status();
}

Task<Result<bool>> WriteDownState(Operation& operation, ServerId id, Revision lease_revision,
                                  bool is_expired) {
  SF_CO_ASSIGN_OR_RETURN(const auto lease,
                         co_await operation.Read<ServerProgress>(kServerLeases.GetKey(id)));
  if (lease.revision != lease_revision) co_return false;
  SF_CO_ASSIGN_OR_RETURN(ServerRecord record, co_await ReadServer(operation, id));
  if (record.is_expired || (!record.is_live && !is_expired)) co_return false;
  record.is_live = false;
  record.is_expired = is_expired;
  if (is_expired) SF_CO_RETURN_IF_ERROR(co_await StartAbsence(operation, id, record.incarnation));
  WriteServer(operation, id, record);
  co_return true;
}

}  // namespace

Membership::Membership(OperationRunner& runner, MarkerTracker& markers, ViewCache& views,
                       EventLog& events, RollbackGuard& guard, Network& network,
                       const Credentials& credentials, Duration rebuild_delay)
    : runner_(runner),
      markers_(markers),
      views_(views),
      events_(events),
      guard_(guard),
      revoker_(runner, network, credentials),
      rebuild_timer_(runner.loop(), rebuild_delay),
      crash_loops_(runner.loop(), network, credentials, rebuild_delay),
      tracker_(runner.loop(), views.settings().GetLeaseDuration()) {}

Task<Result<RegisterReply>> Membership::Register(RegisterRequest request) {
  auto registration = runner_.RunOnce<RegisterReply>(
      request.request_id, [&](Operation& operation) { return TryRegister(operation, request); });
  SF_CO_ASSIGN_OR_RETURN(RegisterReply reply, co_await registration);
  spdlog::info("server={} registered with incarnation={}", request.server, reply.incarnation);
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views_.GetCurrentView());
  reply.view = *view;
  co_return reply;
}

// A process that has outlived its failover has delays of its own, and a new disk is a repair.
Task<Status> Membership::CheckMayReturn(Operation& operation, const RegisterRequest& request) {
  const ServerId id = request.server;
  if (request.is_returning) co_return Status();
  const bool is_delayed = co_await crash_loops_.CheckReturnIsDelayed(views_.cached_view(), id);
  if (!is_delayed) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(const auto server,
                         co_await operation.Read<ServerRecord>(kServers.GetKey(id)));
  if (server.value.disk_id != request.disk_id) co_return Status();
  co_return MakeError(kMetaUnavailableError,
                      "server={} has failed soon after each return, so it stays away for "
                      "rebuild_delay and until its shard is rebuilt",
                      id);
}

Task<Result<RegisterReply>> Membership::TryRegister(Operation& operation,
                                                    const RegisterRequest& request) {
  if (request.cluster_id == views_.settings().cluster_id) {
    SF_CO_RETURN_IF_ERROR(
        co_await guard_.CheckWitness(operation.store(), request.server, request.witness));
  }
  SF_CO_ASSIGN_OR_RETURN(const auto restore, co_await operation.Read<RestoreRecord>(kRestoreKey));
  if (restore.value.is_pending) co_return MakePendingRestoreError();
  if (request.acting_owner != kNoServer) {
    co_return co_await RegisterActingOwner(operation, views_, request);
  }
  SF_CO_ASSIGN_OR_RETURN(const auto next_id,
                         co_await ReadValue<FileId>(operation.store(), kNextFileIdKey));
  Result<RegisterReply> reply = co_await RegisterServer(operation, views_, request);
  if (reply.ok() && reply->disk_state == DiskState::kNew && next_id.exists() &&
      guard_.is_confirmed_by_majority()) {
    SF_CO_RETURN_IF_ERROR(co_await RewriteFileIdFloor(operation));
  }
  if (reply.status().code() == EADDRINUSE) {
    SF_CO_RETURN_IF_ERROR(co_await CheckMayReturn(operation, request));
    auto recall =
        runner_.Run<bool>([&](Operation& other) { return RecallShard(other, request.server); });
    SF_CO_ASSIGN_OR_RETURN(const bool is_recalled, co_await recall);
    if (is_recalled) {
      co_return MakeError(kMetaUnavailableError, "waiting for the acting owner to release shard={}",
                          request.server);
    }
  }
  if (reply.status().code() != EADDRINUSE ||
      tracker_.IsBeingRenewed(kServerLeases.GetKey(request.server))) {
    co_return reply;
  }
  co_return MakeError(kMetaUnavailableError, "waiting for a lease to expire: {}",
                      reply.status().message());
}

Task<Result<HeartbeatReply>> Membership::TryHeartbeat(Operation& operation,
                                                      const HeartbeatRequest& request) {
  // A heartbeat that its server has given up must not keep conflicting with the next one.
  if (operation.is_retry()) {
    co_return MakeError(kMetaUnavailableError, "the lease of server={} was changed concurrently",
                        request.server);
  }
  HeartbeatReply reply{.generation = guard_.generation(), .lease_revision = kCommitRevision};
  SF_CO_RETURN_IF_ERROR(
      co_await guard_.CheckWitness(operation.store(), request.server, request.witness));
  SF_CO_ASSIGN_OR_RETURN(const auto mutation,
                         co_await ReadValue<Marker>(operation.store(), kLastMutationKey));
  reply.last_mutation_revision = mutation.revision;
  const Status status = co_await RenewLease(operation, request);
  if (request.witness.generation < reply.generation) {
    SF_CO_ASSIGN_OR_RETURN(const auto restore, co_await operation.Read<RestoreRecord>(kRestoreKey));
    if (restore.value.is_pending || status.code() == kSupersededError) {
      co_return MakeError(kShardMovedError, "etcd was restored from a backup");
    }
  }
  SF_CO_RETURN_IF_ERROR(status);
  co_return reply;
}

Task<Result<HeartbeatReply>> Membership::CommitHeartbeat(std::uint64_t connection_id,
                                                         const HeartbeatRequest& request) {
  // An extension advances no witness, which the heartbeat in progress does.
  const bool may_be_extension = connections_[connection_id].heartbeat_count++ != 0;
  co_await WaitForHeartbeatRound();
  if (may_be_extension) {
    SF_CO_ASSIGN_OR_RETURN(std::optional<HeartbeatReply> reply,
                           co_await TryExtendLease(runner_.store(), views_, guard_, request));
    if (reply) co_return std::move(*reply);
  }
  auto renewal = runner_.Run<HeartbeatReply>(
      [&](Operation& operation) { return TryHeartbeat(operation, request); });
  co_return co_await renewal;
}

Task<Result<HeartbeatReply>> Membership::HandleHeartbeat(std::uint64_t connection_id,
                                                         HeartbeatRequest request) {
  Result<HeartbeatReply> renewal = co_await CommitHeartbeat(connection_id, request);
  if (const auto entry = connections_.find(connection_id); entry != connections_.end()) {
    auto& [last_renewal, heartbeat_count] = entry->second;
    --heartbeat_count;
    if (renewal.ok() && renewal->lease_revision >= last_renewal.revision)
      last_renewal = {request.server, renewal->lease_revision};
  }
  SF_CO_ASSIGN_OR_RETURN(HeartbeatReply reply, std::move(renewal));
  // As of the renewal, so that the view has every registration that preceded it.
  SF_CO_ASSIGN_OR_RETURN(const MarkerRevisions markers,
                         co_await markers_.ReadMarkers(reply.lease_revision));
  auto view_task = views_.GetViewThrough(markers.view_revision);
  view_task.Start();
  SF_CO_ASSIGN_OR_RETURN(
      reply.events, co_await events_.ReadFromTail(request.server, request.events_after_revision,
                                                  markers.event_revision));
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await view_task);
  if (view->revision > request.known_view_revision)
    reply.view = views_.MakeUpdate(request.known_view_revision);
  co_return reply;
}

Task<> Membership::WaitForHeartbeatRound() {
  const TimePoint now = runner_.loop().Now();
  const Duration interval = std::min(
      kMaxRoundInterval, kRoundIntervalPerServer * std::ssize(views_.cached_view().servers));
  if (round_time_ < now) round_time_ = std::max(now, round_time_ + interval);
  co_await SleepUntil(runner_.loop(), round_time_);
}

Task<Status> Membership::HandleDisconnect(std::uint64_t connection_id) {
  const auto entry = connections_.extract(connection_id);
  if (entry.empty() || entry.mapped().last_renewal.revision == 0) co_return Status();
  co_return co_await MarkDown(entry.mapped().last_renewal, /*is_expired=*/false);
}

Task<Result<ProgressBarrierReply>> Membership::CreateProgressBarrier(ServerId requester) {
  ProgressBarrierReply reply;
  SF_CO_ASSIGN_OR_RETURN(reply.new_barrier, co_await events_.AppendBarrier());
  SF_CO_ASSIGN_OR_RETURN(auto view, co_await views_.GetCurrentView());
  const auto is_peer = [&](ServerId id) { return view->MayShareFile(requester, id); };
  SF_CO_ASSIGN_OR_RETURN(const Revision applied_revision,
                         co_await events_.ReadAppliedRevision(is_peer));
  // Read last: a server that has restarted publishes positions beyond what its repair still needs.
  SF_CO_ASSIGN_OR_RETURN(view, co_await views_.GetCurrentView());
  const auto is_repairing_peer = [&](const ServerInfo& server) {
    return server.needs_repair && is_peer(server.id);
  };
  if (std::ranges::none_of(view->servers, is_repairing_peer))
    reply.passed_barrier = applied_revision;
  co_return reply;
}

Task<Status> Membership::CheckLeases() {
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views_.GetCurrentView());
  const KeyRange range = kServerLeases.GetRange();
  SF_CO_ASSIGN_OR_RETURN(const RangeResult leases, co_await ReadRange(runner_.store(), range));
  tracker_.Update(leases.entries);
  crash_loops_.Update(*view);
  std::vector<Task<Status>> updates;
  std::vector<Task<Status>> expiries;
  std::vector<Renewal> late_renewals;
  std::vector<Renewal> silent_renewals;
  for (const KeyValue& lease : leases.entries) {
    const ServerInfo* server =
        view->FindServer(static_cast<ServerId>(kServerLeases.ParseId(lease.key)));
    if (server == nullptr || server->expired_revision != 0) continue;
    if (server->IsActing() && !server->shard.is_rebuild_due)
      updates.push_back(StartRebuild(server->id));
    const Renewal renewal{server->id, lease.revision};
    const Duration idle_time = tracker_.GetIdleTime(lease.key);
    if (tracker_.IsExpired(lease.key)) {
      expiries.push_back(MarkDown(renewal, /*is_expired=*/true));
      continue;
    }
    if (idle_time > kMinFailoverTimeout && (server->IsActing() || CanFailOver(*view, server->id)))
      silent_renewals.push_back(renewal);
    if (server->is_live && idle_time > kLivenessTimeout) {
      updates.push_back(MarkDown(renewal, /*is_expired=*/false));
    } else if (server->is_live && idle_time > kCommonFailureTimeout) {
      late_renewals.push_back(renewal);
    }
  }
  const std::vector<Renewal> revoked =
      co_await RevokeShortLeases(*view, std::move(silent_renewals));
  for (const Renewal& renewal : revoked) expiries.push_back(MarkDown(renewal, /*is_expired=*/true));
  if (expiries.empty()) late_renewals.clear();
  for (const Renewal& renewal : late_renewals)
    updates.push_back(MarkDown(renewal, /*is_expired=*/false));
  SF_CO_RETURN_IF_ERROR(co_await WhenAllSucceed(std::move(updates)));
  co_return co_await WhenAllSucceed(std::move(expiries));
}

Task<std::vector<Membership::Renewal>> Membership::RevokeShortLeases(const ClusterView& view,
                                                                     std::vector<Renewal> silent) {
  std::vector<Renewal> revoked;
  // An etcd that has lost changes may name earlier guarantors.
  if (silent.empty() || !guard_.CheckConfirmed().ok()) co_return revoked;
  const auto revoke = [&](std::size_t index) -> Task<> {
    const ServerId id = silent[index].server;
    const bool is_revoked = co_await revoker_.RevokeGuarantees(
        view, *view.FindServer(id), tracker_.GetIdleTime(kServerLeases.GetKey(id)));
    if (is_revoked) revoked.push_back(silent[index]);
  };
  co_await ForEachConcurrently(silent.size(), silent.size(), revoke);
  co_return revoked;
}

Task<Status> Membership::StartRebuild(ServerId id) {
  auto update = runner_.Run<EmptyReply>([&](Operation& operation) {
    return rebuild_timer_.StartRebuildIfDue(operation, id, crash_loops_.IsInCrashLoop(id));
  });
  const Result<EmptyReply> reply = co_await update;
  co_return reply.status();
}

Task<Status> Membership::MarkDown(Renewal renewal, bool is_expired) {
  auto update = runner_.Run<bool>([&](Operation& operation) {
    return WriteDownState(operation, renewal.server, renewal.revision, is_expired);
  });
  SF_CO_ASSIGN_OR_RETURN(const bool is_changed, co_await update);
  if (is_changed) {
    spdlog::info("server={} {}", renewal.server, is_expired ? "has lost its lease" : "is not live");
  }
  co_return Status();
}

Task<Result<EmptyReply>> ShutDownServer(Operation& operation, const ShutDownRequest& request) {
  SF_CO_ASSIGN_OR_RETURN(
      ServerRecord record,
      co_await PublishProgress(operation, request.server, request.incarnation, request.progress));
  record.is_live = false;
  record.is_expired = record.is_shut_down = true;
  SF_CO_RETURN_IF_ERROR(co_await StartAbsence(operation, request.server, record.incarnation));
  if (request.is_unfit) WriteUnfitServer(operation, request.server, {request.incarnation});
  WriteServer(operation, request.server, record);
  co_return EmptyReply();
}

Task<Result<EmptyReply>> SetDraining(ViewCache& views, Operation& operation,
                                     const SetDrainingRequest& request) {
  SF_CO_ASSIGN_OR_RETURN(ServerRecord record, co_await ReadServer(operation, request.server));
  if (record.is_removed) co_return MakeError(ENXIO, "server={} was removed", request.server);
  if (request.expected_view_revision) {
    SF_CO_ASSIGN_OR_RETURN(const auto view, co_await operation.Read<Marker>(kMembershipKey));
    if (view.revision != *request.expected_view_revision) {
      co_return MakeError(kPreconditionError, "the cluster view has changed since revision={}",
                          *request.expected_view_revision);
    }
  }
  if (request.evacuates && !views.cached_view().has_failover) {
    co_return MakeError(ENOTSUP, "shard={} cannot move without parity and failover",
                        request.server);
  }
  SF_CO_ASSIGN_OR_RETURN(auto shard,
                         co_await operation.Read<ShardRecord>(kShards.GetKey(request.server)));
  if (shard.value.state.is_retired && !request.is_draining) {
    co_return MakeError(ENXIO, "server={} was removed", request.server);
  }
  bool& is_evacuating = shard.value.state.is_evacuating;
  is_evacuating = request.is_draining && (is_evacuating || request.evacuates);
  WriteShard(operation, request.server, shard.value);
  record.is_draining = request.is_draining;
  if (request.is_draining) operation.Delete(kAwaitedServers.GetKey(request.server));
  WriteServer(operation, request.server, record);
  co_return EmptyReply();
}

Task<Result<EmptyReply>> ReportSpace(Operation& operation, const ReportSpaceRequest& request) {
  SF_CO_RETURN_IF_ERROR(co_await ReadServer(operation, request.server));
  operation.Write(kCapacities.GetKey(request.server), request.capacity_bytes);
  if (request.is_short_of_space) {
    operation.Write(kFullServers.GetKey(request.server), Marker());
  } else {
    operation.Delete(kFullServers.GetKey(request.server));
  }
  operation.Write(kMembershipKey, Marker());
  co_return EmptyReply();
}

Task<Result<EmptyReply>> RemoveServer(Operation& operation, const RemoveServerRequest& request) {
  SF_CO_ASSIGN_OR_RETURN(ServerRecord record, co_await ReadServer(operation, request.server));
  if (record.is_removed) co_return EmptyReply();
  if (!record.is_draining) {
    co_return MakeError(ENOTEMPTY, "server={} must be drained first", request.server);
  }
  SF_CO_ASSIGN_OR_RETURN(auto shard,
                         co_await operation.Read<ShardRecord>(kShards.GetKey(request.server)));
  ShardState& state = shard.value.state;
  // No file is placed on the server while its watched record says that it is draining.
  RangePager pager;
  for (FileListCursor cursor({.server = request.server}); cursor.has_more();) {
    SF_CO_ASSIGN_OR_RETURN(const FilePage page,
                           co_await ListFiles(pager, operation, cursor.request()));
    if (!page.files.empty() && state.is_evacuating && state.is_rebuilt &&
        state.acting_owner != kNoServer) {
      state.is_retired = true;
      WriteShard(operation, request.server, shard.value);
      co_return EmptyReply();
    }
    if (!page.files.empty()) {
      co_return MakeError(ENOTEMPTY, "server={} is still in the server set of file={}",
                          request.server, page.files[0].id);
    }
    cursor.AdvancePast(page);
  }
  record.is_removed = true;
  WriteServer(operation, request.server, record);
  operation.Delete(kShards.GetKey(request.server));
  operation.Delete(kAbsences.GetKey(request.server));
  operation.Delete(kServerLeases.GetKey(request.server));
  operation.Delete(kGuarantors.GetKey(request.server));
  operation.Delete(kLogPositions.GetKey(request.server));
  operation.Delete(kPositionPeers.GetKey(request.server));
  operation.Delete(kUnfitServers.GetKey(request.server));
  operation.Delete(kCapacities.GetKey(request.server));
  operation.Delete(kFreeSpaces.GetKey(request.server));
  operation.Delete(kSingleDomainServers.GetKey(request.server));
  co_return EmptyReply();
}

}  // namespace stripeflow::meta
