#include <spdlog/spdlog.h>

#include <algorithm>

#include "simulation/random_run/fault_injector.h"
#include "store/log/log_format.h"

namespace stripeflow::simulation {

using simulator::DriveContents;
using simulator::DriveOptions;

namespace {

LogPosition ReadHeartbeatPosition(const Cluster& cluster, ServerId id) {
  return cluster.ReadEtcdValue<ServerProgress>(meta::kServerLeases.GetKey(id)).position;
}

}  // namespace

Task<> FaultInjector::SlowDiskOf(ServerNode& server, Duration duration) {
  DriveOptions& options = server.drive().options();
  spdlog::info("{}: slow disk", server.host());
  options.bytes_per_second = random_.GenerateSkewed(16 * kKiB, 256 * kKiB);
  options.max_latency = random_.GenerateSkewed(20ms, 300ms);
  co_await SleepFor(loop_, duration);
  options.bytes_per_second = plan_.cluster.drive.bytes_per_second;
  options.max_latency = plan_.cluster.drive.max_latency;
}

Task<> FaultInjector::SlowDisk() {
  ServerNode& server = ChooseServer();
  return SlowDiskOf(server, random_.GenerateBetween(1s, 15s));
}

Task<> FaultInjector::KeepOneDiskSlow() {
  while (!is_stopped_) co_await SlowDisk();
}

Task<> FaultInjector::FailDisk() {
  return InjectIoErrors(random_.Choose(
      {&DriveOptions::flush_error_probability, &DriveOptions::write_error_probability,
       &DriveOptions::read_error_probability, &DriveOptions::index_error_probability}));
}

// The server keeps running, so a repair meets these errors on the disks that it needs.
Task<> FaultInjector::FailReads() { return InjectIoErrors(&DriveOptions::read_error_probability); }

Task<> FaultInjector::InjectIoErrors(double DriveOptions::*probability) {
  ServerNode& server = ChooseServer();
  server.InjectIoErrors(probability, random_.Choose({0.05, 0.5}));
  co_await SleepFor(loop_, random_.GenerateSkewed(100ms, 3s));
  server.InjectIoErrors(probability, 0);
}

// A domain may lose more disks during its repair, since that is still one loss.
bool FaultInjector::BeginDiskLoss(ServerId id) {
  if (plan_.damage == Damage::kBeyondRedundancy) {
    cluster_.history.allowances().has_lost_data = true;
    ++disk_loss_count_;
    if (unpublished_loss_) cluster_.PublishPosition(*std::exchange(unpublished_loss_, {}));
    return true;
  }
  const std::vector<ServerId> domain = ListServersLostWith(id);
  const auto repairing = std::ranges::find_first_of(repairing_servers_, domain);
  const bool is_repairing = repairing != repairing_servers_.end();
  const std::size_t max_count =
      plan_.cluster.parity_count - (plan_.flips_bits_beside_losses ? 1 : 0);
  if (!is_repairing && repairing_servers_.size() == max_count) return false;
  cluster_.coverage.Add("disk.losses");
  cluster_.coverage.Add("disk.losses_during_repair", is_repairing && *repairing == id);
  if (is_repairing) repairing_servers_.erase(repairing);
  repairing_servers_.push_back(id);
  return true;
}

Task<> FaultInjector::WatchRepairs() {
  const auto is_healthy = [this](ServerId id) {
    return cluster_.servers()[id]->GetStatus().state == ServerState::kHealthy;
  };
  while (!is_stopped_) {
    const std::size_t repaired_count = std::erase_if(repairing_servers_, [&](ServerId id) {
      return std::ranges::all_of(ListServersLostWith(id), is_healthy);
    });
    cluster_.coverage.Add("disk.repairs_under_load", repaired_count);
    co_await SleepFor(loop_, 20ms);
  }
}

// The next loss shows at once whatever a repair has left unprotected.
Task<> FaultInjector::LoseDisksInTurn() {
  while (!is_stopped_) {
    co_await SleepFor(loop_, random_.GenerateSkewed(10ms, 1s));
    if (random_.Draw(0.1)) {
      // The stable positions advance meanwhile, so the repair relies on what is recent.
      co_await SleepFor(loop_, 2 * plan_.cluster.version_lifetime);
      co_await RollBackDiskBy(500ms);
    } else if (random_.Draw(0.5)) {
      co_await RollBackDiskBy(1s);
    } else if (random_.Draw(0.9)) {
      co_await WipeDisk();
    } else {
      co_await ReplaceServer();
    }
    if (!repairing_servers_.empty())
      co_await LoadRepair(*cluster_.servers()[repairing_servers_.back()]);
  }
}

// Without a slow disk and a burst of calls, few calls would meet missing data.
Task<> FaultInjector::LoadRepair(ServerNode& server) {
  const ServerState burst_state = random_.Choose(
      {ServerState::kCatchingUp, ServerState::kRebuilding, ServerState::kRebuilding});
  const auto is_repairing = [&] {
    return !is_stopped_ && std::ranges::count(repairing_servers_, server.id()) != 0;
  };
  if (random_.Draw(0.5)) faults_.Spawn(SlowDiskOf(server, random_.GenerateBetween(1s, 6s)));
  while (is_repairing() && server.GetStatus().state != burst_state) co_await SleepFor(loop_, 2ms);
  workload_.StartBurst();
  while (is_repairing()) co_await SleepFor(loop_, 10ms);
}

Task<> FaultInjector::EraseDrive(ServerNode& server, bool keeps_log) {
  const Reservation reservation = Reserve(server);
  co_await WaitForDiskWrite(server);
  if (!reservation || !BeginDiskLoss(server.id())) co_return;
  if (random_.Draw(0.5)) server.CutPower();
  server.Kill();
  DriveContents contents = keeps_log ? server.drive().contents() : DriveContents();
  contents.index = {};
  may_reject_index_ |= keeps_log;
  server.ReplaceDrive(std::move(contents));
  co_await WaitForFaultEnd();
  server.Start();
}

Task<> FaultInjector::WipeTwoDisks() {
  faults_.Spawn(WipeDisk());
  return WipeDisk();
}

bool FaultInjector::IsDamageRepairable() const {
  return plan_.cluster.redundancy == Redundancy::kParity &&
         plan_.damage != Damage::kBeyondRedundancy;
}

// Only commit records may have the position. Beyond the redundancy, further losses may take them
// all, and an accepted loss ends the wait for them, so a heartbeat then precedes the fault.
void FaultInjector::KeepLossDetectable(ServerNode& server) {
  const ServerPosition loss{server.id(), server.store()->GetPosition()};
  cluster_.coverage.Add("disk.unpublished_rollbacks",
                        loss.position > ReadHeartbeatPosition(cluster_, server.id()));
  if (plan_.damage != Damage::kBeyondRedundancy) return;
  if (disk_loss_count_ == 1 && plan_.cluster.redundancy == Redundancy::kNone) {
    unpublished_loss_ = loss;
  } else {
    cluster_.PublishPosition(loss);
  }
}

Task<> FaultInjector::RollBackDiskBy(Duration max_age) {
  ServerNode& server = ChooseServer();
  co_await WaitForDiskWrite(server);
  spdlog::info("{}: snapshot", server.host());
  DriveContents snapshot = server.drive().contents();
  const LogPosition snapshot_position =
      server.store() == nullptr ? 0 : server.store()->GetPosition();
  co_await SleepFor(loop_, random_.GenerateSkewed(5ms, max_age));
  const Reservation reservation = Reserve(server);
  if (!reservation || cluster_.servers()[server.id()].get() != &server) co_return;
  // A server that has failed over is not scanned.
  const bool may_be_undetected = IsDamageRepairable() && !plan_.cluster.has_failover;
  if (!may_be_undetected && server.store() == nullptr) co_return;
  if (!BeginDiskLoss(server.id())) co_return;
  if (server.store() != nullptr) KeepLossDetectable(server);
  if (random_.Draw(0.5)) server.CutPower();
  if (random_.Draw(0.3)) snapshot = RestorePartially(server, snapshot);
  server.ReplaceDrive(std::move(snapshot));
  // The positions since the last heartbeat are ignored, so only the peers' groups reveal the loss.
  const bool hides_rollback = may_be_undetected &&
                              ReadHeartbeatPosition(cluster_, server.id()) <= snapshot_position &&
                              random_.Draw(0.75);
  cluster_.coverage.Add("disk.hidden_rollbacks", hides_rollback);
  if (hides_rollback) {
    spdlog::info("{}: published position reset to {}", server.host(), snapshot_position);
    cluster_.ResetPublishedPosition(server.id(), snapshot_position);
    faults_.Spawn(EraseDriveIfPeerExpires(server));
  } else if (random_.Draw(0.5)) {
    faults_.Spawn(KeepHolderAbsent({server.id(), snapshot_position}));
  }
  co_await WaitForFaultEnd();
  server.Start();
}

// If only one holder has groups with the lost fragments, no scan of the others reveals the
// rollback.
Task<> FaultInjector::KeepHolderAbsent(ServerPosition snapshot) {
  const auto has_lost_member = [&](const auto& peer) {
    return peer->store() != nullptr &&
           peer->store()->GetMaxMemberPosition(snapshot.server) > snapshot.position;
  };
  if (std::ranges::count_if(cluster_.servers(), has_lost_member) != 1) co_return;
  ServerNode& holder = **std::ranges::find_if(cluster_.servers(), has_lost_member);
  const Reservation reservation = Reserve(holder);
  if (!reservation) co_return;
  cluster_.coverage.Add("disk.rollbacks_beside_absent_holder");
  holder.CutPower();
  co_await SleepFor(loop_, 3 * plan_.cluster.lease_duration);
  workload_.StartBurst();
  co_await SleepFor(loop_, plan_.cluster.lease_duration);
}

// After a hidden rollback, one peer may have the only record of a write, and the scan skips a peer
// without a lease. The loss must therefore become detectable before that third fault takes effect.
Task<> FaultInjector::EraseDriveIfPeerExpires(ServerNode& server) {
  const auto is_expired_peer = [&](const auto& peer) {
    return peer.get() != &server &&
           cluster_.ReadEtcdValue<meta::ServerRecord>(meta::kServers.GetKey(peer->id())).is_expired;
  };
  while (std::ranges::none_of(cluster_.servers(), is_expired_peer)) {
    co_await SleepFor(loop_, 5ms);
    const ServerState state = server.GetStatus().state;
    const bool is_replaced = cluster_.servers()[server.id()].get() != &server;
    if (state == ServerState::kRebuilding || state == ServerState::kHealthy || is_replaced)
      co_return;
  }
  cluster_.coverage.Add("disk.revealed_rollbacks");
  if (BeginDiskLoss(server.id())) server.ReplaceDrive({});
}

DriveContents FaultInjector::RestorePartially(ServerNode& server, const DriveContents& snapshot) {
  server.Kill();
  const simulator::DriveParts parts = {random_.Draw(0.5), random_.Draw(0.5), random_.Draw(0.3)};
  DriveContents contents = MixContents(server.drive().contents(), snapshot, parts);
  const bool is_truncated = random_.Draw(0.25);
  if (is_truncated) {
    const std::uint64_t end = std::max(contents.log.GetSize(), kFirstSegmentOffset);
    contents.log.CopyRange({}, random_.GenerateBetween(kFirstSegmentOffset, end), UINT64_MAX);
  }
  spdlog::info("{}: restored superblock={} segments={} index={}, is_truncated={}", server.host(),
               parts.superblock, parts.segments, parts.index, is_truncated);
  cluster_.coverage.Add("disk.partial_restores");
  may_reject_index_ = true;
  return contents;
}

Task<> FaultInjector::ReplaceServer() {
  ServerNode& old_server = ChooseServer();
  const Reservation reservation = Reserve(old_server);
  co_await WaitForDiskWrite(old_server);
  // A process that has not registered yet would compete with the new one as an equal.
  if (!reservation || old_server.GetStatus().state == ServerState::kStarting) co_return;
  if (!BeginDiskLoss(old_server.id())) co_return;
  // The old process either stops running or, worse, keeps its clients but loses its lease.
  if (random_.Draw(0.5)) old_server.SetPaused(true);
  const Incarnation old_incarnation = old_server.GetStatus().incarnation;
  cluster_.ReplaceServer(old_server.id());
  const auto is_registered = [&] {
    return cluster_.servers()[old_server.id()]->GetStatus().incarnation > old_incarnation;
  };
  while (!is_registered()) {
    // Repeated, because the end of another partition may heal these links.
    for (const auto& meta : cluster_.metas()) fabric_.Partition(old_server.host(), meta->host());
    co_await SleepFor(loop_, 100ms);
  }
  co_await WaitForFaultEnd();
  old_server.SetPaused(false);
  co_await WaitForFaultEnd();
  for (const auto& meta : cluster_.metas()) fabric_.Heal(old_server.host(), meta->host());
}

Task<> FaultInjector::FlipBits() {
  ServerNode& server = *cluster_.servers()[flipping_server_];
  const Reservation reservation = Reserve(server);
  if (!reservation || server.store() == nullptr) co_return;
  simulator::BlockDevice& log = server.drive().contents().log;
  const simulator::BlockDevice earlier_log = log;
  Allowances& allowances = cluster_.history.allowances();
  allowances.is_disk_damaged = allowances.has_flipped_bits = true;
  allowances.has_lost_data |= !IsDamageRepairable();
  spdlog::info("{}: flipped bits", server.host());
  for (std::uint64_t count = random_.GenerateSkewed(1, 30); count > 0; --count) {
    log.FlipRandomBit(earlier_log, random_);
  }
}

// Other faults may make it fail. It must not change what clients see.
Task<> FaultInjector::StartScrub() { std::ignore = co_await cluster_.Scrub(loop_.Now() + 5s); }

}  // namespace stripeflow::simulation
