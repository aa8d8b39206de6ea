#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/scope_exit.h"
#include "cli/command.h"
#include "cli/monitoring_options.h"
#include "cli/signals.h"
#include "net/socket_address.h"
#include "net/tcp_network.h"
#include "net/threaded_tcp_network.h"
#include "protocol/guarantee_messages.h"
#include "protocol/lost_domains.h"
#include "protocol/process_identity.h"
#include "protocol/shard_map.h"
#include "server/membership/etcd_progress_keeper.h"
#include "server/membership/host_domain.h"
#include "server/membership/registration.h"
#include "server/membership/snapshot_file.h"
#include "server/storage_server.h"
#include "store/data_directory.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxNetworkThreadCount = 64;
// For a disk that fails within kMinServiceTime of its return, or that has been replaced. The
// systemd unit does not restart it.
constexpr int kFailingDiskStatus = 3;
constexpr Duration kMinServiceTime = 60min;

class ServerCommand : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddInteger("id", server_options_.server_id, "Server id", 0, kNoServer - 1).Require();
    options.AddPath("data-directory", data_directory_, "Directory on this server's disk").Require();
    options.AddPath("witness-directory", witness_directory_,
                    "Directory on a disk without file data or etcd's data, so that changes of "
                    "metadata do not wait behind writes");
    options.AddSize("capacity", store_options_.capacity, "Size limit of the log", 1).Require();
    options.AddStringList("meta", server_options_.meta_addresses, "Metadata services")
        .SetValueName("HOST:PORT,...")
        .Require();
    options.AddPath("key-file", key_file_, "File with the cluster key").Require();
    options.AddString("listen", server_options_.listen_address, "Address to bind")
        .SetValueName("HOST:PORT");
    options
        .AddString("advertise", server_options_.advertised_address,
                   "Address for clients, if not the bound one. A name is resolved at the start, "
                   "and port 0 is the bound port")
        .SetValueName("HOST:PORT");
    options.AddString("failure-domain", server_options_.failure_domain,
                      "Servers with the same name may be lost together (default: the host name)");
    options.AddChoice(
        "rebuild-reserve", server_options_.reserve_policy,
        {{"auto", ReservePolicy::kAuto}, {"on", ReservePolicy::kOn}, {"off", ReservePolicy::kOff}},
        "Whether to keep space for the rebuild of a lost failure domain; auto does "
        "unless the cluster is on one host and has fewer than 16 domains");
    options
        .AddDuration("failover-timeout", server_options_.failover_timeout,
                     "Silence after which the others take over; above half of the lease "
                     "duration, they wait for the lease (default: 3/10 of it, at least 3s)",
                     kMinFailoverTimeout)
        .default_text.clear();
    options.AddInteger("rebuild-percent", server_options_.rebuild_percent,
                       "Share of the disk's bytes that a rebuild gets beside a job", 0, 100);
    monitoring_.Define(options);
    options.AddSize("pool-size", server_options_.flows.write_pool_size, "Memory for write buffers");
    options.AddSize("cache-size", store_options_.read_cache_size,
                    "Memory for the read cache; reads in progress use up to half of it");
    options.AddSize("disk-bandwidth", store_options_.disk_limits.byte_rate,
                    "Bytes that the disk transfers in a second; 0 measures it");
    options.AddInteger("disk-iops", store_options_.disk_limits.operation_rate,
                       "Operations that the disk completes in a second; 0 measures it");
    options.AddFlag("rewrite-when-idle", store_options_.rewrites_when_idle,
                    "Rewrite the log by file while a disk with few IOPS is idle");
    options.AddInteger("ring-depth", server_options_.flows.ring_depth, "Buffers for each flow", 1,
                       kMaxRingDepth);
    options.AddInteger(
        "network-threads", network_thread_count_,
        "Threads that take over the sockets while the event loop is saturated; 1 for none", 1,
        kMaxNetworkThreadCount);
  }

  Status Run(const OptionSet& /*options*/) override {
    monitoring_.SetLogFormat();
    SF_ASSIGN_OR_RETURN(server_options_.cluster_key, ReadKeyFile(key_file_));
    for (const std::string& address : server_options_.meta_addresses) {
      SF_RETURN_IF_ERROR(ValidateAddress(address).WithContext("--meta"));
    }
    SF_RETURN_IF_ERROR(ValidateAddress(server_options_.listen_address).WithContext("--listen"));
    has_default_domain_ = server_options_.failure_domain.empty();
    if (has_default_domain_) server_options_.domain_boot_id = GetOwnProcessIdentity().boot_id;
    // Otherwise every client process would look up every server's name.
    server_options_.advertised_address = MakeAddressNumeric(server_options_.advertised_address);
    server_options_.flows.read_pool_size = store_options_.read_cache_size / 2;
    SF_ASSIGN_OR_RETURN(const auto loop, EpollLoop::Create());
    Status status =
        RunServer(*loop).WithContext(fmt::format("server {}", server_options_.server_id));
    if (GetExitStatus() == 0) return status;
    spdlog::error("{}; {}", status.message(),
                  is_replaced_ ? "disable this server on this host"
                               : "check or replace the disk before the next start");
    return {};
  }

  int GetExitStatus() const override {
    return has_failing_disk_ || is_replaced_ ? kFailingDiskStatus : 0;
  }

 protected:
  ServerOptions server_options_;

 private:
  Status RunServer(EpollLoop& loop) {
    const Promise<Status> outcome(loop);
    SF_ASSIGN_OR_RETURN(const auto signals, TerminationHandler::Create(loop, [&] {
                          is_stop_requested_ = true;
                          if (server_ == nullptr) return outcome.Set(Status());
                          server_->RequestStop();
                        }));
    const std::unique_ptr<Network> network =
        CreateThreadedTcpNetwork(loop, {network_thread_count_});
    SF_ASSIGN_OR_RETURN(const auto endpoint,
                        monitoring_.StartEndpoint(loop, [this] { return CollectMetrics(); }));
    if (endpoint) server_options_.metrics_address = endpoint->address();
    TaskScope scope;
    scope.Spawn(Serve(loop, *network), [&](Status status) { outcome.Set(std::move(status)); });
    return loop.RunTask(outcome.Wait());
  }

  MetricList CollectMetrics() const {
    if (server_ != nullptr) return ListMetrics(server_->GetMetrics());
    return ListMetrics({.status = {.server_id = server_options_.server_id}});
  }

  Task<Result<ClusterView>> FetchView(EventLoop& loop, Network& network) const {
    MetaClient meta(loop, network, {.secret = server_options_.cluster_key},
                    server_options_.meta_addresses);
    co_return co_await WaitForView(meta, server_options_.server_id);
  }

  // Giving up this disk's records while other disks are being rebuilt may exceed the parity.
  std::optional<LossPermit> GetLossPermit(const ClusterView& view) const {
    const ServerId id = server_options_.server_id;
    const auto is_lost = [](const ServerInfo& server) {
      return server.is_degraded || server.HasAbsentDisk();
    };
    const bool is_covered = view.settings.redundancy != Redundancy::kNone &&
                            IsLossCoveredInAllFiles(view, ListLostServers(view, id, is_lost));
    if (!is_covered && !server_options_.accepts_data_loss) return std::nullopt;
    return LossPermit{view.settings.cluster_id, id};
  }

  // Opening the directory again rebuilds a damaged index, and makes one without space read-only.
  Task<Status> Serve(EventLoop& loop, Network& network) {
    EtcdProgressKeeper progress_keeper(loop, network, server_options_, data_directory_,
                                       witness_directory_);
    const std::unique_ptr<SnapshotFile> snapshot_file =
        CreateSnapshotFile(loop, data_directory_, "membership");
    server_options_.snapshot_file = snapshot_file.get();
    while (true) {
      SF_CO_ASSIGN_OR_RETURN(const ClusterView view, co_await FetchView(loop, network));
      if (has_default_domain_) {
        SF_CO_ASSIGN_OR_RETURN(server_options_.failure_domain,
                               GetHostDomain(view, server_options_.server_id));
      }
      store_options_.chunk_size = view.settings.chunk_size;
      store_options_.records_commits_in_superblock =
          view.settings.redundancy != Redundancy::kParity;
      const std::optional<LossPermit> loss_permit = GetLossPermit(view);
      SF_CO_ASSIGN_OR_RETURN(
          const DirectoryStore directory,
          co_await OpenDataDirectory(loop, data_directory_, store_options_, loss_permit));
      const std::optional<StoreIdentity> identity = directory.store->GetIdentity();
      if (!identity || identity->cluster_id == view.settings.cluster_id) {
        server_options_.last_etcd_change = progress_keeper.StartSaving(view.settings.cluster_id);
      }
      const TimePoint start_time = loop.Now();
      const Status status = co_await ServeDirectory(loop, network, directory);
      const ServerId id = server_options_.server_id;
      // Each restart would take the shard back, so that it would never be rebuilt.
      if (status.code() == EIO && view.IsActing(id) && loop.Now() - start_time < kMinServiceTime &&
          !is_stop_requested_) {
        const Result<ClusterView> current = co_await FetchView(loop, network);
        has_failing_disk_ =
            current.ok() && CanFailOver(*current, id) && CanWriteWithout(*current, id);
      }
      if (status.code() == kShardMovedError) {
        ++server_options_.absence_count;
      } else if (!RequiresReopening(status)) {
        co_return status;
      }
      if (is_stop_requested_) {
        spdlog::warn("the next start will count as unclean: {}", status.message());
        co_return Status();
      }
      // The operator accepted the loss that existed at the start, not a later one.
      server_options_.accepts_data_loss = false;
    }
  }

  Task<Status> ServeDirectory(EventLoop& loop, Network& network, const DirectoryStore& directory) {
    server_options_.lock_id = directory.lock_id;
    StorageServer server(loop, network, *directory.store, server_options_);
    server_ = &server;
    const ScopeExit forget_server([this] { server_ = nullptr; });
    const Status status = co_await server.Run();
    is_replaced_ = status.code() == kSupersededError && server.GetStatus().incarnation == 0;
    server_options_.delayed_return_count = server.GetDelayedReturnCount();
    server_options_.previous_position =
        std::max(server_options_.previous_position, directory.store->GetPosition());
    co_return status;
  }

  StorageServer* server_ = nullptr;  // While it runs.
  bool has_default_domain_ = false;
  bool is_stop_requested_ = false;
  bool has_failing_disk_ = false;
  bool is_replaced_ = false;  // The registration was refused, since another disk has the server id.
  StoreOptions store_options_;
  std::size_t network_thread_count_ = std::clamp(std::thread::hardware_concurrency() / 2, 1U, 4U);
  std::string data_directory_;
  std::string witness_directory_;
  std::string key_file_;
  MonitoringOptions monitoring_;
};

class ReplaceServerCommand final : public ServerCommand {
 public:
  void DefineOptions(OptionSet& options) override {
    ServerCommand::DefineOptions(options);
    server_options_.is_replacement = true;
    options.AddFlag("accept-data-loss", server_options_.accepts_data_loss,
                    "Admit an empty or stale disk although no parity covers its loss, and answer "
                    "EIO for the data that is lost");
  }
};

const CommandRegistration<ServerCommand> kServerRegistration({
    .name = "server",
    .summary = "Run a storage server",
    .details = "Serves one disk in the foreground. SIGTERM or SIGINT stops it cleanly.",
    .examples = {"stripeflow server --config /etc/stripeflow/server-0.toml",
                 "stripeflow server --id 3 --data-directory /data/3 --capacity 8TB "
                 "--listen 10.0.0.13:7400 --meta 10.0.0.1:7300 --key-file cluster.key"},
    .has_config_file = true,
});

const CommandRegistration<ReplaceServerCommand> kReplaceRegistration({
    .name = "server replace",
    .summary = "Run a storage server that takes over an existing server id",
    .details = "Waits until the old process's lease has expired, then serves and rebuilds the old "
               "disk's data from parity. Afterwards, start it as `stripeflow server`.",
    .examples = {"runuser -u stripeflow -- stripeflow server replace "
                 "--config /etc/stripeflow/server-3.toml"},
    .has_config_file = true,
});

}  // namespace
}  // namespace stripeflow
