#pragma once

#include <span>
#include <vector>

#include "protocol/layout.h"
#include "protocol/meta_membership_messages.h"

// How many failure domains a set of lost or absent disks amounts to, and whether parity covers that
// (I13). Lists of servers may be unordered and have duplicates.
namespace stripeflow {

// The number of domains whose disks may be lost at once. It is 1 without parity, where it bounds
// the servers that a survey may leave out.
std::size_t GetLossBudget(const ClusterView& view);

// The domains of `servers` in the files that span several domains.
std::size_t CountLostDomains(const ClusterView& view, std::span<const ServerId> servers);
// The same in a file with `layout`, whether or not its server set has `servers`.
std::size_t CountLostDomains(const ClusterView& view, const Layout& layout,
                             std::span<const ServerId> servers);
// An upper bound of the latter for all files.
std::size_t CountLostDomainsInAnyFile(const ClusterView& view, std::span<const ServerId> servers);

// Whether the parity of a file with `layout` covers the loss of the disks of all `servers` at once.
bool IsLossCovered(const ClusterView& view, const Layout& layout,
                   std::span<const ServerId> servers);
bool IsLossCoveredInAllFiles(const ClusterView& view, std::span<const ServerId> servers);

// Whether a file with `layout` treats both disks as one domain.
bool ShareFailureDomain(const ClusterView& view, const Layout& layout, ServerId first,
                        ServerId second);

// An acting owner serves once this many of `other_domain_count` domains have saved its
// registration. The others may be absent too.
std::size_t GetFailoverWitnessCount(const ClusterView& view, std::size_t other_domain_count);

// Returns `server`, and those that may share a file with it and for which `is_lost` holds.
template <typename Predicate>
std::vector<ServerId> ListLostServers(const ClusterView& view, ServerId server, Predicate is_lost) {
  std::vector<ServerId> servers = {server};
  for (const ServerInfo& other : view.servers) {
    if (other.id != server && is_lost(other) && view.MayShareFile(server, other.id))
      servers.push_back(other.id);
  }
  return servers;
}

}  // namespace stripeflow
