#pragma once

#include <cstdint>
#include <string>

#include "simulation/cluster/cluster_config.h"

namespace stripeflow::simulation {

// What may happen to the contents of disks, besides the loss of unflushed writes.
enum class Damage : std::uint8_t {
  kNone,
  kDiskLoss,  // As many domains at a time as parity covers are wiped, rolled back or replaced.
              // Needs parity.
  kBitFlips,  // On one server.
  kBeyondRedundancy,  // Any disks are lost at any time, and one has flipped bits.
};

// Selects the distribution of plans.
enum class Focus : std::uint8_t {
  kAny,       // The seed selects one of the others.
  kGeneral,   // All faults are about equally likely.
  kPools,     // One of the others, with enough servers for several placement pools.
  kDomains,   // One of the others, with parity and several servers in each failure domain.
  kRepair,    // Parity, and one lost disk after another, with few other faults at a high rate.
  kFailover,  // Parity, and outages that outlast the lease, hung disks and drains.
  kParity2,   // One of the others, with two parities and faults in two domains at once.
  kRestore,   // One of the others, with a backup of etcd and its restore.
};

// The parameters of one random run. Each run gets its own, since runs with few kinds of calls and
// faults reach states that a uniform mix does not.
struct RunPlan {
  ClusterConfig cluster;
  Duration duration{};  // Of the workload and the faults.

  std::uint32_t name_count = 0;
  std::uint64_t max_file_size = 0;
  std::uint64_t max_call_size = 0;
  std::uint32_t actor_count_per_client = 0;
  std::uint32_t call_count = 0;  // An estimate for all actors together.
  double truncate_probability = 0;
  double short_timeout_probability = 0;
  double namespace_probability = 0.08;
  bool moves_files = false;
  double read_across_deletion_probability = 0;
  bool has_small_disks = false;
  bool may_fill_disks_during_faults = false;

  bool has_straggler = false;         // Some disk is slow most of the time.
  bool stalls_clients = false;        // Many clients are often paused while they hold credits.
  double fault_kind_probability = 0;  // That a kind of fault occurs in this run.
  Duration mean_fault_gap{};
  Duration max_fault_duration{};  // A few faults last far longer.
  Damage damage = Damage::kNone;
  // With kDiskLoss and two parities: one server has flipped bits, so only one domain is lost at a
  // time.
  bool flips_bits_beside_losses = false;
  // A disk is lost soon after each repair, and crashes interrupt the repairs.
  bool loses_disks_in_turn = false;
  bool moves_shards = false;  // Most faults make a shard fail over.
  bool restores_etcd = false;
};

RunPlan GenerateRunPlan(std::uint64_t seed, Focus focus);
std::string DescribeRunPlan(const RunPlan& plan);

}  // namespace stripeflow::simulation
