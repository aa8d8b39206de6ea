#include <fmt/ranges.h>
#include <set>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/output.h"
#include "cluster/configuration.h"
#include "config/host_list.h"
#include "net/socket_address.h"
#include "tools/file_tree.h"

namespace stripeflow {
namespace {

// Two losses leave a write its three domains, and etcd a majority.
constexpr std::size_t kMinParity2HostCount = 5;
// From here on, the second parity adds at most 8% to a wide write.
constexpr std::size_t kMinRecommendedParity2HostCount = 16;
constexpr std::uint32_t kMaxPort = 65535;
// Offsets from the base port. The n-th server of a host uses its offsets plus n.
constexpr std::uint32_t kEtcdPortOffset = 1;
constexpr std::uint32_t kEtcdPeerPortOffset = 2;
constexpr std::uint32_t kMetaMetricsPortOffset = 3;
constexpr std::uint32_t kServerPortOffset = 100;
constexpr std::uint32_t kMetricsPortOffset = 200;
constexpr std::uint32_t kMaxServerCountPerHost = 100;

// The command line has split the list at every comma, also inside brackets.
Status ExpandHosts(std::vector<std::string>& hosts) {
  SF_ASSIGN_OR_RETURN(hosts, ParseHostList(fmt::format("{}", fmt::join(hosts, ","))));
  return {};
}

class InitCommand final : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddPath("dir", path_, "Directory for the generated files").Require();
    options.AddStringList("meta-hosts", meta_hosts_, "Hosts of etcd and the metadata service")
        .SetValueName("HOST,...")
        .Require();
    options
        .AddStringList("server-hosts", server_hosts_,
                       "The host of each storage server, in id order; repeat a host for each disk")
        .SetValueName("HOST,...")
        .Require();
    options.AddString("data-root", data_root_, "Parent of the data directories on each host")
        .SetValueName("PATH");
    options
        .AddString("bind", bind_host_,
                   "IP address on which all processes listen (default: 0.0.0.0, or :: if a host is "
                   "an IPv6 address)")
        .SetValueName("IP");
    options.AddInteger("base-port", base_port_,
                       "Port of the metadata service. etcd uses +1 and +2, the service's metrics "
                       "+3, and a host's servers "
                       "use +100 and up, with their metrics on +200 and up",
                       1, kMaxPort - kMetricsPortOffset - kMaxServerCountPerHost);
    settings_.DefineOptions(options);
    AddJsonOption(options, is_json_);
  }

  Status Run(const OptionSet& /*options*/) override {
    const ClusterDirectory directory(path_);
    SF_RETURN_IF_ERROR(ResolveHosts());
    SF_RETURN_IF_ERROR(CheckOptions(directory));
    SF_RETURN_IF_ERROR(settings_.Resolve(server_hosts_.size()));
    SF_RETURN_IF_ERROR(CheckRedundancy());
    SF_RETURN_IF_ERROR(MakeDirectories(*CreateLocalFileSystem(), directory.path()));

    MetadataAddresses addresses{.bind_host = bind_host_};
    for (std::uint32_t index = 0; index < meta_hosts_.size(); ++index) {
      addresses.meta.push_back(FormatAddress(meta_hosts_[index], 0));
      addresses.etcd.push_back(FormatAddress(meta_hosts_[index], kEtcdPortOffset));
      addresses.etcd_peers.push_back(FormatAddress(meta_hosts_[index], kEtcdPeerPortOffset));
      const ProcessName etcd{Role::kEtcd, index};
      SF_RETURN_IF_ERROR(UpdateConfig(directory, etcd, {{"data_directory", GetDataPath(etcd)}}));
      ConfigValues values = settings_.meta;
      values.emplace("metrics_listen", FormatAddress(bind_host_, kMetaMetricsPortOffset));
      SF_RETURN_IF_ERROR(UpdateConfig(directory, {Role::kMeta, index}, values));
    }
    SF_RETURN_IF_ERROR(WriteServerConfigs(directory));
    SF_RETURN_IF_ERROR(CreateSecrets(directory, addresses));
    SF_RETURN_IF_ERROR(PermitCreation(directory, server_hosts_.size()));
    SF_RETURN_IF_ERROR(WriteAddresses(directory, addresses));
    PrintProcesses(directory);
    return {};
  }

 private:
  Status ResolveHosts() {
    SF_RETURN_IF_ERROR(ExpandHosts(meta_hosts_).WithContext("--meta-hosts"));
    SF_RETURN_IF_ERROR(ExpandHosts(server_hosts_).WithContext("--server-hosts"));
    const auto is_ipv6 = [](const std::string& host) { return host.starts_with('['); };
    const bool has_ipv6 =
        std::ranges::any_of(meta_hosts_, is_ipv6) || std::ranges::any_of(server_hosts_, is_ipv6);
    if (bind_host_.empty()) bind_host_ = has_ipv6 ? "::" : "0.0.0.0";
    bind_host_ = AddBracketsIfIpv6(bind_host_);
    if (has_ipv6 && !is_ipv6(bind_host_))
      return MakeError(EINVAL, "--bind {} does not listen on the hosts' IPv6 addresses",
                       bind_host_);
    return {};
  }

  Status CheckOptions(const ClusterDirectory& directory) const {
    if (directory.HasCluster()) {
      return MakeError(EEXIST, "{} already exists", directory.GetClientConfigPath());
    }
    if (!settings_.server.contains("capacity")) return MakeError(EINVAL, "--capacity is required");
    for (const std::string& host : meta_hosts_) {
      if (std::ranges::count(meta_hosts_, host) > 1) {
        return MakeError(EINVAL, "--meta-hosts lists {} twice", host);
      }
    }
    std::map<std::string, std::uint32_t> server_count_by_host;
    for (const std::string& host : server_hosts_) {
      if (++server_count_by_host[host] > kMaxServerCountPerHost) {
        return MakeError(EINVAL, "--server-hosts lists {} more than {} times", host,
                         kMaxServerCountPerHost);
      }
    }
    return ResolveAddress(FormatAddress(bind_host_, 0), /*allows_lookup=*/false)
        .status()
        .WithContext("--bind");
  }

  // Prints advice if the hosts do not suit the redundancy.
  Status CheckRedundancy() const {
    const std::size_t host_count = std::set(server_hosts_.begin(), server_hosts_.end()).size();
    const std::string& redundancy = settings_.meta.at("redundancy");
    if (redundancy == "parity" && host_count >= kMinRecommendedParity2HostCount) {
      fmt::print(stderr,
                 "With {} hosts, consider --redundancy parity2, which cannot be set later: it "
                 "survives the loss of any two at once, or a bad sector during a rebuild.\n",
                 host_count);
    }
    if (redundancy != "parity2") return {};
    if (host_count == 2)
      return MakeError(EINVAL, "--redundancy parity2 needs 3 server hosts, not 2");
    if (host_count > 1 && std::min(host_count, meta_hosts_.size()) < kMinParity2HostCount) {
      fmt::print(stderr,
                 "All calls continue after the loss of any two hosts only with {} --server-hosts "
                 "and as many --meta-hosts.\n",
                 kMinParity2HostCount);
    }
    return {};
  }

  Status WriteServerConfigs(const ClusterDirectory& directory) const {
    std::map<std::string, std::uint32_t> server_count_by_host;
    for (std::uint32_t id = 0; id < server_hosts_.size(); ++id) {
      const ProcessName name{Role::kServer, id};
      const std::uint32_t index = server_count_by_host[server_hosts_[id]]++;
      ConfigValues values = settings_.server;
      values.insert({{"id", std::to_string(id)},
                     {"data_directory", GetDataPath(name)},
                     {"listen", FormatAddress(bind_host_, kServerPortOffset + index)},
                     {"advertise", FormatAddress(server_hosts_[id], kServerPortOffset + index)},
                     {"metrics_listen", FormatAddress(bind_host_, kMetricsPortOffset + index)}});
      // On a metadata host, that disk may be rolled back together with etcd's.
      if (std::ranges::count(meta_hosts_, server_hosts_[id]) == 0)
        values.emplace("witness_directory", data_root_);
      SF_RETURN_IF_ERROR(UpdateConfig(directory, name, values));
    }
    return {};
  }

  void PrintProcesses(const ClusterDirectory& directory) const {
    Json processes = Json::array();
    std::vector<std::vector<std::string>> rows = {{"HOST", "COMMAND"}};
    for (const Role role : {Role::kEtcd, Role::kMeta, Role::kServer}) {
      const std::vector<std::string>& hosts = role == Role::kServer ? server_hosts_ : meta_hosts_;
      for (std::uint32_t index = 0; index < hosts.size(); ++index) {
        const std::string file_name = ProcessName{role, index}.ToString() + ".toml";
        processes.push_back(
            {{"host", hosts[index]}, {"role", GetRoleName(role)}, {"config", file_name}});
        rows.push_back(
            {hosts[index], fmt::format("stripeflow {} --config {}", GetRoleName(role), file_name)});
      }
    }
    if (is_json_) return PrintJson({{"directory", directory.path()}, {"processes", processes}});
    fmt::print(
        "Wrote {}. Copy cluster.key and its own .toml files to each host, and tls/ to\nthe "
        "metadata hosts. Clients need client.toml and cluster.key. Then start:\n\n{}",
        EscapeControlCharacters(directory.path()), FormatTable("ll", rows));
  }

  std::string FormatAddress(const std::string& host, std::uint32_t port_offset) const {
    return fmt::format("{}:{}", host, base_port_ + port_offset);
  }
  std::string GetDataPath(ProcessName name) const {
    return std::filesystem::path(data_root_) / name.ToString();
  }

  std::string path_;
  std::vector<std::string> meta_hosts_;
  std::vector<std::string> server_hosts_;
  std::string data_root_ = "/var/lib/stripeflow";
  std::string bind_host_;
  std::uint32_t base_port_ = 7300;
  ProcessSettings settings_;
  bool is_json_ = false;
};

const CommandRegistration<InitCommand> kRegistration({
    .name = "cluster init",
    .summary = "Generate the key, certificates and configuration of a multi-host cluster",
    .details = "Starts nothing. The files refer to each other by relative paths, so the directory "
               "can be copied anywhere. --capacity is required. A list of hosts may have ranges, "
               "as in s[00-63].",
    .examples = {"stripeflow cluster init --dir site --meta-hosts m0,m1,m2 "
                 "--server-hosts s0,s1,s2,s3 --capacity 8TB"},
});

}  // namespace
}  // namespace stripeflow
