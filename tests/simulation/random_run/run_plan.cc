#include "simulation/random_run/run_plan.h"

namespace stripeflow::simulation {
namespace {

using simulator::Random;

void GenerateHardware(Random& random, ClusterConfig& config) {
  config.fabric.max_delay = random.Choose<Duration>({200us, 2ms, 20ms});
  config.fabric.socket_buffer_size = random.Choose({4 * kKiB, 32 * kKiB, 256 * kKiB});
  config.fabric.short_transfer_probability = random.Choose({0.0, 0.02, 0.2});
  config.drive.max_latency = random.Choose<Duration>({500us, 5ms, 30ms});
  config.drive.bytes_per_second = random.Choose<std::uint64_t>({0, 2 * kMiB, 16 * kMiB});
}

void GenerateLimits(Random& random, ClusterConfig& config) {
  config.chunk_size = random.Choose({4 * kKiB, 4 * kKiB, 8 * kKiB});
  config.flows.write_pool_size = random.Choose({8, 16, 64}) * config.chunk_size;
  config.flows.read_pool_size = random.Choose({8, 16}) * config.chunk_size;
  config.flows.ring_depth = random.Choose({1, 2, 8});
  config.flows.max_flow_count = random.Choose({2, 6, 1000});
  config.flows.max_flow_count_per_session = random.Choose({2, 100});
  config.flows.credit_timeout = random.Choose<Duration>({50ms, 500ms});
  config.scan_page_size = random.Choose({1, 3, 16, 512});
  config.lease_duration = random.Choose<Duration>({2s, 4s});
  config.version_lifetime = random.Choose<Duration>({10s, 30s});
  if (config.version_lifetime == 30s) config.failover_timeout = 2s;  // Only for the longer lease.
  config.store.checkpoint_size = random.Choose({32 * kKiB, 256 * kKiB, 4 * kMiB});
  // Measured limits, or those of an array, on which reads prefetch and an idle log is rewritten.
  config.store.disk_limits = random.Choose<DiskLimits>(
      {config.store.disk_limits, {}, {.byte_rate = 4 * kGiB, .operation_rate = 4000}});
  config.store.rewrite_idle_time = random.Choose<Duration>({1ms, 2s});
  config.engine.avoids_stragglers = random.Draw(0.85);
  config.engine.slice_size_per_server = random.Choose({1, 4, 32}) * config.chunk_size;
  config.engine.max_slice_count = random.Choose({1, 4});
  config.batches_transfers = random.Draw(0.3);
  config.engine.probe_interval = random.Choose<Duration>({1s, 5s});
}

void GenerateWorkload(Random& random, RunPlan& plan) {
  plan.duration = random.Choose<Duration>({5s, 15s, 30s});
  plan.name_count = random.Choose({1, 2, 5});
  plan.max_file_size = random.Choose({16 * kKiB, 64 * kKiB, 256 * kKiB});
  plan.max_call_size = std::min(plan.max_file_size, random.Choose({16 * kKiB, 128 * kKiB}));
  plan.actor_count_per_client = random.Choose({1, 2, 4});
  plan.call_count = random.Choose({60, 150, 400});
  plan.truncate_probability = random.Choose({0.0, 0.03, 0.2});
  plan.short_timeout_probability = random.Choose({0.0, 0.05, 0.3});
  plan.moves_files = random.Draw(0.4);
  plan.has_small_disks = random.Draw(0.3);
  if (plan.has_small_disks) {
    // The limit is either the store's own, or that of the file system below it.
    (random.Draw(0.7) ? plan.cluster.store.capacity : plan.cluster.drive.capacity) =
        16 * plan.cluster.store.segment_size;
    plan.max_file_size *= random.Choose({1, 8});
  }
}

Damage GenerateDamage(Random& random, Redundancy redundancy) {
  if (random.Draw(0.1)) return Damage::kBitFlips;
  if (random.Draw(0.15)) return Damage::kBeyondRedundancy;
  return redundancy == Redundancy::kParity && random.Draw(0.55) ? Damage::kDiskLoss : Damage::kNone;
}

RunPlan GenerateGeneralPlan(Random& random) {
  RunPlan plan;
  ClusterConfig& config = plan.cluster;
  config.redundancy = random.Draw(0.7) ? Redundancy::kParity : Redundancy::kNone;
  config.server_count = random.GenerateBetween(config.redundancy == Redundancy::kParity ? 2 : 1, 6);
  if (random.Draw(0.03)) config.server_count = 12;
  config.meta_count = random.GenerateBetween(1, 3);
  config.client_count = random.Choose({1, 2, 2, 3, 4, 8});
  GenerateHardware(random, config);
  GenerateLimits(random, config);
  GenerateWorkload(random, plan);
  plan.has_straggler = random.Draw(0.3);
  if (plan.has_straggler) {
    // A server is recognized as slow only when it has a backlog.
    plan.max_file_size = std::max(plan.max_file_size, 256 * kKiB);
    plan.max_call_size = 256 * kKiB;
  }
  plan.fault_kind_probability = random.Choose({0.15, 0.4, 0.8});
  plan.mean_fault_gap = random.Choose<Duration>({300ms, 1s, 3s});
  plan.max_fault_duration = 2 * config.lease_duration;
  // Many short faults, under calls that never pause, interleave with each other's recovery.
  if (random.Draw(0.3)) {
    plan.duration = 4s;
    plan.call_count = 400;
    plan.mean_fault_gap = random.Choose<Duration>({30ms, 100ms});
    plan.max_fault_duration = random.Choose<Duration>({100ms, 500ms});
  }
  plan.damage = GenerateDamage(random, config.redundancy);
  plan.stalls_clients = config.client_count == 8 && random.Draw(0.3);
  if (plan.stalls_clients) {
    // Credits are revoked only when paused clients hold a whole pool that another one waits for.
    config.flows = {.write_pool_size = 8 * config.chunk_size,
                    .read_pool_size = 8 * config.chunk_size,
                    .credit_timeout = 20ms};
    plan.max_file_size = plan.max_call_size = 256 * kKiB;
  }
  return plan;
}

// Short leases and faults fit many repairs into a run, and calls overlap each of them.
void FocusOnRepair(Random& random, RunPlan& plan) {
  ClusterConfig& config = plan.cluster;
  config.redundancy = Redundancy::kParity;
  config.server_count = random.Choose({2, 3, 3, 4, 4, 5, 6});
  config.lease_duration = 2s;
  config.version_lifetime = 10s;
  config.drive.max_latency = std::min<Duration>(config.drive.max_latency, 5ms);
  config.fabric.max_delay = std::min<Duration>(config.fabric.max_delay, 2ms);
  plan.damage = random.Draw(0.9) ? Damage::kDiskLoss : Damage::kBeyondRedundancy;
  plan.loses_disks_in_turn = true;
  plan.duration = random.Choose<Duration>({10s, 20s, 40s});
  plan.call_count = random.Choose({200, 600});
  plan.truncate_probability = random.Choose({0.0, 0.05, 0.2});
  plan.short_timeout_probability = random.Choose({0.05, 0.3});
  plan.namespace_probability = random.Choose({0.01, 0.05});
  plan.moves_files = random.Draw(0.6);
  plan.read_across_deletion_probability = 0.7;
  plan.fault_kind_probability = random.Choose({0.05, 0.2});
  plan.mean_fault_gap = random.Choose<Duration>({500ms, 2s, 5s});
  plan.max_fault_duration = random.Choose<Duration>({20ms, 200ms, 1s});
  // Overwritten data stays while any server is down, which here is much of the time.
  plan.may_fill_disks_during_faults = plan.has_small_disks || random.Draw(0.5);
  if (!plan.may_fill_disks_during_faults) config.store.capacity = 128 * kMiB;
}

void FocusOnFailover(Random& random, RunPlan& plan) {
  ClusterConfig& config = plan.cluster;
  config.redundancy = Redundancy::kParity;
  config.has_failover = true;
  config.server_count = random.Choose({3, 4, 4, 5, 6, 8});
  config.lease_duration = 2s;
  plan.moves_shards = true;
  plan.duration = random.Choose<Duration>({15s, 30s, 60s});
  plan.call_count = random.Choose({200, 600});
  plan.fault_kind_probability = random.Choose({0.0, 0.1, 0.3});
  plan.mean_fault_gap = random.Choose<Duration>({2s, 5s, 10s});
  plan.damage = GenerateDamage(random, config.redundancy);
  // Overwritten data stays while two servers are away.
  plan.may_fill_disks_during_faults = plan.has_small_disks || random.Draw(0.5);
  if (!plan.may_fill_disks_during_faults) config.store.capacity = 128 * kMiB;
}

void AddFailureDomains(Random& random, ClusterConfig& config) {
  config.server_count = random.Choose({4, 5, 6, 6, 8});
  config.domain_count =
      random.GenerateBetween(2, std::min<std::uint32_t>(config.server_count - 1, 4));
  config.starts_without_domains = random.Draw(0.25);
}

// Writes outlast two losses from five domains on.
void AddSecondParity(Random& random, RunPlan& plan) {
  ClusterConfig& config = plan.cluster;
  config.parity_count = 2;
  config.server_count = random.Choose({3, 4, 5, 5, 5, 6, 6, 7, 8});
  if (config.domain_count != 0) {
    config.domain_count = random.Choose({3, 4, 5, 5, 6});
    config.server_count = config.domain_count + random.GenerateBetween(1, 4);
  }
  plan.flips_bits_beside_losses = plan.damage == Damage::kDiskLoss && random.Draw(0.2);
}

// A pool then has at least as many servers as the narrowest server set.
void AddPools(Random& random, ClusterConfig& config) {
  const std::uint32_t pool_size = config.parity_count + 3;
  config.pool_limits = {.min_domain_count = pool_size, .min_server_count = pool_size};
  config.server_count = random.Choose({2 * pool_size, 2 * pool_size + 1, 3 * pool_size});
  config.domain_count = 0;
  config.starts_without_domains = false;
}

}  // namespace

RunPlan GenerateRunPlan(std::uint64_t seed, Focus focus) {
  Random random(~seed);  // The run itself uses `seed`.
  const bool requires_restore = focus == Focus::kRestore;
  const bool requires_parity2 = focus == Focus::kParity2;
  const bool requires_pools = focus == Focus::kPools;
  if (requires_restore || requires_parity2 || requires_pools) focus = Focus::kAny;
  RunPlan plan = GenerateGeneralPlan(random);
  const bool draws_repair = random.Draw(0.25);
  const bool draws_focus = focus == Focus::kAny || focus == Focus::kDomains;
  if (focus == Focus::kDomains || requires_parity2) plan.cluster.redundancy = Redundancy::kParity;
  if (focus == Focus::kRepair || (draws_focus && draws_repair)) FocusOnRepair(random, plan);
  plan.cluster.has_failover = plan.cluster.redundancy == Redundancy::kParity && random.Draw(0.5);
  plan.cluster.rebuild_delay = random.Choose<Duration>({0s, 0s, 3s, 20s});
  const bool draws_failover = !draws_repair && random.Draw(requires_parity2 ? 0.6 : 0.25);
  if (focus == Focus::kFailover || (draws_focus && draws_failover)) FocusOnFailover(random, plan);
  const bool draws_domains = plan.cluster.redundancy == Redundancy::kParity && random.Draw(0.25);
  if (focus == Focus::kDomains || (focus == Focus::kAny && draws_domains)) {
    AddFailureDomains(random, plan.cluster);
  }
  // The reserve takes up to half of a disk, so it needs one that is large or may fill up anyway.
  if ((plan.has_small_disks || plan.cluster.store.capacity == 128 * kMiB) && random.Draw(0.5))
    plan.cluster.reserve_policy = ReservePolicy::kOn;
  // Beyond the redundancy, only the latest contents of etcd reveal a rolled-back disk.
  plan.restores_etcd =
      (random.Draw(0.1) || requires_restore) && plan.damage != Damage::kBeyondRedundancy;
  const bool draws_parity2 = plan.cluster.redundancy == Redundancy::kParity && random.Draw(0.2);
  if (requires_parity2 || draws_parity2) AddSecondParity(random, plan);
  if (requires_pools) AddPools(random, plan.cluster);
  return plan;
}

std::string DescribeRunPlan(const RunPlan& plan) {
  constexpr std::array kDamageNames = {"none", "disk-loss", "bit-flips", "beyond-redundancy"};
  return fmt::format(
      "servers={} domains={} regroups={} parity={} failover={} damage={} in_turn={} small_disks={} "
      "chunk_size={} "
      "call_count={}",
      plan.cluster.server_count, plan.cluster.domain_count, plan.cluster.starts_without_domains,
      plan.cluster.redundancy == Redundancy::kParity ? plan.cluster.parity_count : 0,
      plan.cluster.has_failover, kDamageNames[static_cast<std::size_t>(plan.damage)],
      plan.loses_disks_in_turn, plan.has_small_disks, plan.cluster.chunk_size, plan.call_count);
}

}  // namespace stripeflow::simulation
