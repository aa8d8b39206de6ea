#include "server/storage_server.h"

#include <spdlog/spdlog.h>

#include "protocol/meta_restore_messages.h"
#include "protocol/shard_map.h"
#include "server/data_path.h"
#include "server/events/deletion_relay.h"
#include "server/health/health_monitor.h"
#include "server/health/return_delay.h"
#include "server/membership/acting_owners.h"
#include "server/membership/failover_witnesses.h"
#include "server/membership/guarantor.h"
#include "server/membership/peer_position_table.h"
#include "server/membership/peer_positions.h"
#include "server/membership/position_publisher.h"
#include "server/membership/registration.h"
#include "server/membership/short_lease.h"
#include "server/membership/snapshot_keeper.h"

namespace stripeflow {
namespace {

DiskStatus GetDiskStatus(const StoreStatistics& statistics) {
  return {.written_bytes = statistics.written_bytes,
          .read_bytes = statistics.read_bytes,
          .cleaned_bytes = statistics.cleaned_bytes,
          .rewrite_remaining_bytes = statistics.rewrite_remaining_bytes,
          .flush_count = statistics.flush_count,
          .flush_time_us = ToMicroseconds(statistics.flush_time),
          .write_busy_time_us = ToMicroseconds(statistics.write_busy_time),
          .read_busy_time_us = ToMicroseconds(statistics.read_busy_time),
          .cache_hit_count = statistics.cache_hit_count,
          .cache_miss_count = statistics.cache_miss_count,
          .checksum_error_count = statistics.checksum_error_count};
}

}  // namespace

class StorageServer::Implementation {
 public:
  Implementation(EventLoop& loop, Network& network, Store& store, ServerOptions options,
                 std::optional<Host> host)
      : loop_(loop),
        network_(network),
        store_(store),
        options_(std::move(options)),
        host_(std::move(host)),
        start_time_(loop.Now()),
        outcome_(loop),
        acting_owners_(loop, network, options_) {}

  Task<Status> Run() {
    store_.SetFailureHandler(
        guard_.Bind([this](const Status& error) { End(error.WithContext("the disk failed")); }));
    tasks_.Spawn(Serve(), [this](Status error) { End(std::move(error)); });
    const Status status = co_await outcome_.Wait();
    tasks_.CancelAll();
    service_.reset();
    if (data_path_ && status.ok()) data_path_->PrepareShutdown();
    data_path_.reset();
    publisher_.reset();
    short_lease_.reset();
    deletion_relay_.reset();
    if (events_) events_->Stop();
    co_await acting_owners_.Stop();
    if (status.code() == kShardMovedError) co_return co_await Withdraw(status);
    // Otherwise a process that is restarted after each failure would keep the lease for ever.
    if (!status.ok() && !RequiresReopening(status) && membership_ &&
        CanFailOver(membership_->view(), options_.server_id)) {
      std::ignore = co_await membership_->ShutDown(/*is_unfit=*/true);
    }
    SF_CO_RETURN_IF_ERROR(status);
    co_return co_await ShutDown();
  }

  // The first outcome counts. Nothing is answered after it.
  void End(Status outcome) {
    if (end_state_ && end_state_ != ServerState::kWithdrawn) return;
    if (outcome.code() == kShardMovedError) {
      end_state_ = ServerState::kWithdrawn;
    } else {
      end_state_ = outcome.ok() ? ServerState::kStopping : ServerState::kFailed;
    }
    if (membership_) membership_->lease().Release();
    outcome_.Set(std::move(outcome));
  }

  std::uint32_t delayed_return_count() const { return delayed_return_count_; }
  const ActingOwners& acting_owners() const { return acting_owners_; }

  ServerMetrics GetMetrics() const {
    const StoreStatistics statistics = store_.GetStatistics();
    ServerMetrics metrics;
    ServerStatus& status = metrics.status;
    status.server_id = options_.server_id;
    status.incarnation = incarnation_;
    status.uptime_us = ToMicroseconds(loop_.Now() - start_time_);
    status.metrics_address = options_.metrics_address;
    status.session_count = service_ ? service_->GetSessionCount() : 0;
    if (service_) status.connection_error = service_->GetRecentRefusal().message();
    status.space = {statistics.capacity_bytes,  statistics.used_bytes,
                    statistics.available_bytes, statistics.shared_space,
                    statistics.withheld_bytes,  store_.GetVariable(Variable::kRebuildCopiedBytes)};
    status.disk = GetDiskStatus(statistics);
    if (data_path_) data_path_->CollectMetrics(metrics);
    status.state = GetState(metrics.redundancy.phase);
    return metrics;
  }

 private:
  // Returns only with an error.
  Task<Status> Serve() {
    SF_CO_RETURN_IF_ERROR(Listen());
    TaskScope reporter;
    if (!options_.IsActing()) {
      snapshots_.emplace(*meta_, options_);
      reporter.Spawn(snapshots_->ReportToRestores(store_));
    }
    SF_CO_ASSIGN_OR_RETURN(
        const RegisterReply registration,
        co_await RegisterServer(*meta_, network_, store_, options_, service_->GetAddress()));
    reporter.CancelAll();
    Join(registration);
    SF_CO_RETURN_IF_ERROR(co_await membership_->RenewLease());
    short_lease_.emplace(*meta_, network_, *membership_, options_, incarnation_);
    tasks_.Spawn(OpenDataPath(registration), [this](Status status) {
      if (!status.ok()) End(std::move(status));
    });
    co_return co_await membership_->KeepLease();
  }

  Status Listen() {
    if (options_.meta_addresses.empty()) return MakeError(EINVAL, "meta_addresses is empty");
    const ServiceOptions service_options = {.listen_address = options_.listen_address,
                                            .cluster_key = options_.cluster_key,
                                            .identity = {options_.server_id, 0},
                                            .max_session_count = options_.max_session_count,
                                            .stall_timeout = options_.stall_timeout};
    SF_ASSIGN_OR_RETURN(service_, host_ ? host_->service->CreateGuest()
                                        : Service::Create(loop_, network_, service_options));
    // Not a call, because calls need the lease.
    service_->HandleFrames(StatusRequest::kType,
                           [this](const SessionPtr& session, const Frame& frame) {
                             session->SendReply(frame.stream_id, GetMetrics().status);
                           });
    service_->HandleCalls<PeerPositionRequest>(
        [this](CallContext&, PeerPositionRequest request) { return HandlePeerPosition(request); });
    service_->HandleCalls<RefreshViewRequest>(
        [this](CallContext&, RefreshViewRequest) { return RefreshView(); });
    service_->HandleCalls<SaveSnapshotRequest>(
        [this](CallContext&, SaveSnapshotRequest request) { return SaveSnapshot(request); });
    meta_.emplace(loop_, network_, Credentials{.secret = options_.cluster_key},
                  options_.meta_addresses);
    return {};
  }

  Task<Result<PeerPositionReply>> HandlePeerPosition(PeerPositionRequest request) {
    if (options_.IsActing()) co_return MakeNoDiskError(options_.server_id);
    co_return peer_positions_.HandleQuery(request);
  }

  Task<Result<EmptyReply>> RefreshView() {
    if (membership_) SF_CO_RETURN_IF_ERROR(co_await membership_->RenewLease());
    co_return EmptyReply();
  }

  Task<Result<EmptyReply>> SaveSnapshot(SaveSnapshotRequest request) {
    if (!snapshots_ || !membership_) co_return MakeNoDiskError(options_.server_id);
    co_return co_await snapshots_->SaveRevision(request.revision);
  }

  void Join(const RegisterReply& registration) {
    incarnation_ = registration.incarnation;
    guarantor_.emplace(loop_, *service_, ServerIncarnation{options_.server_id, incarnation_},
                       registration.view.settings.GetLeaseDuration());
    FileEventApplier::Options event_options{
        .server_id = options_.server_id,
        .applied_revision =
            registration.disk_state == DiskState::kNew
                ? registration.published.event_revision
                : static_cast<Revision>(store_.GetVariable(Variable::kEventRevision)),
        .has_missed_deletions = registration.repair && registration.repair->stale_incarnation != 0,
        .retained_ids = registration.view.retained_ids,
        .lease_duration = registration.view.settings.GetLeaseDuration()};
    if (!options_.IsActing()) event_options.max_tombstone_count = 2 * options_.scan_page_size;
    events_.emplace(*meta_, store_, event_options, [this](FileId file, const FileState& update) {
      if (data_path_) data_path_->NoteFileEvent(file, update);
    });
    membership_.emplace(*meta_, store_, *events_, snapshots_ ? &*snapshots_ : nullptr, options_,
                        registration, [this](const ClusterView& view) { HandleView(view); });
    publisher_.emplace(*meta_, network_, store_, *membership_, options_, incarnation_);
    deletion_relay_.emplace(*meta_, network_, *service_, *membership_, *events_, options_);
    health_.emplace(loop_, network_, store_, registration.view, MakeHealthOptions());
    HandleView(registration.view);
  }

  HealthMonitor::Options MakeHealthOptions() {
    return {.server_id = options_.server_id,
            .cluster_key = options_.cluster_key,
            .is_returning =
                [this] {
                  return options_.absence_count != 0 && data_path_ && !data_path_->IsCaughtUp();
                },
            .is_refusing = [this] { return service_ && !service_->GetRecentRefusal().ok(); },
            .lacks_space_for_catch_up =
                [this] { return data_path_ && data_path_->LacksSpaceForCatchUp(); },
            .on_sample = [this] { ReleaseShardIfUnhealthy(); }};
  }

  void HandleView(const ClusterView& view) {
    if (host_) host_->on_view(view);
    health_->UpdateView(view);
    if (snapshots_) snapshots_->NoteView(view);
    if (publisher_) publisher_->NoteViewChange();
    if (short_lease_) short_lease_->NoteViewChange();
    if (data_path_) data_path_->UpdatePeers(view);
    if (!options_.IsActing()) return acting_owners_.UpdateView(view, *service_);
    const ServerInfo* self = view.FindServer(options_.server_id);
    if (self != nullptr && self->shard.is_recalled) End(Status());
  }

  void ReleaseShardIfUnhealthy() {
    const ServerId id = options_.server_id;
    const ClusterView& view = membership_->view();
    if (host_ && !end_state_ && host_->is_partitioned()) {
      return End(MakeError(kShardMovedError, "server={} cannot reach a live server of its files",
                           options_.acting_owner));
    }
    if (options_.IsActing() || end_state_ || !membership_->lease().IsValid() ||
        !CanFailOver(view, id)) {
      return;
    }
    const Health health = health_->GetHealth();
    if (health == Health::kDiskHung) {
      End(MakeError(kShardMovedError, "the disk has made no progress for {} ms",
                    view.settings.lease_duration_ms));
    } else if (health == Health::kDiskFull) {
      return_delay_cause_ = health;
      End(MakeError(kShardMovedError, "the disk is too full for the records of its catch-up"));
    } else if (health == Health::kUnreachable) {
      return_delay_cause_ = health;
      End(MakeError(kShardMovedError, "a client that reaches the other servers cannot reach {}",
                    view.FindServer(id)->address));
    } else if ((health == Health::kLatencyLimitExceeded || health == Health::kStalling) &&
               CanWriteWithout(view, id) && !IsOtherServerRepairing(view, id)) {
      return_delay_cause_ = health;
      End(MakeError(kShardMovedError, "it {} for handoff to hide",
                    health == Health::kStalling ? "stalls too often" : "is too slow"));
    } else if (IsDiskWithdrawn(view, id)) {
      End(MakeError(kShardMovedError, "the server is being drained"));
    }
  }

  // Releases the lease, if the server still has it, and waits until it is fit to return. Every
  // acknowledged record is flushed, so the store need not be closed.
  Task<Status> Withdraw(Status reason) {
    spdlog::warn("server {}: gives up its shard: {}", options_.server_id, reason.message());
    std::ignore = co_await membership_->ShutDown(/*is_unfit=*/true);
    TaskScope wait;
    if (return_delay_cause_) {
      const std::uint32_t count = DecayReturnCount(delayed_return_count_, loop_.Now() - start_time_,
                                                   membership_->view().settings);
      delayed_return_count_ = count + 1;
      wait.Spawn(WaitBeforeReturn(*meta_, network_, options_, *return_delay_cause_, count));
    }
    const auto get_free_bytes = [this] {
      return store_.GetStatistics().shared_space.counted_bytes;
    };
    const std::uint64_t initial_free_bytes = get_free_bytes();
    while (end_state_ == ServerState::kWithdrawn &&
           (wait.size() != 0 || health_->GetHealth() == Health::kDiskHung)) {
      co_await SleepFor(loop_, kHeartbeatInterval / 4);
      if (return_delay_cause_ == Health::kDiskFull && get_free_bytes() > initial_free_bytes) break;
    }
    co_return end_state_ == ServerState::kStopping ? Status() : reason;
  }

  // Deletions and truncates from the downtime are applied before the first answer.
  Task<Status> OpenDataPath(RegisterReply registration) {
    const std::size_t chunk_size = registration.view.settings.chunk_size;
    SF_CO_RETURN_IF_ERROR(ValidateFlowOptions(options_.flows, chunk_size));
    SF_CO_ASSIGN_OR_RETURN(
        auto pool, BufferPool::Create(options_.flows.write_pool_size / chunk_size, chunk_size));
    const TimePoint lease_expiry = loop_.Now() + ChangeTable::kMaxLeaseTime;
    if (registration.disk_state == DiskState::kNew && !options_.IsActing())
      co_await AnnounceNewServer(loop_, network_, options_, membership_->view());
    for (bool is_synchronized = false; !is_synchronized;) {
      const Status status = co_await events_->Synchronize();
      is_synchronized = status.ok();
    }
    const ServerInfo* self = registration.view.FindServer(options_.server_id);
    if (self != nullptr && self->HasAbsentDisk())
      SF_CO_RETURN_IF_ERROR(co_await SaveFailoverOnPeers(loop_, network_, *membership_, options_));
    // The read leases of the previous incarnation are unknown.
    if (incarnation_ > 1) co_await SleepUntil(loop_, lease_expiry);
    SF_CO_RETURN_IF_ERROR(co_await membership_->StartUsingDisk());
    // A restore must know that this disk lacks records, or that a rebuilt shard needs it again.
    if (registration.repair && registration.repair->stale_incarnation != 0 && self != nullptr &&
        (self->is_degraded || self->shard.has_returned)) {
      co_await snapshots_->WaitUntilSaved(membership_->view().revision);
    }
    data_path_.emplace(DataPath::Dependencies{network_, *service_, store_, *meta_, *membership_,
                                              *events_, *health_, *publisher_, peer_positions_,
                                              host_ ? host_->set_data_path : nullptr},
                       options_, registration, std::move(pool));
    service_->SetIdentity({options_.server_id, incarnation_});
    health_->StartServing();
    spdlog::info("server {}: serving on {} as incarnation {}", options_.server_id,
                 service_->GetAddress(), incarnation_);
    co_return Status();
  }

  Task<Status> ShutDown() {
    if (!membership_) co_return Status();
    co_await membership_->RefreshWitness();
    SF_CO_RETURN_IF_ERROR(co_await store_.Close());
    const Status status = co_await membership_->ShutDown(/*is_unfit=*/false);
    if (!status.ok()) {
      spdlog::warn("server {}: the next start will count as unclean: {}", options_.server_id,
                   status.message());
    }
    co_return Status();
  }

  ServerState GetState(RedundancyPhase phase) const {
    if (end_state_) return *end_state_;
    if (!data_path_) return ServerState::kStarting;
    if (!membership_->lease().IsValid()) return ServerState::kNoLease;
    if (options_.IsActing()) {
      const ServerInfo* self = membership_->view().FindServer(options_.server_id);
      return self != nullptr && self->shard.is_rebuilt ? ServerState::kRebuilt
                                                       : ServerState::kFailedOver;
    }
    if (health_->GetHealth() == Health::kDiskHung) return ServerState::kDiskHung;
    if (phase == RedundancyPhase::kRebuilding || snapshots_->has_unsaved_repair_end())
      return ServerState::kRebuilding;
    const bool is_caught_up =
        phase == RedundancyPhase::kHealthy && !data_path_->size_watches().HasUnknownWatches();
    return is_caught_up ? ServerState::kHealthy : ServerState::kCatchingUp;
  }

  EventLoop& loop_;
  Network& network_;
  Store& store_;
  const ServerOptions options_;
  const std::optional<Host> host_;
  const TimePoint start_time_;
  Incarnation incarnation_ = 0;
  std::optional<ServerState> end_state_;
  std::optional<Health> return_delay_cause_;
  std::uint32_t delayed_return_count_ = options_.delayed_return_count;
  Promise<Status> outcome_;
  ActingOwners acting_owners_;

  // Each of these uses the ones before it, and the service's handlers use them all.
  std::optional<MetaClient> meta_;
  std::optional<SnapshotKeeper> snapshots_;
  std::optional<FileEventApplier> events_;
  std::optional<Membership> membership_;
  std::optional<ShortLease> short_lease_;
  std::optional<Guarantor> guarantor_;
  std::optional<PositionPublisher> publisher_;
  std::optional<DeletionRelay> deletion_relay_;
  PeerPositionTable peer_positions_{store_, options_.server_id};
  std::optional<HealthMonitor> health_;
  std::optional<DataPath> data_path_;
  std::unique_ptr<Service> service_;
  TaskScope tasks_;
  LifetimeGuard guard_;
};

StorageServer::StorageServer(EventLoop& loop, Network& network, Store& store, ServerOptions options,
                             std::optional<Host> host)
    : implementation_(std::make_unique<Implementation>(loop, network, store, std::move(options),
                                                       std::move(host))) {}

StorageServer::~StorageServer() = default;

Task<Status> StorageServer::Run() { return implementation_->Run(); }

void StorageServer::RequestStop() { implementation_->End(Status()); }

std::uint32_t StorageServer::GetDelayedReturnCount() const {
  return implementation_->delayed_return_count();
}

ServerStatus StorageServer::GetStatus() const { return implementation_->GetMetrics().status; }

ServerMetrics StorageServer::GetMetrics() const {
  ServerMetrics metrics = implementation_->GetMetrics();
  implementation_->acting_owners().CollectMetrics(metrics);
  return metrics;
}

}  // namespace stripeflow
