#include "meta/meta_service.h"

#include <spdlog/spdlog.h>

#include <functional>

#include "meta/batching_store.h"
#include "meta/cluster_settings.h"
#include "meta/file_attributes.h"
#include "meta/file_queries.h"
#include "meta/membership.h"
#include "meta/request_expiry.h"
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
      : store_(loop, store),
        runner_(loop, store_),
        views_(loop, store_, settings),
        events_(runner_, store),
        tree_(runner_, views_, events_),
        attributes_(loop, events_),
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

 private:
  void RouteNamespaceCalls() {
    RouteOperation<LookupRequest>(LookUpFile);
    RouteOperation<ReadDirectoryRequest>(ReadDirectory);
    RouteOperation<ListFilesRequest>(ListFiles);
    RouteOperation<GetLayoutsRequest>(GetLayouts);
    RouteOperation<CreateRequest>(std::bind_front(&DirectoryTree::Create, &tree_));
    RouteOperation<RemoveRequest>(std::bind_front(&DirectoryTree::Remove, &tree_));
    RouteOperation<RenameRequest>(std::bind_front(&DirectoryTree::Rename, &tree_));
    RouteOperation<ReleaseOrphanRequest>(std::bind_front(&DirectoryTree::ReleaseOrphan, &tree_));
    RouteOperation<SetAttributesRequest>(std::bind_front(&FileAttributes::Set, &attributes_));
    RouteOperation<TruncateRequest>(std::bind_front(&FileAttributes::CommitTruncate, &attributes_));
  }

  void RouteMembershipCalls() {
    RouteOperation<ShutDownRequest>(ShutDownServer);
    RouteOperation<SetDrainingRequest>(SetDraining);
    RouteOperation<RemoveServerRequest>(RemoveServer);
    Route<RegisterRequest>(std::bind_front(&Membership::Register, &membership_));
    Route<ProgressBarrierRequest>(
        [this](ProgressBarrierRequest) { return membership_.CreateProgressBarrier(); });
    Route<GetFileEventsRequest>([this](GetFileEventsRequest request) {
      return events_.Read(request.server, request.after_revision);
    });
    service_->HandleCalls<GetClusterViewRequest>(
        Access::kAnyTicket, [this](CallContext&, GetClusterViewRequest) { return CopyView(); });
    service_->HandleCalls<HeartbeatRequest>(
        Access::kPrivileged, [this](CallContext& context, HeartbeatRequest request) {
          return membership_.HandleHeartbeat(context.session->id(), request);
        });
    service_->SetCloseHandler([this](const SessionPtr& session, const Status& /*reason*/) {
      tasks_.Spawn(membership_.HandleDisconnect(session->id()), LogFailure);
    });
  }

  void RouteLockCalls() {
    RouteOperation<OpenSessionRequest>(std::bind_front(&SessionManager::Open, &sessions_));
    RouteOperation<RenewSessionRequest>(RenewSession);
    Route<CloseSessionRequest>(std::bind_front(&SessionManager::Close, &sessions_));
    Route<SetLockRequest>(std::bind_front(&LockManager::SetLock, &locks_));
    Route<TestLockRequest>(std::bind_front(&LockManager::TestLock, &locks_));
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

  // `handler` has the signature Task<Result<Request::Reply>>(Request).
  template <typename Request, typename Handler>
  void Route(Handler handler) {
    service_->HandleCalls<Request>(Access::kPrivileged, [handler](CallContext&, Request request) {
      return handler(std::move(request));
    });
  }

  // `body` has the signature Task<Result<Request::Reply>>(Operation&, const Request&).
  template <typename Request, typename Body>
  void RouteOperation(Body body) {
    Route<Request>([this, body](Request request) {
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

  BatchingStore store_;
  OperationRunner runner_;
  ViewCache views_;
  EventLog events_;
  DirectoryTree tree_;
  FileAttributes attributes_;
  Membership membership_;
  LockManager locks_;
  SessionManager sessions_;
  RequestExpiry request_expiry_;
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
