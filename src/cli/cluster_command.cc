#include <filesystem>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/output.h"
#include "cluster/local_cluster.h"
#include "config/client_config.h"

namespace stripeflow {
namespace {

constexpr std::uint32_t kMaxLocalServerCount = 4096;
constexpr std::uint32_t kMaxMetadataProcessCount = 9;

class UpCommand final : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddPath("dir", path_, "Directory for configuration, logs and data").Require();
    options.AddInteger("servers", layout_.server_count,
                       fmt::format("Number of storage servers (default: {})", kDefaultServerCount),
                       1, kMaxLocalServerCount);
    options.AddPathList("disks", layout_.disks, "One directory for each storage server's data");
    options.AddInteger("failure-domains", layout_.domain_count,
                       "Put server i in domain i mod N, as if on N hosts", 1, kMaxLocalServerCount);
    options.AddInteger("metas", layout_.meta_count, "Number of metadata services (default: 1)", 1,
                       kMaxMetadataProcessCount);
    options.AddInteger("etcd-members", layout_.etcd_count, "Number of etcd members (default: 1)", 1,
                       kMaxMetadataProcessCount);
    layout_.settings.DefineOptions(options);
    options.AddFlag("accept-data-loss", launch_.accepts_data_loss,
                    "Start servers on empty or stale disks although no parity covers their loss");
    options.AddDuration("timeout", launch_.timeout, "Longest wait until the cluster serves");
    AddJsonOption(options, is_json_);
  }

  Status Run(const OptionSet& /*options*/) override {
    const ClusterDirectory directory(path_);
    launch_.executable = std::filesystem::read_symlink("/proc/self/exe");
    launch_.on_wait = [](const std::string& reason) { PrintMessage("waiting: " + reason); };
    SF_RETURN_IF_ERROR(StartLocalCluster(directory, layout_, launch_));
    const std::size_t server_count = directory.ListProcesses(Role::kServer).size();
    if (is_json_) {
      PrintJson({{"config", directory.GetClientConfigPath()}, {"server_count", server_count}});
    } else {
      fmt::print("The cluster is serving with {} storage server{}. To use it:\n  export {}={}\n",
                 server_count, server_count == 1 ? "" : "s", kConfigVariable,
                 QuoteForShell(directory.GetClientConfigPath()));
    }
    return {};
  }

 private:
  std::string path_;
  LocalLayout layout_;
  LaunchOptions launch_;
  bool is_json_ = false;
};

class DownCommand final : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddPath("dir", path_, "Directory of the cluster").Require();
    AddJsonOption(options, is_json_);
  }

  Status Run(const OptionSet& /*options*/) override {
    const ClusterDirectory directory(path_);
    SF_RETURN_IF_ERROR(StopLocalCluster(directory));
    if (is_json_) {
      PrintJson({{"directory", directory.path()}, {"state", "stopped"}});
    } else {
      fmt::print("The cluster has stopped. Its data is kept.\n");
    }
    return {};
  }

 private:
  std::string path_;
  bool is_json_ = false;
};

const CommandRegistration<UpCommand> kUpRegistration({
    .name = "cluster up",
    .summary = "Start a cluster on this host",
    .details = "Starts etcd, the metadata service and the storage servers on free loopback ports, "
               "and returns once they serve. On an existing directory it starts the processes that "
               "are not running, adds servers if more are requested, and stores server settings "
               "for each server's next start. The capacity defaults to each server's share of its "
               "disk's free space, less a reserve.",
    .examples = {"stripeflow cluster up --dir ./cluster --servers 8",
                 "stripeflow cluster up --dir ./cluster --disks /mnt/a,/mnt/b --redundancy none",
                 "stripeflow cluster up --dir ./cluster --metas 2 --etcd-members 3"},
});

const CommandRegistration<DownCommand> kDownRegistration({
    .name = "cluster down",
    .summary = "Stop a cluster on this host and keep its data",
    .examples = {"stripeflow cluster down --dir ./cluster"},
});

}  // namespace
}  // namespace stripeflow
