#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "client/engine.h"
#include "meta/placement/pool_limits.h"
#include "server/server_options.h"
#include "simulation/cluster/coverage.h"
#include "simulation/cluster/virtual_time_log.h"
#include "simulation/oracle/history.h"
#include "simulator/drive.h"
#include "simulator/simulator.h"

namespace stripeflow::simulation {

// The defaults are small, so that little data reaches every limit.
struct ClusterConfig {
  // Empty without domains.
  std::string GetDomainName(ServerId id) const {
    return domain_count == 0 ? "" : fmt::format("domain-{}", id % domain_count);
  }

  std::uint32_t server_count = 4;
  std::uint32_t domain_count = 0;
  bool starts_without_domains = false;  // Like a release that had none.
  std::uint32_t meta_count = 2;
  std::uint32_t client_count = 2;
  Redundancy redundancy = Redundancy::kParity;
  std::uint8_t parity_count = 1;  // 2 only with Redundancy::kParity.
  std::uint32_t chunk_size = 4 * kKiB;
  Duration lease_duration = 4s;
  Duration failover_timeout = 60min;  // A failover waits for the lease.
  Duration version_lifetime = 30s;
  bool has_failover = true;
  Duration rebuild_delay = 10min;
  std::uint32_t rebuild_percent = ServerOptions().rebuild_percent;
  PoolLimits pool_limits;
  ReservePolicy reserve_policy = ReservePolicy::kOff;  // As in a small cluster on one host.
  Duration stall_timeout = 5s;
  std::size_t scan_page_size = 16;
  simulator::FabricOptions fabric;
  simulator::DriveOptions drive;
  StoreOptions store = {.capacity = 16 * kMiB,
                        .segment_size = 128 * kKiB,
                        .read_cache_size = 256 * kKiB,
                        .index_cache_size = 64 * kKiB,
                        .checkpoint_size = 256 * kKiB,
                        .checkpoint_interval = 1s,
                        .disk_limits = {.operation_rate = 1'000'000}};
  FlowOptions flows = {.write_pool_size = 128 * kKiB, .read_pool_size = 128 * kKiB};
  EngineOptions engine;
  // Clients gather their socket calls as they do for helper threads.
  bool batches_transfers = false;
};

// What all nodes of a cluster share.
struct Environment {
  Environment(std::uint64_t seed, const ClusterConfig& cluster_config)
      : simulator(seed), config(cluster_config) {}

  simulator::Simulator simulator;
  const VirtualTimeLog log{simulator};
  const ClusterConfig config;
  SecretKey cluster_key{};
  std::vector<std::string> meta_addresses;
  History history;
  Coverage coverage;
};

}  // namespace stripeflow::simulation
