#include "cluster/protection.h"

#include <set>

#include "net/socket_address.h"
#include "protocol/domain_exposure.h"
#include "protocol/lost_domains.h"
#include "protocol/placement.h"

namespace stripeflow {
namespace {

// Why the server's disk counts as lost. Empty if it does not.
std::string DescribeLoss(const ServerSnapshot& server) {
  const ServerInfo& info = server.info;
  if (info.HasAbsentDisk()) return fmt::format("server {} is not rebuilt yet", info.id);
  if (!info.IsActing() && server.GetState() != "healthy") {
    return fmt::format("server {} is {}", info.id, server.GetState());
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

// Fills in `exposure` and `tolerated_loss_count`.
Protection AssessLosses(const ClusterSnapshot& snapshot) {
  if (!snapshot.metadata_status.ok()) return {"the metadata service does not answer"};
  if (snapshot.settings.redundancy != Redundancy::kParity) return {"the cluster has no parity"};
  if (snapshot.servers.empty()) return {"etcd lists no storage server"};
  const ClusterView& view = snapshot.view;
  std::vector<ServerId> lost_servers;
  std::size_t remaining_count = GetLossBudget(view);
  for (const auto* servers : {&snapshot.servers, &snapshot.retired_servers}) {
    for (const ServerSnapshot& server : *servers) {
      if (const std::string loss = DescribeLoss(server); !loss.empty()) {
        lost_servers.push_back(server.info.id);
        const std::size_t lost_count = CountLostDomainsInAnyFile(view, lost_servers);
        if (lost_count >= GetLossBudget(view)) return {loss};
        remaining_count = GetLossBudget(view) - lost_count;
      }
      const std::string exposure = FindDomainExposure(view, server.info);
      if (!exposure.empty()) return {exposure};
    }
  }
  const std::string exposure = FindSharedNameExposure(view);
  return {exposure, exposure.empty() ? remaining_count : 0};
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
  Protection protection = AssessLosses(snapshot);
  protection.domain_count = domains.size();
  protection.parity_fraction = GetParityFraction(view, servers);
  return protection;
}

}  // namespace stripeflow
