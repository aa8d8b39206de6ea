#include "meta/meta_service.h"

#include <spdlog/spdlog.h>

#include <functional>
#include <map>

#include "meta/batching_store.h"
#include "meta/cluster_settings.h"
#include "meta/file_attributes.h"
#include "meta/file_queries.h"
#include "meta/membership.h"
#include "meta/request_expiry.h"
#include "meta/service_metrics.h"
#include "meta/session_manager.h"
#include "net/service.h"

namespace stripeflow {
namespace meta {
namespace {

constexpr Duration kEventLogInterval = 1s;
constexpr Duration kStartupRetryDelay = 100ms;

// Connects the components to each other and to the network.
class RunningService final : public MetaService {
 public:
  RunningService(EventLoop& loop, KeyValueStore& store, const ClusterSettings& settings,
                 std::unique_ptr<Service> service)
      : measured_store_(loop, store),
        batching_store_(loop, measured_store_),
        store_(batching_store_),
        runner_(loop, store_),
        views_(loop, store_, settings),
        events_(runner_, measured_store_),
        tree_(runner_, views_, events_, hints_, store_),
        attributes_(loop, events_, store_),
        membership_(runner_, views_, events_),
        locks_(runner_),
        sessions_(runner_, settings, tree_, locks_),
        request_expiry_(store_),
        service_(std::move(service)) {
    RouteNamespaceCalls();
    RouteMembershipCalls();
    RouteLockCalls();
    StartMaintenance();
  }

  std::string GetAddress() const override { return service_->GetAddress(); }

  MetricList CollectMetrics() const override {
    MetricList list(measured_store_.GetState());
    list.AddValue("connections", "Open connections", service_->GetSessionCount());
    AddViewMetrics(list, views_.cached_view());
    measured_store_.AddMetrics(list);
    for (const auto& [name, counter] : call_counters_) {
      list.SetLabel("call", name);
      counter.AddMetrics(list, "meta_call");
    }
    return list;
  }

 private:
  void RouteNamespaceCalls() {
    RouteOperation<LookupRequest>("lookup", std::bind_front(LookUpFile, std::ref(hints_)));
    RouteOperation<ReadDirectoryRequest>("read_directory",
                                         std::bind_front(ReadDirectory, std::ref(hints_)));
    RouteOperation<ListFilesRequest>("list_files", ListFiles);
    RouteOperation<GetLayoutsRequest>("get_layouts", GetLayouts);
    RouteOperation<CreateRequest>("create", std::bind_front(&DirectoryTree::Create, &tree_));
    RouteOperation<RemoveRequest>("remove", std::bind_front(&DirectoryTree::Remove, &tree_));
    RouteOperation<RenameRequest>("rename", std::bind_front(&DirectoryTree::Rename, &tree_));
    RouteOperation<ReleaseOrphanRequest>("release_orphan",
                                         std::bind_front(&DirectoryTree::ReleaseOrphan, &tree_));
    RouteOperation<DeleteUnknownFileRequest>(
        "delete_unknown_file", std::bind_front(&DirectoryTree::DeleteUnknownFile, &tree_));
    RouteOperation<SetAttributesRequest>("set_attributes",
                                         std::bind_front(&FileAttributes::Set, &attributes_));
    RouteOperation<TruncateRequest>("truncate",
                                    std::bind_front(&FileAttributes::CommitTruncate, &attributes_));
  }

  void RouteMembershipCalls() {
    RouteOperation<ShutDownRequest>("shut_down", ShutDownServer);
    RouteOperation<SetDrainingRequest>("set_draining", SetDraining);
    RouteOperation<RemoveServerRequest>("remove_server", RemoveServer);
    Route<RegisterRequest>("register", std::bind_front(&Membership::Register, &membership_));
    Route<ProgressBarrierRequest>("progress_barrier", [this](ProgressBarrierRequest) {
      return membership_.CreateProgressBarrier();
    });
    Route<GetFileEventsRequest>("get_file_events", [this](GetFileEventsRequest request) {
      return events_.Read(request.server, request.after_revision);
    });
    RouteCall<GetClusterViewRequest>(
        "get_cluster_view", [this](CallContext&, GetClusterViewRequest) { return CopyView(); });
    RouteCall<HeartbeatRequest>(
        "heartbeat", [this](CallContext& context, HeartbeatRequest request) {
          return membership_.HandleHeartbeat(context.session->id(), request);
        });
    service_->SetCloseHandler([this](const SessionPtr& session, const Status& /*reason*/) {
      tasks_.Spawn(membership_.HandleDisconnect(session->id()), LogFailure);
    });
  }

  void RouteLockCalls() {
    RouteOperation<OpenSessionRequest>("open_session",
                                       std::bind_front(&SessionManager::Open, &sessions_));
    RouteOperation<RenewSessionRequest>("renew_session", RenewSession);
    Route<CloseSessionRequest>("close_session",
                               std::bind_front(&SessionManager::Close, &sessions_));
    Route<SetLockRequest>("set_lock", std::bind_front(&LockManager::SetLock, &locks_));
    Route<TestLockRequest>("test_lock", std::bind_front(&LockManager::TestLock, &locks_));
  }

  // Every service does all maintenance. Each step is conditional, so no leader is needed.
  void StartMaintenance() {
    tasks_.Spawn(Repeat(LeaseTracker::kPollInterval, [this] { return membership_.CheckLeases(); }));
    tasks_.Spawn(Repeat(LeaseTracker::kPollInterval, [this] { return sessions_.CheckLeases(); }));
    tasks_.Spawn(Repeat(kEventLogInterval, [this] { return events_.SortNewEvents(); }));
    tasks_.Spawn(Repeat(kEventLogInterval, [this] { return TrimEvents(); }));
    tasks_.Spawn(
        Repeat(RequestExpiry::kInterval, [this] { return request_expiry_.DeleteOldRequests(); }));
  }

  // `name` labels the call's metrics. `handler` is as for Service::HandleCalls.
  template <typename Request, typename Handler>
  void RouteCall(std::string_view name, Handler handler) {
    service_->HandleCalls<Request>(
        [this, &counter = call_counters_[name], handler](CallContext& context, Request request) {
          return counter.Measure(runner_.loop(), handler(context, std::move(request)));
        });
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
    Route<Request>(name, [this, body](Request request) {
      using Reply = typename Request::Reply;
      if constexpr (requires { request.request_id; }) {
        const RequestId id = request.request_id;
        return runner_.RunOnce<Reply>(id, BindRequest(body, std::move(request)));
      } else {
        return runner_.Run<Reply>(BindRequest(body, std::move(request)));
      }
    });
  }

  template <typename Body, typename Request>
  static auto BindRequest(Body body, Request request) {
    return [body, request = std::move(request)](Operation& operation) {
      return body(operation, request);
    };
  }

  Task<Result<ClusterView>> CopyView() {
    SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views_.GetCurrentView());
    co_return *view;
  }

  Task<Status> TrimEvents() {
    auto trim = runner_.Run<EmptyReply>(std::bind_front(&EventLog::Trim, &events_));
    const Result<EmptyReply> reply = co_await trim;
    co_return reply.status();
  }

  Task<> Repeat(Duration interval, Function<Task<Status>()> step) {
    while (true) {
      LogFailure(co_await step());
      co_await SleepFor(runner_.loop(), interval);
    }
  }

  static void LogFailure(const Status& status) {
    if (!status.ok()) spdlog::warn("maintenance failed: {}", status.message());
  }

  MeasuredStore measured_store_;
  BatchingStore batching_store_;
  RecordingStore store_;
  OperationRunner runner_;
  ViewCache views_;
  EventLog events_;
  PathHints hints_;
  DirectoryTree tree_;
  FileAttributes attributes_;
  Membership membership_;
  LockManager locks_;
  SessionManager sessions_;
  RequestExpiry request_expiry_;
  std::map<std::string_view, CallCounter> call_counters_;
  TaskScope tasks_;
  std::unique_ptr<Service> service_;
};

Task<Result<ClusterSettings>> WaitForSettings(EventLoop& loop, KeyValueStore& store,
                                              const MetaServiceOptions& options) {
  OperationRunner runner(loop, store);
  while (true) {
    auto load = runner.Run<ClusterSettings>(
        [&](Operation& operation) { return LoadOrCreateSettings(operation, loop, options); });
    Result<ClusterSettings> settings = co_await load;
    if (settings.status().code() != kMetaUnavailableError) co_return settings;
    spdlog::warn("waiting to start: {}", settings.status().message());
    co_await SleepFor(loop, kStartupRetryDelay);
  }
}

}  // namespace
}  // namespace meta

Task<Result<std::unique_ptr<MetaService>>> MetaService::Create(EventLoop& loop, Network& network,
                                                               KeyValueStore& store,
                                                               MetaServiceOptions options) {
  SF_CO_ASSIGN_OR_RETURN(const auto settings, co_await meta::WaitForSettings(loop, store, options));
  const ServiceOptions service_options{.listen_address = options.listen_address,
                                       .cluster_key = options.cluster_key};
  SF_CO_ASSIGN_OR_RETURN(auto service, Service::Create(loop, network, service_options));
  co_return std::make_unique<meta::RunningService>(loop, store, settings, std::move(service));
}

}  // namespace stripeflow
