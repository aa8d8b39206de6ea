#include "meta/locks/session_manager.h"

#include "etcd/rollback_record.h"

namespace stripeflow::meta {
namespace {

constexpr std::uint32_t kReleaseBatchSize = 128;
constexpr Duration kRetainedSessionCheckInterval = 10s;

// Returns whether the session has ended and is not yet cleaned up.
Task<Result<bool>> WriteSessionEnd(Operation& operation, SessionId id,
                                   std::optional<Revision> lease_revision) {
  const std::string key = kSessionLeases.GetKey(id);
  SF_CO_ASSIGN_OR_RETURN(const auto lease, co_await operation.Read<SessionLease>(key));
  if (lease.value.is_ended) co_return true;
  if (!lease.exists() || lease_revision.value_or(lease.revision) != lease.revision) co_return false;
  operation.Write(key, SessionLease{.is_ended = true});
  operation.Delete(kSessions.GetKey(id));
  co_return true;
}

}  // namespace

SessionManager::SessionManager(OperationRunner& runner, const ClusterSettings& settings,
                               DirectoryTree& tree, LockManager& locks)
    : runner_(runner),
      lease_duration_ms_(settings.lease_duration_ms),
      tree_(tree),
      locks_(locks),
      tracker_(runner.loop(), settings.GetLeaseDuration()) {}

Task<Result<OpenSessionReply>> SessionManager::Open(Operation& operation,
                                                    const OpenSessionRequest& request) const {
  const std::string key = kSessionLeases.GetKey(request.session);
  SF_CO_ASSIGN_OR_RETURN(const auto lease, co_await operation.Read<SessionLease>(key));
  if (request.session == 0 || lease.exists()) {
    co_return MakeError(EEXIST, "session={:x} is reserved or in use", request.session);
  }
  operation.Write(key, SessionLease());
  operation.Write(kSessionOwners.GetKey(request.session), request.owner);
  operation.Write(kSessions.GetKey(request.session), SessionRecord());
  co_return OpenSessionReply{lease_duration_ms_};
}

Task<Result<RenewSessionReply>> RenewSession(Operation& operation,
                                             const RenewSessionRequest& request) {
  const std::string key = kSessionLeases.GetKey(request.session);
  const std::string probe_key = kSessionProbes.GetKey(request.session);
  const std::string answer_key = kProbeAnswers.GetKey(request.session);
  std::vector<KeyRange> keys = {{key}, {kRollbackKey}, {probe_key}};
  if (request.answered_probe_revision != 0) keys.push_back({answer_key});
  SF_CO_RETURN_IF_ERROR(co_await operation.store().Prefetch(std::move(keys)));
  SF_CO_ASSIGN_OR_RETURN(const auto lease, co_await operation.Read<SessionLease>(key));
  SF_CO_ASSIGN_OR_RETURN(const auto restore, co_await operation.Read<RollbackRecord>(kRollbackKey));
  if (!lease.exists()) co_return MakeSessionLostError(request.session);
  // A backup lacks the locks that the session took later, so its lease must expire.
  if (!lease.value.is_ended && lease.revision < restore.revision) {
    co_return RenewSessionReply{.has_lost_locks = true};
  }
  operation.Write(key, lease.value);
  if (request.answered_probe_revision != 0) {
    SF_CO_ASSIGN_OR_RETURN(const auto answer, co_await operation.Read<ProbeAnswer>(answer_key));
    if (request.answered_probe_revision > answer.value.probe_revision)
      operation.Write(answer_key, ProbeAnswer{request.answered_probe_revision});
  }
  // It is not watched, since frequent probes would then keep the lease from being renewed.
  SF_CO_ASSIGN_OR_RETURN(const auto probe,
                         co_await ReadValue<Marker>(operation.store(), probe_key));
  co_return RenewSessionReply{lease.value.is_ended, probe.revision};
}

Task<Result<EmptyReply>> SessionManager::Close(CloseSessionRequest request) {
  SF_CO_RETURN_IF_ERROR(
      co_await EndSession(request.session, std::nullopt, /*deletes_orphans=*/true));
  co_return EmptyReply();
}

Task<Status> SessionManager::CheckLeases() {
  const KeyRange range = kSessionLeases.GetRange();
  SF_CO_ASSIGN_OR_RETURN(const RangeResult leases, co_await ReadRange(runner_.store(), range));
  tracker_.Update(leases.entries);
  auto earlier_sessions = std::exchange(retained_sessions_, {});
  silent_sessions_.clear();
  for (const KeyValue& entry : leases.entries) {
    SF_CO_ASSIGN_OR_RETURN(const SessionLease lease, DecodeValue<SessionLease>(entry));
    const SessionId id = kSessionLeases.ParseId(entry.key);
    if (lease.is_ended && earlier_sessions.contains(id)) {
      const RetainedSession& retained = retained_sessions_[id] = std::move(earlier_sessions[id]);
      if (tracker_.IsExpired(entry.key)) silent_sessions_[id] = retained.owner;
      if (runner_.loop().Now() < retained.check_time + kRetainedSessionCheckInterval) continue;
    }
    if ((lease.is_ended || tracker_.IsExpired(entry.key)) && ending_sessions_.insert(id).second) {
      const bool deletes_orphans = tracker_.GetIdleTime(entry.key) > kOrphanRetention;
      // After a failure, the next check starts it again.
      tasks_.Spawn(EndSession(id, entry.revision, deletes_orphans),
                   [this, id](const Status& /*result*/) { ending_sessions_.erase(id); });
    }
  }
  co_return Status();
}

Task<Result<SilentSessionList>> SessionManager::ListSilent(
    ListSilentSessionsRequest request) const {
  SilentSessionList list;
  const std::optional<ProcessIdentity>& peer = request.host_process;
  for (const auto& [id, owner] : silent_sessions_) {
    if (id <= request.after_id) continue;
    if (peer && owner.host != peer->host && owner.boot_id != peer->boot_id) continue;
    list.sessions.push_back({id, owner});
    if (list.sessions.size() == SilentSessionList::kMaxSize) break;
  }
  co_return list;
}

Task<Status> SessionManager::EndSession(SessionId id, std::optional<Revision> lease_revision,
                                        bool deletes_orphans) {
  auto end = runner_.Run<bool>(
      [&](Operation& operation) { return WriteSessionEnd(operation, id, lease_revision); });
  SF_CO_ASSIGN_OR_RETURN(const bool is_ended, co_await end);
  if (!is_ended) co_return Status();
  auto locks =
      ReleaseAll(kLockedFiles, id, [&](FileId file) { return locks_.ReleaseLocks(id, file); });
  SF_CO_RETURN_IF_ERROR(co_await locks);
  const std::string owner_key = kSessionOwners.GetKey(id);
  SF_CO_ASSIGN_OR_RETURN(const auto owner,
                         co_await ReadValue<ProcessIdentity>(runner_.store(), owner_key));
  // A session without that record is of an earlier release, whose mounts the upgrade has stopped.
  if (deletes_orphans || !owner.exists()) {
    auto release = ReleaseAll(kOrphans, id, [&](FileId file) { return ReleaseOrphan(id, file); });
    SF_CO_RETURN_IF_ERROR(co_await release);
  }
  // An ended session gets no further orphans.
  const KeyRange range = kOrphans.GetChildRange(id, 1);
  SF_CO_ASSIGN_OR_RETURN(const RangeResult orphans, co_await ReadRange(runner_.store(), range));
  if (!orphans.entries.empty()) {
    retained_sessions_[id] = {owner.value, runner_.loop().Now()};
    co_return Status();
  }
  const Transaction deletion{.deletions = {{kSessionLeases.GetKey(id)},
                                           {owner_key},
                                           {kSessionProbes.GetKey(id)},
                                           {kProbeAnswers.GetKey(id)}}};
  const Result<TransactionResult> result = co_await runner_.store().Execute(deletion);
  co_return result.status();
}

Task<Status> SessionManager::ReleaseAll(const Table& table, SessionId id,
                                        Function<Task<Status>(FileId)> release) {
  const KeyRange range = table.GetChildRange(id, kReleaseBatchSize);
  while (true) {
    SF_CO_ASSIGN_OR_RETURN(const RangeResult page, co_await ReadRange(runner_.store(), range));
    std::vector<Task<Status>> releases;
    releases.reserve(page.entries.size());
    for (const KeyValue& entry : page.entries)
      releases.push_back(release(table.ParseId(entry.key, 1)));
    SF_CO_RETURN_IF_ERROR(co_await WhenAllSucceed(std::move(releases)));
    if (!page.has_more) co_return Status();
  }
}

Task<Status> SessionManager::ReleaseOrphan(SessionId id, FileId file) {
  const ReleaseOrphanRequest request{id, file};
  auto release = runner_.Run<EmptyReply>(
      [&](Operation& operation) { return tree_.ReleaseOrphan(operation, request); });
  const Result<EmptyReply> reply = co_await release;
  co_return reply.status();
}

}  // namespace stripeflow::meta
