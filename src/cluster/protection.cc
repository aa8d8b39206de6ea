#include "cluster/protection.h"

#include <set>

#include "net/socket_address.h"
#include "protocol/placement.h"

namespace stripeflow {
namespace {

std::string FindServerExposure(const ClusterView& view, const ServerSnapshot& server) {
  const ServerInfo& info = server.info;
  if (info.HasAbsentDisk()) return fmt::format("server {} is not rebuilt yet", info.id);
  if (!info.IsActing() && server.GetState() != "healthy") {
    return fmt::format("server {} is {}", info.id, server.GetState());
  }
  if (info.domain.name.empty() && !info.shard.is_retired)
    return fmt::format("server {} has not reported its failure domain", info.id);
  if (NeedsDomainChange(view, info.id)) {
    return fmt::format("server {} is moving to failure domain {}", info.id,
                       info.domain.configured_name);
  }
  if (view.CountDomains() > 1 && info.domain.regrouped_revision < view.domain_revision) {
    return fmt::format("server {} is regrouping its files by failure domain", info.id);
  }
  if (view.CountDomains() > 1 && info.has_single_domain_file) {
    return fmt::format(
        "server {} has a file within one failure domain; its log names the file that needs a new "
        "copy",
        info.id);
  }
  return "";
}

// With one name for all servers, each disk is a domain, which does not cover the loss of a host.
std::string FindSharedNameExposure(const ClusterView& view) {
  if (view.CountDomains() != 1) return "";
  std::set<std::string> hosts;
  std::size_t server_count = 0;
  std::string name;
  for (const ServerInfo& server : view.servers) {
    const Result<SocketAddress> address = ResolveAddress(server.address, /*allows_lookup=*/false);
    if (server.IsActing() || (address.ok() && address->IsLoopback())) continue;
    hosts.insert(server.address.substr(0, server.address.rfind(':')));
    ++server_count;
    name = server.domain.name;
  }
  if (hosts.size() <= 1 || hosts.size() == server_count) return "";
  return fmt::format(
      "servers at {} IP addresses all have the failure domain {}; set failure_domain for each host",
      hosts.size(), name);
}

std::string FindExposure(const ClusterSnapshot& snapshot) {
  if (!snapshot.metadata_status.ok()) return "the metadata service does not answer";
  if (snapshot.settings.redundancy != Redundancy::kParity) return "the cluster has no parity";
  if (snapshot.servers.empty()) return "etcd lists no storage server";
  for (const auto* servers : {&snapshot.servers, &snapshot.retired_servers}) {
    for (const ServerSnapshot& server : *servers) {
      std::string exposure = FindServerExposure(snapshot.view, server);
      if (!exposure.empty()) return exposure;
    }
  }
  return FindSharedNameExposure(snapshot.view);
}

}  // namespace

Protection AssessProtection(const ClusterSnapshot& snapshot) {
  const ClusterView& view = snapshot.view;
  std::vector<ServerId> servers;
  std::set<DomainId> domains;
  for (const ServerInfo& server : view.servers) {
    if (server.IsActing()) continue;
    servers.push_back(server.id);
    domains.insert(view.CountDomains() > 1 ? server.GetDomain() : server.id);
  }
  return {FindExposure(snapshot), domains.size(), GetParityFraction(view, servers)};
}

}  // namespace stripeflow
