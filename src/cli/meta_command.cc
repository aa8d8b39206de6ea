#include <spdlog/spdlog.h>

#include "cli/command.h"
#include "cli/monitoring_options.h"
#include "cli/signals.h"
#include "cluster/creation_permit.h"
#include "etcd/etcd_store.h"
#include "meta/cluster_settings.h"
#include "meta/meta_service.h"
#include "net/tcp_network.h"

namespace stripeflow {
namespace {

Status AssignMilliseconds(const OptionSet& options, std::string_view name, Duration duration,
                          std::optional<std::uint32_t>& target) {
  if (!options.IsAssigned(name)) return {};
  if (duration > std::chrono::hours(24)) return MakeError(EINVAL, "--{} exceeds 24 hours", name);
  target = static_cast<std::uint32_t>(duration / 1ms);
  return {};
}

class MetaCommand : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddString("listen", listen_address_, "Address to listen on")
        .SetValueName("HOST:PORT")
        .Require();
    options.AddStringList("etcd", etcd_addresses_, "Client addresses of the etcd members")
        .SetValueName("HOST:PORT,...")
        .Require();
    options.AddPath("tls-dir", certificate_directory_, "Directory with the certificates for etcd")
        .Require();
    options.AddPath("key-file", key_file_, "File with the cluster key").Require();
    monitoring_.Define(options);
    options.AddChoice("redundancy", parity_count_, {{"parity", 1}, {"parity2", 2}, {"none", 0}},
                      "Protection against the loss of one failure domain, two, or none");
    options.AddSize("chunk-size", settings_.chunk_size, "Largest fragment of a write");
    options.AddDuration("version-lifetime", version_lifetime_,
                        "Longest time that one slice of a write may take");
    options.AddDuration("lease-duration", lease_duration_,
                        "Time for which a silent server or lock holder keeps its lease");
    options.AddChoice("failover", has_failover_, {{"on", true}, {"off", false}},
                      "With parity: whether the others take over from a server that has no lease");
    options.AddDuration("rebuild-delay", rebuild_delay_,
                        "Time from a failover until the server's data is rebuilt on the others");
  }

  Status Run(const OptionSet& options) override {
    monitoring_.SetLogFormat();
    SF_ASSIGN_OR_RETURN(MetaServiceOptions service_options, MakeServiceOptions(options));
    service_options.authorize_creation =
        std::bind_front(ConsumeCreationPermit, certificate_directory_);
    SF_ASSIGN_OR_RETURN(const auto loop, EpollLoop::Create());
    SF_ASSIGN_OR_RETURN(const auto signals,
                        TerminationHandler::Create(*loop, [&] { loop->Stop(); }));
    const auto network = CreateTcpNetwork(*loop);
    SF_ASSIGN_OR_RETURN(const auto store,
                        CreateEtcdStore(*loop, etcd_addresses_, certificate_directory_));
    Result<std::unique_ptr<MetaService>> service = nullptr;
    const auto collect_metrics = [&] {
      return service.ok() && *service ? (*service)->CollectMetrics() : MetricList("starting");
    };
    SF_ASSIGN_OR_RETURN(const auto endpoint, monitoring_.StartEndpoint(*loop, collect_metrics));
    TaskScope startup;
    startup.Spawn(MetaService::Create(*loop, *network, *store, std::move(service_options)),
                  [&](Result<std::unique_ptr<MetaService>> result) {
                    service = std::move(result);
                    if (!service.ok()) return loop->Stop();
                    // A permit that cannot be removed cannot be consumed either.
                    std::ignore = RemoveCreationPermit(certificate_directory_);
                    spdlog::info("metadata service listening on {}", (*service)->GetAddress());
                  });
    loop->Run();
    return service.status();
  }

 protected:
  Result<MetaServiceOptions> MakeServiceOptions(const OptionSet& options) const {
    MetaServiceOptions result{.listen_address = listen_address_,
                              .has_failover = has_failover_,
                              .rebuild_delay = rebuild_delay_,
                              .expects_progress_keepers = true};
    SF_RETURN_IF_ERROR(ValidateAddress(listen_address_).WithContext("--listen"));
    SF_ASSIGN_OR_RETURN(result.cluster_key, ReadKeyFile(key_file_));
    if (options.IsAssigned("redundancy")) {
      result.redundancy = parity_count_ == 0 ? Redundancy::kNone : Redundancy::kParity;
      if (parity_count_ != 0) result.parity_count = parity_count_;
    }
    if (options.IsAssigned("chunk-size")) result.chunk_size = settings_.chunk_size;
    SF_RETURN_IF_ERROR(AssignMilliseconds(options, "version-lifetime", version_lifetime_,
                                          result.version_lifetime_ms));
    SF_RETURN_IF_ERROR(
        AssignMilliseconds(options, "lease-duration", lease_duration_, result.lease_duration_ms));
    return result;
  }

  std::vector<std::string> etcd_addresses_;
  std::string certificate_directory_;

 private:
  std::string listen_address_;
  std::string key_file_;
  MonitoringOptions monitoring_;
  ClusterSettings settings_;
  std::uint8_t parity_count_ = settings_.parity_count;
  Duration version_lifetime_ = settings_.GetVersionLifetime();
  Duration lease_duration_ = settings_.GetLeaseDuration();
  bool has_failover_ = true;
  Duration rebuild_delay_ = kDefaultRebuildDelay;
};

// It has the service's options, so that it reads the same file.
class CreateClusterCommand final : public MetaCommand {
 public:
  Status Run(const OptionSet& options) override {
    SF_ASSIGN_OR_RETURN(const MetaServiceOptions service_options, MakeServiceOptions(options));
    SF_ASSIGN_OR_RETURN(const auto loop, EpollLoop::Create());
    SF_ASSIGN_OR_RETURN(const auto store,
                        CreateEtcdStore(*loop, etcd_addresses_, certificate_directory_));
    meta::OperationRunner runner(*loop, *store);
    const auto load_settings = [&](bool may_create) {
      return loop->RunTask(runner.Run<ClusterSettings>([&](meta::Operation& operation) {
        return meta::LoadOrCreateSettings(operation, *loop, service_options, may_create);
      }));
    };
    Status status = load_settings(/*may_create=*/false).status();
    if (status.ok()) return {EEXIST, "etcd already holds a cluster"};
    if (status.code() != ENOMEDIUM) return status;
    return load_settings(/*may_create=*/true).status();
  }
};

const CommandRegistration<CreateClusterCommand> kCreateClusterRegistration(
    {.name = "meta create-cluster",
     .summary = "Create a new, empty cluster in an empty etcd",
     .details = "After \"cluster init\" or \"cluster up\", the first start does this by itself. "
                "Use it for a configuration that was written otherwise, or that the service cannot "
                "write. Servers with the data of an earlier cluster refuse to join.",
     .examples = {"stripeflow meta create-cluster --config /etc/stripeflow/meta-0.toml"},
     .has_config_file = true});

const CommandRegistration<MetaCommand> kRegistration(
    {.name = "meta",
     .summary = "Run a metadata service",
     .details = "The service keeps all state in etcd, so several can run at once. The first one "
                "stores --redundancy, --chunk-size, --version-lifetime and --lease-duration; a "
                "later one refuses to start if it is given other values.",
     .examples = {"stripeflow meta --config /etc/stripeflow/meta-0.toml",
                  "stripeflow meta --listen 10.0.0.1:7300 --etcd 10.0.0.1:7301,10.0.0.2:7301 "
                  "--tls-dir tls --key-file cluster.key"},
     .has_config_file = true});

}  // namespace
}  // namespace stripeflow
