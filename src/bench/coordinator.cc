#include <algorithm>
#include <map>

#include "base/async.h"
#include "bench/rendezvous.h"
#include "bench/rendezvous_messages.h"
#include "config/units.h"
#include "net/service.h"

namespace stripeflow {
namespace {

constexpr Duration kLeaveTimeout = 5s;
constexpr std::size_t kMaxListedHostCount = 20;

class Coordinator final : public Rendezvous {
 public:
  Coordinator(EventLoop& loop, const BenchOptions& options, Checkpoint checkpoint)
      : loop_(loop), options_(options), checkpoint_(checkpoint), hosts_(options.host_count) {
    hosts_[0].has_joined = true;
  }

  Status Listen(Network& network, const SecretKey& key) {
    SF_ASSIGN_OR_RETURN(service_, Service::Create(loop_, network,
                                                  {.listen_address = options_.coordinator_address,
                                                   .cluster_key = key,
                                                   .stall_timeout = kHostTimeout}));
    service_->HandleCalls<BenchJoinRequest>(std::bind_front(&Coordinator::HandleJoin, this));
    service_->HandleCalls<BenchBarrierRequest>(std::bind_front(&Coordinator::HandleBarrier, this));
    service_->HandleCalls<BenchHeartbeatRequest>(
        std::bind_front(&Coordinator::HandleHeartbeat, this));
    service_->SetCloseHandler([this](const SessionPtr& session, const Status& reason) {
      const auto entry = host_index_by_session_.extract(session->id());
      if (entry) Fail(reason.WithContext(fmt::format("host {} disconnected", entry.mapped())));
    });
    tasks_.Spawn(WatchHosts());
    return {};
  }

  Task<Result<Checkpoint>> Join() override {
    SF_CO_RETURN_IF_ERROR(co_await Arrive(0, std::nullopt));
    co_return checkpoint_;
  }

  Task<Result<PhaseReport>> Synchronize(std::optional<HostReport> report) override {
    Task<Status> arrival = Arrive(0, std::move(report));
    SF_CO_RETURN_IF_ERROR(co_await arrival);
    co_return completed_report_;
  }

  std::uint64_t ExchangeProgress(std::uint64_t transferred_size) override {
    hosts_[0].transferred_size = transferred_size;
    std::uint64_t total_size = 0;
    for (const Host& host : hosts_) total_size += host.transferred_size;
    return total_size;
  }

  Status GetFailure() const override { return failure_; }

  void Fail(const Status& error) override {
    if (failure_.ok()) failure_ = error;
    barrier_changed_.NotifyAll();
  }

  // Keeps answering until every host has received its last reply and disconnected.
  Task<> Leave(Status outcome) override {
    if (!outcome.ok()) Fail(outcome);
    const TimePoint deadline = loop_.Now() + kLeaveTimeout;
    while (service_ && service_->GetSessionCount() > 0 && loop_.Now() < deadline) {
      co_await SleepFor(loop_, 10ms);
    }
  }

 private:
  struct Host {
    bool has_joined = false;
    bool has_arrived = false;
    TimePoint heartbeat_time;
    std::uint64_t transferred_size = 0;
  };

  Task<Result<Checkpoint>> HandleJoin(CallContext& context, BenchJoinRequest request) {
    const std::string expected_options = FormatCommonOptions(options_);
    const std::uint32_t index = request.host_index;
    if (barrier_count_ > 0 ||
        (!failure_.ok() && index < hosts_.size() && hosts_[index].has_joined)) {
      co_return MakeError(kPreviousRunError, "its run has already started with host_index={}",
                          index);
    }
    if (request.common_options != expected_options || index >= hosts_.size()) {
      Fail(MakeError(EINVAL, "host {} has the options [{}], but host 0 has [{}]", index,
                     request.common_options, expected_options));
    } else if (hosts_[index].has_joined) {
      Fail(MakeError(EINVAL, "two hosts have host_index={}", index));
    }
    SF_CO_RETURN_IF_ERROR(failure_);
    hosts_[index] = {.has_joined = true, .heartbeat_time = loop_.Now()};
    host_index_by_session_[context.session->id()] = index;
    co_return checkpoint_;
  }

  Task<Result<EmptyReply>> HandleBarrier(CallContext& context, BenchBarrierRequest request) {
    SF_CO_ASSIGN_OR_RETURN(const std::uint32_t index, FindHost(context));
    Task<Status> arrival = Arrive(index, std::move(request.report));
    SF_CO_RETURN_IF_ERROR(co_await arrival);
    co_return EmptyReply();
  }

  Task<Result<EmptyReply>> HandleHeartbeat(CallContext& context, BenchHeartbeatRequest request) {
    SF_CO_ASSIGN_OR_RETURN(const std::uint32_t index, FindHost(context));
    hosts_[index].heartbeat_time = loop_.Now();
    hosts_[index].transferred_size = request.transferred_size;
    if (request.failure) Fail(MakeError(EIO, "host {}: {}", index, *request.failure));
    SF_CO_RETURN_IF_ERROR(failure_);
    co_return EmptyReply();
  }

  Result<std::uint32_t> FindHost(const CallContext& context) const {
    const auto entry = host_index_by_session_.find(context.session->id());
    if (entry != host_index_by_session_.end()) return entry->second;
    return failure_.ok() ? MakeError(EPROTO, "the host has not joined") : failure_;
  }

  Task<Status> Arrive(std::uint32_t host_index, std::optional<HostReport> report) {
    if (std::exchange(hosts_[host_index].has_arrived, true)) {
      Fail(MakeError(EPROTO, "host {} arrived twice at one barrier", host_index));
    }
    SF_CO_RETURN_IF_ERROR(failure_);
    if (report) AddReport(*report);
    const std::uint64_t barrier_index = barrier_count_;
    if (++arrival_count_ == hosts_.size()) CompleteBarrier();
    while (barrier_count_ == barrier_index) {
      SF_CO_RETURN_IF_ERROR(failure_);
      co_await barrier_changed_.Wait();
    }
    co_return Status();
  }

  // The report's transit time counts as a later start, so the combined time is never too short.
  void AddReport(const HostReport& report) {
    const std::uint64_t elapsed_ns = (loop_.Now() - barrier_time_).count();
    const Duration start_delay(elapsed_ns - std::min(report.age_ns, elapsed_ns));
    pending_report_.Merge(report.report, start_delay, options_.sample_interval);
  }

  void CompleteBarrier() {
    for (Host& host : hosts_) host.has_arrived = false;
    arrival_count_ = 0;
    ++barrier_count_;
    barrier_time_ = loop_.Now();
    completed_report_ = std::exchange(pending_report_, {});
    barrier_changed_.NotifyAll();
  }

  Task<> WatchHosts() {
    const TimePoint join_deadline = loop_.Now() + options_.join_timeout;
    while (failure_.ok()) {
      co_await SleepFor(loop_, kHostHeartbeatInterval);
      std::vector<std::uint32_t> missing_indexes;
      for (std::uint32_t index = 1; index < hosts_.size(); ++index) {
        if (!hosts_[index].has_joined) {
          missing_indexes.push_back(index);
        } else if (loop_.Now() - hosts_[index].heartbeat_time > kHostTimeout) {
          Fail(MakeError(ETIMEDOUT, "host {} sent no heartbeat for {}", index,
                         FormatExactDuration(kHostTimeout)));
        }
      }
      if (missing_indexes.empty() || loop_.Now() < join_deadline) continue;
      const std::size_t missing_count = missing_indexes.size();
      missing_indexes.resize(std::min(missing_count, kMaxListedHostCount));
      Fail(MakeError(ETIMEDOUT, "{} of {} hosts did not join within {}, including host_index={}",
                     missing_count, hosts_.size(), FormatExactDuration(options_.join_timeout),
                     fmt::join(missing_indexes, ",")));
    }
  }

  EventLoop& loop_;
  const BenchOptions options_;
  const Checkpoint checkpoint_;
  std::vector<Host> hosts_;
  std::map<std::uint64_t, std::uint32_t> host_index_by_session_;
  Status failure_;
  std::size_t arrival_count_ = 0;
  std::uint64_t barrier_count_ = 0;
  TimePoint barrier_time_;
  PhaseReport pending_report_;
  PhaseReport completed_report_;
  Condition barrier_changed_{loop_};
  std::unique_ptr<Service> service_;
  TaskScope tasks_;
};

}  // namespace

Result<std::unique_ptr<Rendezvous>> CreateCoordinator(EventLoop& loop, Network& network,
                                                      const BenchOptions& options,
                                                      const SecretKey& key, Checkpoint checkpoint) {
  auto coordinator = std::make_unique<Coordinator>(loop, options, checkpoint);
  if (options.host_count > 1) SF_RETURN_IF_ERROR(coordinator->Listen(network, key));
  return coordinator;
}

}  // namespace stripeflow
