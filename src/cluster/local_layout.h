#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/configuration.h"
#include "cluster/port_reservation.h"

// Creates and updates the configuration of a cluster on this host.
namespace stripeflow {

inline constexpr std::uint32_t kDefaultServerCount = 4;

// What is not set keeps its current value in an existing cluster.
struct LocalLayout {
  std::optional<std::uint32_t> server_count;
  // One directory for each server. Without it, the data is in the cluster's directory.
  std::vector<std::string> disks;
  std::optional<std::uint32_t> meta_count;
  std::optional<std::uint32_t> etcd_count;
  // Server i is in domain i mod this, as if on that many hosts.
  std::optional<std::uint32_t> domain_count;
  ProcessSettings settings;
};

// Writes the files of a new cluster, with addresses from `ports`.
Status CreateLocalLayout(const ClusterDirectory& directory, LocalLayout layout,
                         PortReservation& ports);

// Adds servers and applies server settings. Fails if `layout` contradicts what cannot change. If
// `is_stopped`, ports that another program has taken are replaced.
Status UpdateLocalLayout(const ClusterDirectory& directory, const LocalLayout& layout,
                         bool is_stopped);

}  // namespace stripeflow
