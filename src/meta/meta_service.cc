#include "meta/meta_service.h"

#include <spdlog/spdlog.h>

#include <functional>
#include <map>

#include "base/scope_exit.h"
#include "etcd/log_ordered_store.h"
#include "etcd/rollback_record.h"
#include "meta/active_format.h"
#include "meta/call_limiter.h"
#include "meta/cluster_settings.h"
#include "meta/events/event_compactor.h"
#include "meta/events/event_sorter.h"
#include "meta/key_value/batching_store.h"
#include "meta/key_value/leased_store.h"
#include "meta/locks/session_manager.h"
#include "meta/membership/failure_domains.h"
#include "meta/membership/log_positions.h"
#include "meta/membership/membership.h"
#include "meta/membership/shard_moves.h"
#include "meta/membership/unfit_servers.h"
#include "meta/namespace/append_versions.h"
#include "meta/namespace/extended_attributes.h"
#include "meta/namespace/file_attributes.h"
#include "meta/namespace/file_claims.h"
#include "meta/namespace/file_id_floor.h"
#include "meta/namespace/file_queries.h"
#include "meta/namespace/migration_manager.h"
#include "meta/namespace/path_lookup.h"
#include "meta/namespace/request_expiry.h"
#include "meta/namespace/reservations.h"
#include "meta/operation_limiter.h"
#include "meta/placement/pool_updater.h"
#include "meta/placement/weights.h"
#include "meta/quota/file_range_sweeper.h"
#include "meta/quota/load_table.h"
#include "meta/quota/quota_manager.h"
#include "meta/restore/etcd_progress_sampler.h"
#include "meta/restore/restore_manager.h"
#include "meta/restore/revision_mapper.h"
#include "meta/restore/shown_revision.h"
#include "meta/restore/skipped_files.h"
#include "meta/restore/witness_updater.h"
#include "meta/service_metrics.h"
#include "net/service.h"
#include "protocol/meta_witness_messages.h"

namespace stripeflow {
namespace meta {
namespace {

constexpr Duration kEventLogInterval = 1s;
constexpr Duration kWriteIntentSweepInterval = 1min;
constexpr Duration kMinWriterPollInterval = 10ms;
constexpr Duration kMaxWriterPollInterval = 500ms;
constexpr Duration kStartupRetryDelay = 100ms;
// A renewal that waited for the batches in flight would take half as long again on a slow etcd.
constexpr Duration kMaxControlQueueTime = 100ms;

// The exceptions lead to the confirmation, or can do no harm on an old etcd.
template <typename Request, typename... Exceptions>
constexpr bool kIsNoneOf = (!std::is_same_v<Request, Exceptions> && ...);
template <typename Request>
constexpr bool kNeedsConfirmedEtcd =
    kIsNoneOf<Request, GetClusterViewRequest, GetRequestEpochRequest, RegisterRequest,
              HeartbeatRequest, PublishPositionRequest, GetFileEventsRequest, RenewSessionRequest,
              AcceptRestoreRequest, ApplyStagedReplacementsRequest, ReportMembershipRequest,
              GetMetadataSpaceRequest, ReportLoadRequest, GetLoadRequest,
              GetSupportedFormatsRequest, UpdateWitnessesRequest>;

// The exceptions only read, or write what their sender repeats or the servers' snapshots protect.
template <typename Request>
constexpr bool kNeedsWitnesses =
    kIsNoneOf<Request, LookupRequest, LookupPathRequest, PrepareCreateRequest, ReadDirectoryRequest,
              ListFilesRequest, GetLayoutsRequest, AppendStateRequest, FindLaterAppendRequest,
              TruncateStateRequest, GetQuotaRequest, TestLockRequest, ListSilentSessionsRequest,
              CheckNotMigratedRequest, CheckNotRestoredRequest, GetMembershipSnapshotRequest,
              WaitForSnapshotsRequest, FileIdFloorRequest, ProgressBarrierRequest, ShutDownRequest,
              SetDrainingRequest, UpdateDomainRequest, ReportSpaceRequest, ReportFreeSpaceRequest,
              ReportUnreachableRequest, OpenSessionRequest, CloseSessionRequest,
              ReleaseOrphanRequest, GetClaimRequest, AnswerClaimRequest, ListMountsRequest,
              ForgetMountRequest, FindMovedFileRequest, GetExtendedAttributesRequest,
              UpdateWriteIntentsRequest, GetActiveFormatRequest>;

// These are routed by RouteLookup, and wait only for the witnesses of the changes that they show.
template <typename Request>
constexpr bool kIsLookup =
    !kIsNoneOf<Request, LookupRequest, LookupPathRequest, PrepareCreateRequest>;

// A lookup waits for the witnesses itself. A write intent shows no other change, and a buffered
// write must not wait for a server outside its file.
template <typename Request>
constexpr bool kSkipsWitnesses =
    kIsLookup<Request> || std::is_same_v<Request, UpdateWriteIntentsRequest>;

// Leases, open files and failovers depend on the exceptions. A process has few of them in progress.
template <typename Request>
constexpr bool kIsUserCall =
    kIsNoneOf<Request, GetClusterViewRequest, GetRequestEpochRequest, RegisterRequest,
              HeartbeatRequest, PublishPositionRequest, GetFileEventsRequest, RenewSessionRequest,
              SetGuarantorsRequest, ShutDownRequest, ReportUnreachableRequest>;

// A deletion of an open file needs a session, and users cannot repeat these calls at will.
template <typename Request>
constexpr bool kIsLimitedBySpace = kIsNoneOf<Request, OpenSessionRequest, SetDrainingRequest>;

// Connects the components to each other and to the network.
class RunningService final : public MetaService {
 public:
  RunningService(EventLoop& loop, Network& network, KeyValueDatabase& store,
                 const ClusterSettings& settings, const MetaServiceOptions& options,
                 std::unique_ptr<EtcdProgressExchange> exchange, std::unique_ptr<Service> service)
      : exchange_(std::move(exchange)),
        expects_progress_keepers_(options.expects_progress_keepers),
        database_(store),
        ordered_store_(database_),
        measured_store_(loop, ordered_store_),
        guard_(loop, measured_store_, *exchange_),
        sampler_(loop, guard_, database_, *exchange_, settings.cluster_id),
        leased_store_(loop, sampler_),
        batching_store_(loop, leased_store_),
        sampled_store_(batching_store_, sampler_),
        event_sorter_(loop, sampled_store_, [this] { return 4 * operations_.limit(); }),
        store_(event_sorter_),
        space_(loop, database_),
        runner_(loop, store_),
        sampled_control_store_(leased_store_, sampler_),
        markers_(sampled_control_store_),
        control_store_(loop, markers_, kMaxControlQueueTime),
        control_runner_(loop, control_store_),
        operations_(loop, store),
        views_(loop, control_store_, settings,
               options.has_failover && settings.redundancy == Redundancy::kParity),
        events_(control_runner_, guard_),
        event_compactor_(runner_, options.max_event_count),
        pools_(runner_, views_, layouts_, options.pool_limits),
        tree_(runner_, views_, events_, hints_, store_),
        attributes_(loop, events_, store_),
        membership_(control_runner_, markers_, views_, events_, guard_, network,
                    {.secret = options.cluster_key}, options.rebuild_delay),
        restores_(runner_, views_, guard_),
        witnesses_(runner_, views_, guard_, *exchange_),
        locks_(runner_, space_),
        sessions_(runner_, settings, tree_, locks_),
        request_expiry_(loop, store_),
        quotas_(runner_, network, {.secret = options.cluster_key}, service->GetAddress()),
        service_(std::move(service)) {
    RouteNamespaceCalls();
    RouteMembershipCalls();
    RouteLockCalls();
    RouteUserCalls();
    RouteMigrationCalls();
    RouteFormatCalls();
  }

  Task<> Start() {
    while (true) {
      Status status = co_await space_.Poll();
      if (status.ok()) status = co_await guard_.Poll();
      if (status.ok()) break;
      LogFailure(status);
      co_await SleepFor(runner_.loop(), kStartupRetryDelay);
    }
    StartMaintenance();
  }

  std::string GetAddress() const override { return service_->GetAddress(); }

  MetricList CollectMetrics() const override {
    MetricList list(guard_.is_rolled_back() ? "etcd-rolled-back" : measured_store_.GetState());
    list.AddValue("connections", "Open connections", service_->GetSessionCount());
    AddViewMetrics(list, views_.cached_view());
    measured_store_.AddMetrics(list);
    AddSpaceMetrics(list, space_.GetSpace());
    loads_.AddMetrics(list);
    for (const auto& [name, counter] : call_counters_) {
      list.SetLabel("call", name);
      counter.AddMetrics(list, "meta_call");
    }
    return list;
  }

 private:
  void RouteNamespaceCalls() {
    RouteLookup<LookupRequest>("lookup", std::bind_front(LookUpFile, std::ref(hints_)));
    RouteLookup<LookupPathRequest>(
        "lookup", std::bind_front(LookUpPath, std::cref(runner_.loop()), std::cref(leased_store_),
                                  std::ref(hints_)));
    RouteOperation<ReadDirectoryRequest>(
        "read_directory", std::bind_front(ReadDirectory, std::ref(hints_), std::ref(pager_)));
    Route<GetMetadataSpaceRequest>("get_metadata_space",
                                   [this](GetMetadataSpaceRequest) { return GetSpace(); });
    RouteCall<ListFilesRequest>("list_files",
                                std::bind_front(&RunningService::HandleListFiles, this));
    RouteOperation<FileIdFloorRequest>(
        "get_file_id_floor", [this](Operation& operation, const FileIdFloorRequest& request) {
          const Duration max_age = reservations_.GetMaxFloorAge(
              runner_.loop().Now(), views_.settings().GetLeaseDuration());
          return GetFileIdFloor(runner_.loop(), guard_, max_age, operation, request);
        });
    RouteOperation<GetLayoutsRequest>("get_layouts", GetLayouts);
    // Clients probe with it while their calls wait.
    RouteControlOperation<GetRequestEpochRequest>("get_request_epoch", GetRequestEpoch);
    RouteLookup<PrepareCreateRequest>(
        "prepare_create", [this](Operation& operation, const PrepareCreateRequest& request) {
          reservations_.RecordUse(runner_.loop().Now());
          return tree_.PrepareCreate(operation, request);
        });
    RouteOperation<CreateRequest>("create",
                                  [this](Operation& operation, const CreateRequest& request) {
                                    if (request.reservation)
                                      reservations_.RecordUse(runner_.loop().Now());
                                    return tree_.Create(operation, request);
                                  });
    RouteNewName<LinkRequest>("link", std::bind_front(&DirectoryTree::Link, &tree_));
    RouteOperation<RemoveRequest>("remove", std::bind_front(&DirectoryTree::Remove, &tree_));
    RouteOperation<RemoveFilesRequest>("remove_files",
                                       std::bind_front(&DirectoryTree::RemoveFiles, &tree_));
    RouteNewName<RenameRequest>("rename", std::bind_front(&DirectoryTree::Rename, &tree_));
    RouteOperation<ReleaseOrphanRequest>("release_orphan",
                                         std::bind_front(&DirectoryTree::ReleaseOrphan, &tree_));
    RouteOperation<DeleteUnknownFileRequest>(
        "delete_unknown_file", std::bind_front(&DirectoryTree::DeleteUnknownFile, &tree_));
    RouteOperation<SetAttributesRequest>(
        "set_attributes", [this](Operation& operation, const SetAttributesRequest& request) {
          return attributes_.Set(operation, request, guard_.generation());
        });
    RouteOperation<GetExtendedAttributesRequest>("get_extended_attributes", GetExtendedAttributes);
    RouteOperation<SetExtendedAttributeRequest>(
        "set_extended_attribute",
        [this](Operation& operation, const SetExtendedAttributeRequest& request) {
          return SetExtendedAttribute(operation, request, runner_.loop(), space_,
                                      guard_.generation());
        });
    RouteOperation<UpdateWriteIntentsRequest>(
        "update_write_intents", std::bind_front(UpdateWriteIntents, std::ref(space_)));
    RouteOperation<AppendStateRequest>("get_append_state", GetAppendState);
    RouteOperation<RecordAppendVersionsRequest>(
        "record_append_versions", std::bind_front(RecordAppendVersions, std::ref(space_)));
    RouteOperation<FindLaterAppendRequest>("find_later_append", FindLaterAppend);
    RouteOperation<TruncateStateRequest>("get_truncate_state",
                                         std::bind_front(GetTruncateState, std::ref(space_)));
    RouteOperation<TruncateRequest>("truncate",
                                    std::bind_front(&FileAttributes::CommitTruncate, &attributes_));
  }

  void RouteMembershipCalls() {
    RouteControlOperation<ShutDownRequest>("shut_down", ShutDownServer);
    RouteControlOperation<SetGuarantorsRequest>("set_guarantors", SetGuarantors);
    RouteOperation<SetDrainingRequest>("set_draining",
                                       std::bind_front(SetDraining, std::ref(views_)));
    RouteOperation<UpdateDomainRequest>("update_domain",
                                        std::bind_front(UpdateDomain, std::ref(views_)));
    RouteOperation<GetAbsenceRequest>("get_absence", GetAbsence);
    RouteOperation<ReportSpaceRequest>("report_space", ReportSpace);
    RouteOperation<ReportFreeSpaceRequest>("report_free_space", ReportFreeSpace);
    RouteControlOperation<ReportUnreachableRequest>(
        "report_unreachable",
        std::bind_front(ReportUnreachable, std::ref(views_), std::cref(runner_.loop())));
    RouteOperation<RemoveServerRequest>(
        "remove_server", std::bind_front(&RunningService::RemoveServerAndWitness, this));
    Route<UpdateWitnessesRequest>("update_witnesses",
                                  [this](UpdateWitnessesRequest) { return UpdateWitnesses(); });
    Route<RegisterRequest>("register", std::bind_front(&Membership::Register, &membership_));
    Route<PublishPositionRequest>("publish_position",
                                  std::bind_front(PublishPosition, std::ref(control_runner_)));
    Route<CheckNotRestoredRequest>("check_not_restored",
                                   std::bind_front(CheckNotRestored, std::ref(store_)));
    Route<AcceptRestoreRequest>("accept_restore",
                                [this](AcceptRestoreRequest) { return guard_.AcceptRestore(); });
    Route<ReportMembershipRequest>("report_membership",
                                   std::bind_front(&RestoreManager::AddReport, &restores_));
    Route<GetMembershipSnapshotRequest>(
        "get_membership_snapshot",
        [this](GetMembershipSnapshotRequest) { return restores_.GetSnapshot(); });
    Route<WaitForSnapshotsRequest>(
        "wait_for_snapshots", std::bind_front(&RestoreManager::CheckSnapshotsSaved, &restores_));
    RouteOperation<ReleaseRetainedFilesRequest>(
        "release_retained_files", std::bind_front(ReleaseRetainedFiles, std::ref(views_)));
    RouteOperation<AllowUnlistedCopiesRequest>("allow_unlisted_copies", AllowUnlistedCopies);
    Route<ProgressBarrierRequest>("progress_barrier", [this](ProgressBarrierRequest request) {
      return membership_.CreateProgressBarrier(request.server);
    });
    Route<GetFileEventsRequest>("get_file_events", [this](GetFileEventsRequest request) {
      return events_.Read(request.server, request.after_revision);
    });
    RouteCall<GetClusterViewRequest>(
        "get_cluster_view",
        [this](CallContext&, GetClusterViewRequest request) { return CopyView(request); });
    RouteCall<HeartbeatRequest>("heartbeat",
                                [this](CallContext& context, HeartbeatRequest request) {
                                  return HandleHeartbeat(context.session->id(), request);
                                });
    service_->SetCloseHandler([this](const SessionPtr& session, const Status& /*reason*/) {
      tasks_.Spawn(membership_.HandleDisconnect(session->id()), LogFailure);
    });
  }

  void RouteUserCalls() {
    Route<GetQuotaRequest>("get_quota", std::bind_front(&QuotaManager::Get, &quotas_));
    RouteOperation<SetQuotaRequest>("set_quota", QuotaManager::Set);
    Route<ReportLoadRequest>("report_load", std::bind_front(&RunningService::AddLoadReport, this));
    Route<GetLoadRequest>("get_load", [this](GetLoadRequest) { return GetLoadRates(); });
  }

  void RouteMigrationCalls() {
    RouteOperation<FenceMigrationsRequest>("fence_migrations", FenceMigrations);
    RouteOperation<ReplaceFileRequest>(
        "replace_file", std::bind_front(&MigrationManager::ReplaceFile, &migrations_));
    RouteOperation<AbortMigrationRequest>(
        "abort_migration", std::bind_front(&MigrationManager::AbortMigration, &migrations_));
    RouteOperation<StageReplacementRequest>("stage_replacement", StageReplacement);
    Route<ApplyStagedReplacementsRequest>(
        "apply_staged_replacements", [this](ApplyStagedReplacementsRequest) {
          return guard_.AcceptRestore(/*keeps_staged_replacements=*/true);
        });
    RouteOperation<RegisterCopyRequest>("register_copy", RegisterCopy);
    RouteOperation<CheckNotMigratedRequest>("check_not_migrated", CheckNotMigrated);
    RouteOperation<PublishClaimRequest>("publish_claim", PublishClaim);
    RouteOperation<GetClaimRequest>("get_claim", GetClaim);
    RouteOperation<AnswerClaimRequest>("answer_claim", AnswerClaim);
    RouteOperation<KeepFileRequest>("keep_file", KeepFile);
    RouteOperation<ListMountsRequest>("list_mounts", ListMounts);
    RouteOperation<ForgetMountRequest>("forget_mount", ForgetMount);
    RouteOperation<ReplaceClaimedFileRequest>(
        "replace_claimed_file",
        std::bind_front(&MigrationManager::ReplaceClaimedFile, &migrations_));
    RouteOperation<FindMovedFileRequest>("find_moved_file", FindMovedFile);
  }

  void RouteFormatCalls() {
    Route<GetSupportedFormatsRequest>(
        "get_supported_formats", [](GetSupportedFormatsRequest) -> Task<Result<FormatVersions>> {
          co_return GetSupportedFormatVersions();
        });
    RouteOperation<GetActiveFormatRequest>("get_active_format", GetActiveFormat);
    RouteOperation<ActivateFormatRequest>("activate_format", ActivateFormat);
  }

  void RouteLockCalls() {
    RouteOperation<OpenSessionRequest>("open_session",
                                       std::bind_front(&SessionManager::Open, &sessions_));
    RouteControlOperation<RenewSessionRequest>("renew_session", RenewSession);
    Route<CloseSessionRequest>("close_session",
                               std::bind_front(&SessionManager::Close, &sessions_));
    Route<ListSilentSessionsRequest>("list_silent_sessions",
                                     std::bind_front(&SessionManager::ListSilent, &sessions_));
    Route<SetLockRequest>("set_lock", std::bind_front(&LockManager::SetLock, &locks_));
    Route<TestLockRequest>("test_lock", std::bind_front(&LockManager::TestLock, &locks_));
  }

  // Every service does all maintenance. Each step is conditional, so no leader is needed.
  void StartMaintenance() {
    tasks_.Spawn(Repeat(SpaceLimiter::kPollInterval, [this] { return space_.Poll(); }));
    tasks_.Spawn(Repeat(RollbackGuard::kPollInterval, [this] { return PollGuard(); }));
    tasks_.Spawn(Repeat(LeaseTracker::kPollInterval, [this] { return membership_.CheckLeases(); }));
    tasks_.Spawn(Repeat(LeaseTracker::kPollInterval,
                        [this] { return restores_.FinishIfReady(migrations_); }));
    tasks_.Spawn(
        RepeatIfConfirmed(LeaseTracker::kPollInterval, [this] { return sessions_.CheckLeases(); }));
    tasks_.Spawn(RepeatIfConfirmed(WitnessUpdater::kPollInterval,
                                   [this] { return witnesses_.UpdateIfOutdated(); }));
    tasks_.Spawn(
        RepeatIfConfirmed(kEventLogInterval, [this] { return event_sorter_.SortEvents(); }));
    tasks_.Spawn(RepeatIfConfirmed(kEventLogInterval, [this] { return TrimEvents(); }));
    tasks_.Spawn(RepeatIfConfirmed(views_.settings().GetLeaseDuration(),
                                   [this] { return event_compactor_.Compact(); }));
    tasks_.Spawn(
        RepeatIfConfirmed(PoolUpdater::kPollInterval, [this] { return pools_.UpdateMembers(); }));
    tasks_.Spawn(RepeatIfConfirmed(PoolUpdater::kPollInterval,
                                   [this] { return pools_.RemoveUnusedLinks(); }));
    tasks_.Spawn(
        RepeatIfConfirmed(kWeightUpdateInterval, [this] { return UpdatePlacementWeights(); }));
    tasks_.Spawn(RepeatIfConfirmed(kWriteIntentSweepInterval,
                                   [this] { return DeleteObsoleteWriteIntents(store_); }));
    tasks_.Spawn(RepeatIfConfirmed(FileRangeSweeper::kInterval,
                                   [this] { return file_ranges_.DeleteUnusedKeys(); }));
    tasks_.Spawn(RepeatIfConfirmed(RequestExpiry::kStepInterval,
                                   [this] { return request_expiry_.ExpireNextSlice(); }));
  }

  // `name` labels the call's metrics. `handler` is as for Service::HandleCalls.
  template <typename Request, typename Handler>
  void RouteCall(std::string_view name, Handler handler) {
    service_->HandleCalls<Request>([this, &counter = call_counters_[name], handler](
                                       CallContext& context, Request request) {
      Task<Result<typename Request::Reply>> call = handler(context, std::move(request));
      if (kNeedsConfirmedEtcd<Request>)
        call = RunIfConfirmed(std::move(call), kNeedsWitnesses<Request>, kSkipsWitnesses<Request>);
      call = counter.Measure(runner_.loop(), std::move(call));
      return kIsUserCall<Request> ? RunUserCall(context.session->id(), std::move(call))
                                  : std::move(call);
    });
  }

  template <typename Reply>
  Task<Result<Reply>> RunUserCall(std::uint64_t session_id, Task<Result<Reply>> call) {
    SF_CO_RETURN_IF_ERROR(user_calls_.BeginCall(session_id));
    const ScopeExit end_call([&] { user_calls_.EndCall(session_id); });
    co_return co_await call;
  }

  template <typename Reply>
  Task<Result<Reply>> RunIfConfirmed(Task<Result<Reply>> call, bool needs_witnesses,
                                     bool skips_witnesses = false) {
    if (expects_progress_keepers_ && views_.cached_view().servers.empty()) {
      SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views_.GetCurrentView());
      // Only a server's disk tells a new cluster from one whose etcd has lost its data.
      if (view->servers.empty()) co_return Status(kMetaUnavailableError, kNoServerMessage);
    }
    SF_CO_RETURN_IF_ERROR(guard_.CheckConfirmed());
    if (needs_witnesses && !exchange_->CheckMajorityIsLive().ok()) {
      SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views_.GetCurrentView());
      exchange_->NoteView(*view);
      SF_CO_RETURN_IF_ERROR(exchange_->CheckMajorityIsLive());
    }
    Result<Reply> reply = co_await call;
    SF_CO_RETURN_IF_ERROR(guard_.CheckConfirmed());
    exchange_->NoteView(views_.cached_view());
    if (needs_witnesses) {
      SF_CO_RETURN_IF_ERROR(co_await exchange_->SaveLastChange());
    } else if (!skips_witnesses) {
      co_await exchange_->TrySaveLastChange();
    }
    SF_CO_RETURN_IF_ERROR(guard_.CheckConfirmed());
    if (reply.ok()) RaisePermissionVersions(*reply);
    co_return reply;
  }

  template <typename Reply>
  void RaisePermissionVersions(Reply& reply) const {
    if constexpr (std::is_same_v<Reply, FileInfo>) {
      reply.permission_version =
          std::max(reply.permission_version, GetMinPermissionVersion(guard_.generation()));
    } else if constexpr (std::is_same_v<Reply, LookupPathReply>) {
      for (FileInfo& file : reply.files) RaisePermissionVersions(file);
      if (reply.base) RaisePermissionVersions(*reply.base);
      if (reply.sibling) RaisePermissionVersions(*reply.sibling);
    }
  }

  // `handler` has the signature Task<Result<Request::Reply>>(Request).
  template <typename Request, typename Handler>
  void Route(std::string_view name, Handler handler) {
    RouteCall<Request>(
        name, [handler](CallContext&, Request request) { return handler(std::move(request)); });
  }

  // `body` has the signature Task<Result<Request::Reply>>(Operation&, const Request&).
  template <typename Request, typename Body>
  void RouteOperation(std::string_view name, Body body) {
    RouteCall<Request>(name, [this, body](CallContext& context, Request request) {
      using Reply = typename Request::Reply;
      if constexpr (requires { request.request_id; }) {
        const RequestId id = request.request_id;
        std::uint32_t uid = 0;
        if constexpr (requires { request.caller; }) uid = request.caller ? request.caller->uid : 0;
        if constexpr (std::is_same_v<Request, TruncateRequest>) uid = request.uid;
        return RunWithPermit<Request>(
            context, runner_.RunOnce<Reply>(id, BindRequest(body, std::move(request)),
                                            kIsLimitedBySpace<Request> ? &space_ : nullptr, uid));
      } else {
        return RunWithPermit<Request>(context,
                                      runner_.Run<Reply>(BindRequest(body, std::move(request))));
      }
    });
  }

  // The same for a rename or link, whose `body` also takes WriterProbes.
  template <typename Request, typename Body>
  void RouteNewName(std::string_view name, Body body) {
    RouteCall<Request>(name, [this, body](CallContext& context, Request request) {
      return RunAfterWriterProbes<Request, typename Request::Reply>(context, body,
                                                                    std::move(request));
    });
  }

  // It holds no permit while it waits for the answers.
  template <typename Request, typename Reply, typename Body>
  Task<Result<Reply>> RunAfterWriterProbes(const CallContext& context, Body body, Request request) {
    const TimePoint deadline = runner_.loop().Now() + kMaxMutationRetryTime;
    const std::uint32_t uid = request.caller ? request.caller->uid : 0;
    WriterProbes probes;
    const auto attempt = [&](Operation& operation) { return body(operation, request, probes); };
    for (Duration delay = kMinWriterPollInterval;;
         delay = std::min(2 * delay, kMaxWriterPollInterval)) {
      auto run = RunWithPermit<Request>(
          context, runner_.RunOnce<Reply>(request.request_id, attempt, &space_, uid));
      Result<Reply> reply = co_await run;
      if (reply.status().code() != kMetaUnavailableError || !probes.is_waiting() ||
          runner_.loop().Now() >= deadline)
        co_return reply;
      co_await SleepFor(runner_.loop(), delay);
      SF_CO_RETURN_IF_ERROR(co_await probes.Poll(store_));
    }
  }

  // As RouteOperation, for a request that changes nothing.
  template <typename Request, typename Body>
  void RouteLookup(std::string_view name, Body body) {
    RouteCall<Request>(name, [this, body](CallContext& context, Request request) {
      return RunLookup<Request, typename Request::Reply>(context,
                                                         BindRequest(body, std::move(request)));
    });
  }

  template <typename Request, typename Reply>
  Task<Result<Reply>> RunLookup(const CallContext& context, OperationRunner::Body<Reply> body) {
    ShownRevisionTracker tracker(store_);
    OperationRunner runner(runner_.loop(), tracker);
    auto lookup = RunWithPermit<Request>(context, runner.Run<Reply>(std::move(body)));
    Result<Reply> reply = co_await lookup;
    SF_CO_RETURN_IF_ERROR(guard_.CheckConfirmed());
    Revision revision = tracker.shown_revision();
    if constexpr (std::is_same_v<Request, PrepareCreateRequest>)
      revision = std::max({revision, views_.cached_view().revision, tree_.GetFileIdRevision()});
    exchange_->NoteView(views_.cached_view());
    co_await exchange_->TrySaveChangesThrough(revision);
    co_return reply;
  }

  // As RouteOperation, for a request without an id that must not wait behind users' calls.
  template <typename Request, typename Body>
  void RouteControlOperation(std::string_view name, Body body) {
    Route<Request>(name, [this, body](Request request) {
      return control_runner_.Run<typename Request::Reply>(BindRequest(body, std::move(request)));
    });
  }

  // It drops an operation whose caller has gone before its start.
  template <typename Request, typename Reply>
  Task<Result<Reply>> RunWithPermit(const CallContext& context, Task<Result<Reply>> operation) {
    const TimePoint arrival_time = runner_.loop().Now();
    co_await operations_.BeginOperation();
    const ScopeExit end_operation([this] { operations_.EndOperation(); });
    constexpr bool kIsMutation = requires(Request request) { request.request_id; };
    if (!context.session->is_open() ||
        (kIsMutation && runner_.loop().Now() - arrival_time > kMaxMutationRetryTime)) {
      co_return MakeError(EBUSY, "the caller has stopped waiting for the call");
    }
    co_return co_await operation;
  }

  template <typename Body, typename Request>
  static auto BindRequest(Body body, Request request) {
    return [body, request = std::move(request)](Operation& operation) {
      return body(operation, request);
    };
  }

  Task<Result<HeartbeatReply>> HandleHeartbeat(std::uint64_t connection_id,
                                               HeartbeatRequest request) {
    SF_CO_ASSIGN_OR_RETURN(HeartbeatReply reply,
                           co_await membership_.HandleHeartbeat(connection_id, request));
    if (reply.AdvancesWitness(request.witness)) {
      SF_CO_RETURN_IF_ERROR(co_await sampler_.WaitForSample(reply.lease_revision));
    }
    co_return reply;
  }

  Task<Result<EmptyReply>> UpdateWitnesses() {
    SF_CO_RETURN_IF_ERROR(co_await witnesses_.CheckWitnessesAreLive());
    co_return co_await RunIfConfirmed(witnesses_.UpdateWitnesses(), /*needs_witnesses=*/false);
  }

  Task<Result<EmptyReply>> RemoveServerAndWitness(Operation& operation,
                                                  const RemoveServerRequest& request) {
    SF_CO_RETURN_IF_ERROR(co_await RemoveServer(operation, request));
    SF_CO_RETURN_IF_ERROR(co_await witnesses_.PrepareRemoval(operation, request.server));
    co_return EmptyReply();
  }

  // The calls that wait for the index take no permits, since every server may be among them.
  Task<Result<FilePage>> HandleListFiles(CallContext& context, ListFilesRequest request) {
    if (!request.includes_paths) return layouts_.ListFiles(request);
    return RunWithPermit<ListFilesRequest>(
        context,
        runner_.Run<FilePage>(BindRequest(std::bind_front(ListFiles, std::ref(pager_)), request)));
  }

  // The poll passes no queue of this service, so its duration is etcd's latency.
  Task<Status> PollGuard() {
    const TimePoint start_time = runner_.loop().Now();
    const Status status = co_await guard_.Poll();
    operations_.AdaptLimit(runner_.loop().Now() - start_time);
    co_return status;
  }

  Task<Status> UpdatePlacementWeights() {
    auto update = runner_.Run<EmptyReply>(std::bind_front(UpdateWeights, std::ref(views_)));
    co_return (co_await update).status();
  }

  Task<Result<MetadataSpace>> GetSpace() const { co_return space_.GetSpace(); }
  Task<Result<EmptyReply>> AddLoadReport(ReportLoadRequest report) {
    SF_CO_RETURN_IF_ERROR(loads_.AddReport(report, runner_.loop().Now()));
    co_return EmptyReply();
  }

  Task<Result<LoadRates>> GetLoadRates() { co_return loads_.GetRates(runner_.loop().Now()); }

  Task<Result<ClusterView>> CopyView(GetClusterViewRequest request) {
    SF_CO_RETURN_IF_ERROR(co_await views_.GetCurrentView(store_));
    ClusterView copy = views_.MakeUpdate(request.known_revision);
    copy.service_time_ns = runner_.loop().GetUnixTimeNs();
    co_return copy;
  }

  Task<Status> TrimEvents() {
    auto trim = runner_.Run<EmptyReply>(std::bind_front(&EventLog::Trim, &events_));
    SF_CO_RETURN_IF_ERROR(co_await trim);
    if (!space_.HasCountedEvents()) co_return Status();
    SF_CO_ASSIGN_OR_RETURN(const Revision revision, co_await events_.ReadAppliedRevision());
    space_.NoteAppliedEvents(revision);
    co_return Status();
  }

  Task<> Repeat(Duration interval, Function<Task<Status>()> step) {
    while (true) {
      LogFailure(co_await step());
      co_await SleepFor(runner_.loop(), interval);
    }
  }

  Task<> RepeatIfConfirmed(Duration interval, Function<Task<Status>()> step) {
    return Repeat(interval, [this, step = std::move(step)]() -> Task<Status> {
      if (!guard_.CheckConfirmed().ok()) co_return Status();
      co_return co_await step();
    });
  }

  static void LogFailure(const Status& status) {
    if (!status.ok()) spdlog::warn("maintenance failed: {}", status.message());
  }

  std::unique_ptr<EtcdProgressExchange> exchange_;
  const bool expects_progress_keepers_;
  RevisionMapper database_;
  LogOrderedStore ordered_store_;
  MeasuredStore measured_store_;
  RollbackGuard guard_;
  EtcdProgressSampler sampler_;
  LeasedStore leased_store_;
  BatchingStore batching_store_;
  SampledStore sampled_store_;
  EventSorter event_sorter_;
  RecordingStore store_;
  SpaceLimiter space_;
  OperationRunner runner_;
  SampledStore sampled_control_store_;
  MarkerTracker markers_;
  // For the leases of servers and sessions, and for what a heartbeat returns. Users' calls never
  // enter these queues.
  BatchingStore control_store_;
  OperationRunner control_runner_;
  CallLimiter user_calls_;
  OperationLimiter operations_;
  ViewCache views_;
  EventLog events_;
  EventCompactor event_compactor_;
  PathHints hints_;
  RangePager pager_;
  LayoutIndex layouts_{runner_.loop(), store_};
  PoolUpdater pools_;
  DirectoryTree tree_;
  ReservationActivity reservations_;
  MigrationManager migrations_{tree_};
  FileAttributes attributes_;
  Membership membership_;
  RestoreManager restores_;
  WitnessUpdater witnesses_;
  LockManager locks_;
  SessionManager sessions_;
  RequestExpiry request_expiry_;
  FileRangeSweeper file_ranges_{runner_};
  QuotaManager quotas_;
  LoadTable loads_;
  std::map<std::string_view, CallCounter> call_counters_;
  TaskScope tasks_;
  std::unique_ptr<Service> service_;
};

Status AuthorizeCreation(const EtcdProgressExchange& exchange, const MetaServiceOptions& options) {
  const Status status = exchange.KnowsCluster()
                            ? Status(EEXIST, "a storage server has the data of one")
                            : options.authorize_creation(exchange.GetServerCount());
  if (status.ok()) return {};
  return MakeError(kMetaUnavailableError,
                   "etcd holds no cluster, and {}. Mount etcd's disks or restore its backup; for a "
                   "new cluster, start all servers or run \"stripeflow meta create-cluster\"",
                   status.message());
}

Task<Result<ClusterSettings>> WaitForSettings(EventLoop& loop, KeyValueStore& store,
                                              Service& service,
                                              const EtcdProgressExchange& exchange,
                                              const MetaServiceOptions& options) {
  OperationRunner runner(loop, store);
  bool may_create = !options.authorize_creation;
  std::string last_message;
  while (true) {
    auto load = runner.Run<ClusterSettings>([&](Operation& operation) {
      return LoadOrCreateSettings(operation, loop, options, may_create);
    });
    Result<ClusterSettings> settings = co_await load;
    Status status = settings.status();
    if (status.code() == ENOMEDIUM) {
      status = AuthorizeCreation(exchange, options);
      may_create = status.ok();
      if (may_create) continue;
    }
    service.SetUnhandledCallError(status);
    if (status.code() != kMetaUnavailableError) co_return settings;
    if (std::exchange(last_message, status.message()) != status.message()) {
      spdlog::warn("waiting to start: {}", status.message());
    }
    co_await SleepFor(loop, kStartupRetryDelay);
  }
}

}  // namespace
}  // namespace meta

Task<Result<std::unique_ptr<MetaService>>> MetaService::Create(EventLoop& loop, Network& network,
                                                               KeyValueDatabase& store,
                                                               MetaServiceOptions options) {
  auto exchange =
      std::make_unique<meta::EtcdProgressExchange>(loop, store, options.expects_progress_keepers);
  const ServiceOptions service_options{
      .listen_address = options.listen_address,
      .cluster_key = options.cluster_key,
      .max_call_count = 2 * meta::CallLimiter::kMaxCallCount,
      .max_call_count_per_session = 2 * meta::CallLimiter::kMaxCallCountPerSession};
  SF_CO_ASSIGN_OR_RETURN(auto service, Service::Create(loop, network, service_options));
  // etcd may be waiting for this call. Any other fails until etcd has answered.
  service->HandleCalls<ExchangeEtcdProgressRequest>(
      [&exchange = *exchange](CallContext& context, ExchangeEtcdProgressRequest request) {
        return exchange.Exchange(context.session, request);
      });
  SF_CO_ASSIGN_OR_RETURN(const auto settings,
                         co_await meta::WaitForSettings(loop, store, *service, *exchange, options));
  auto running = std::make_unique<meta::RunningService>(loop, network, store, settings, options,
                                                        std::move(exchange), std::move(service));
  co_await running->Start();
  co_return running;
}

}  // namespace stripeflow
