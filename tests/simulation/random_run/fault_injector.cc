#include "simulation/random_run/fault_injector.h"

#include <algorithm>

namespace stripeflow::simulation {

FaultInjector::FaultInjector(Cluster& cluster, const RunPlan& plan, Workload& workload)
    : cluster_(cluster),
      plan_(plan),
      workload_(workload),
      random_(cluster.simulator.random()),
      fabric_(cluster.simulator.fabric()),
      loop_(cluster.control_loop()),
      flipping_server_(ChooseServer().id()) {
  ChooseFaultKinds();
  scope_.Spawn(InjectFaults());
  if (plan.cluster.starts_without_domains) faults_.Spawn(AssignDomains());
  if (plan.restores_etcd) faults_.Spawn(RestoreEtcd());
  if (plan.has_straggler) faults_.Spawn(KeepOneDiskSlow());
  if (plan.moves_shards && random_.Draw(0.3)) faults_.Spawn(DrainUntil(WaitUntilStopped()));
  for (int index = 0; plan.loses_disks_in_turn && index < plan.cluster.parity_count; ++index)
    faults_.Spawn(LoseDisksInTurn());
  if (plan.damage == Damage::kDiskLoss) scope_.Spawn(WatchRepairs());
  if (random_.Draw(0.5)) scope_.Spawn(StepClocks());
  scope_.Spawn(SuperviseServers());
}

void FaultInjector::ChooseFaultKinds() {
  const FaultKind transient_kinds[] = {{"crash_server", &FaultInjector::CrashServer},
                                       {"stop_server", &FaultInjector::StopServer},
                                       {"cut_all_power", &FaultInjector::CutAllPower},
                                       {"crash_meta", &FaultInjector::CrashMeta},
                                       {"pause_all_metas", &FaultInjector::PauseAllMetas},
                                       {"crash_client", &FaultInjector::CrashClient},
                                       {"pause_node", &FaultInjector::PauseNode},
                                       {"pause_all_clients", &FaultInjector::PauseAllClients},
                                       {"starve_cpu", &FaultInjector::StarveCpu},
                                       {"partition_link", &FaultInjector::PartitionLink},
                                       {"isolate_node", &FaultInjector::IsolateNode},
                                       {"hold_bytes", &FaultInjector::HoldBytes},
                                       {"drop_connections", &FaultInjector::DropConnections},
                                       {"slow_link", &FaultInjector::SlowLink},
                                       {"fail_etcd", &FaultInjector::FailEtcd},
                                       {"slow_disk", &FaultInjector::SlowDisk},
                                       {"fail_disk", &FaultInjector::FailDisk},
                                       {"scrub", &FaultInjector::StartScrub}};
  for (const FaultKind& kind : transient_kinds) {
    if (random_.Draw(plan_.fault_kind_probability)) kinds_.push_back(kind);
  }
  if (plan_.moves_shards) {
    kinds_.insert(kinds_.end(), 5, {"flap_server", &FaultInjector::FlapServer});
    if (random_.Draw(0.5)) kinds_.push_back({"hang_disk", &FaultInjector::HangDisk});
    if (random_.Draw(0.5)) kinds_.push_back({"drain_server", &FaultInjector::DrainServer});
    if (plan_.damage == Damage::kBeyondRedundancy) {
      kinds_.insert(kinds_.end(), 2, {"wipe_two_disks", &FaultInjector::WipeTwoDisks});
    }
  }
  if (plan_.cluster.domain_count != 0 && plan_.moves_shards) {
    kinds_.insert(kinds_.end(), 4, {"take_domain_away", &FaultInjector::TakeDomainAway});
  }
  if (plan_.cluster.domain_count != 0 && plan_.damage == Damage::kDiskLoss) {
    kinds_.insert(kinds_.end(), 3, {"wipe_domain", &FaultInjector::WipeDomain});
  }
  if (plan_.cluster.parity_count == 2 &&
      (plan_.moves_shards || plan_.damage == Damage::kDiskLoss)) {
    kinds_.insert(kinds_.end(), 6, {"lose_two_domains", &FaultInjector::LoseTwoDomains});
  }
  if (plan_.flips_bits_beside_losses)
    kinds_.insert(kinds_.end(), 3, {"flip_bits", &FaultInjector::FlipBits});
  if (plan_.stalls_clients) {
    kinds_.insert(kinds_.end(), 8, {"pause_all_clients", &FaultInjector::PauseAllClients});
  }
  if (plan_.loses_disks_in_turn) {
    kinds_.insert(kinds_.end(), 2, {"crash_during_repair", &FaultInjector::CrashDuringRepair});
    kinds_.push_back({"roll_back_disk", &FaultInjector::RollBackDisk});
  } else if (plan_.damage == Damage::kBitFlips) {
    kinds_.insert(kinds_.end(), 3, {"flip_bits", &FaultInjector::FlipBits});
  } else if (plan_.damage != Damage::kNone) {
    kinds_.push_back({"wipe_disk", &FaultInjector::WipeDisk});
    kinds_.push_back({"replace_server", &FaultInjector::ReplaceServer});
    kinds_.insert(kinds_.end(), 2, {"roll_back_disk", &FaultInjector::RollBackDisk});
  }
  if (plan_.damage == Damage::kDiskLoss && random_.Draw(0.3)) {
    kinds_.push_back({"wipe_index", &FaultInjector::WipeIndex});
  }
  if (plan_.damage == Damage::kDiskLoss && random_.Draw(0.2)) {
    kinds_.insert(kinds_.end(), 3, {"fail_reads", &FaultInjector::FailReads});
  }
  if (plan_.damage == Damage::kBeyondRedundancy && random_.Draw(0.5)) {
    kinds_.push_back({"flip_bits", &FaultInjector::FlipBits});
  }
}

Task<> FaultInjector::InjectFaults() {
  while (!kinds_.empty()) {
    co_await SleepFor(loop_, random_.GenerateBetween(0s, 2 * plan_.mean_fault_gap));
    if (is_stopped_) break;
    const FaultKind& kind = random_.Choose(kinds_);
    cluster_.coverage.Add(std::string("fault.") + kind.name);
    faults_.Spawn((this->*kind.inject)());
  }
}

Task<> FaultInjector::SuperviseServers() {
  while (true) {
    co_await SleepFor(loop_, 500ms);
    for (const auto& server : cluster_.servers()) {
      if (server->is_running() || reserved_nodes_.contains(server.get())) continue;
      if (server->exit_status()) HandleServerExit(*server);
      server->Start();
    }
  }
}

void FaultInjector::HandleServerExit(ServerNode& server) {
  const Status status = *server.exit_status();
  const Allowances& allowances = cluster_.history.allowances();
  const bool is_corrupt = allowances.has_flipped_bits && server.id() == flipping_server_;
  if (status.code() == EMEDIUMTYPE && plan_.cluster.redundancy == Redundancy::kNone &&
      allowances.is_disk_damaged) {
    cluster_.coverage.Add("server.refused_stale_disk");
    server.options().accepts_data_loss = true;
  } else if (status.code() == EIO && is_corrupt) {
    server.ReplaceDrive({});
    // A pending restore waits for an empty disk instead of refusing it.
    server.options().accepts_data_loss |= allowances.has_lost_data;
  } else if (status.code() == kIndexDamagedError && (may_reject_index_ || is_corrupt)) {
    // OpenDataDirectory does the same with an index that does not match the log.
    server.drive().contents().index = {};
  } else if (status.code() == EIO && server.has_had_io_errors()) {
    cluster_.coverage.Add("server.exited_after_io_error");
  } else if (status.code() == EADDRINUSE && IsPredecessorRunning(server.id())) {
    cluster_.coverage.Add("server.refused_beside_predecessor");
  } else {
    cluster_.history.Expect(status, server.host() + " exited");
  }
}

bool FaultInjector::IsPredecessorRunning(ServerId id) const {
  return std::ranges::any_of(cluster_.replaced_servers(), [id](const auto& server) {
    return server->id() == id && server->is_running();
  });
}

FaultInjector::Reservation FaultInjector::Reserve(Node& node) {
  if (!reserved_nodes_.insert(&node).second) return nullptr;
  return {&node, [this](Node* reserved) { reserved_nodes_.erase(reserved); }};
}

Node& FaultInjector::ChooseNode() {
  const std::vector<Node*> nodes = cluster_.ListNodes();
  return *random_.Choose(nodes);
}

// Durations fall on both sides of every timeout, the lease and the version lifetime.
Task<> FaultInjector::WaitForFaultEnd() {
  // Such a fault is in about one run in five.
  const double long_fault_probability = 0.2 * plan_.mean_fault_gap / plan_.duration;
  if (random_.Draw(long_fault_probability)) {
    return SleepFor(loop_, 3 * plan_.cluster.version_lifetime);
  }
  if (random_.Draw(0.4))
    return SleepFor(loop_, random_.GenerateSkewed(1ms, plan_.max_fault_duration));
  return SleepFor(loop_, random_.GenerateBetween(0s, plan_.max_fault_duration));
}

// Most states last only while a write is in progress, so faults prefer such moments.
Task<> FaultInjector::WaitForDiskWrite(ServerNode& server) {
  const Duration latency = plan_.cluster.drive.max_latency + plan_.cluster.fabric.max_delay;
  const std::uint64_t write_count = server.drive().write_count();
  const TimePoint deadline = loop_.Now() + random_.Choose<Duration>({0s, 1s, 1s});
  while (server.drive().write_count() == write_count && loop_.Now() < deadline) {
    co_await SleepFor(loop_, latency);
  }
  co_await SleepFor(loop_, random_.GenerateSkewed(1us, 8 * latency));
}

}  // namespace stripeflow::simulation
