#include <spdlog/spdlog.h>

#include <algorithm>

#include "simulation/random_run/fault_injector.h"

namespace stripeflow::simulation {

using simulator::DriveContents;
using simulator::DriveOptions;

Task<> FaultInjector::SlowDisk() {
  ServerNode& server = ChooseServer();
  DriveOptions& options = server.drive().options();
  spdlog::info("{}: slow disk", server.host());
  options.bytes_per_second = random_.GenerateSkewed(16 * kKiB, 256 * kKiB);
  options.max_latency = random_.GenerateSkewed(20ms, 300ms);
  co_await SleepFor(loop_, random_.GenerateBetween(1s, 15s));
  options.bytes_per_second = plan_.cluster.drive.bytes_per_second;
  options.max_latency = plan_.cluster.drive.max_latency;
}

Task<> FaultInjector::KeepOneDiskSlow() {
  while (!is_stopped_) co_await SlowDisk();
}

Task<> FaultInjector::FailDisk() {
  ServerNode& server = ChooseServer();
  const auto probability = random_.Choose(
      {&DriveOptions::flush_error_probability, &DriveOptions::write_error_probability,
       &DriveOptions::read_error_probability, &DriveOptions::index_error_probability});
  server.InjectIoErrors(probability, random_.Choose({0.05, 0.5}));
  co_await SleepFor(loop_, random_.GenerateSkewed(100ms, 3s));
  server.InjectIoErrors(probability, 0);
}

// A server may lose its disk again during its repair, since that is still one loss.
bool FaultInjector::BeginDiskLoss(ServerId id) {
  if (plan_.damage == Damage::kBeyondRedundancy) {
    cluster_.history.allowances().has_lost_data = true;
    return true;
  }
  if (repairing_server_ != kNoServer && repairing_server_ != id) return false;
  cluster_.coverage.Add("disk.losses");
  cluster_.coverage.Add("disk.losses_during_repair", repairing_server_ == id);
  repairing_server_ = id;
  return true;
}

Task<> FaultInjector::WatchRepairs() {
  while (!is_stopped_) {
    if (repairing_server_ != kNoServer &&
        cluster_.servers()[repairing_server_]->GetStatus().state == ServerState::kHealthy) {
      cluster_.coverage.Add("disk.repairs_under_load");
      repairing_server_ = kNoServer;
    }
    co_await SleepFor(loop_, 20ms);
  }
}

Task<> FaultInjector::WipeDisk() {
  ServerNode& server = ChooseServer();
  const Reservation reservation = Reserve(server);
  co_await WaitForDiskWrite(server);
  if (!reservation || !BeginDiskLoss(server.id())) co_return;
  if (random_.Draw(0.5)) server.CutPower();
  server.ReplaceDrive({});
  co_await WaitForFaultEnd();
  server.Start();
}

Task<> FaultInjector::RollBackDisk() {
  ServerNode& server = ChooseServer();
  co_await WaitForDiskWrite(server);
  spdlog::info("{}: snapshot", server.host());
  DriveContents snapshot = server.drive().contents();
  co_await SleepFor(loop_, random_.GenerateSkewed(5ms, plan_.duration));
  const Reservation reservation = Reserve(server);
  if (!reservation || cluster_.servers()[server.id()].get() != &server ||
      !BeginDiskLoss(server.id())) {
    co_return;
  }
  if (random_.Draw(0.5)) server.CutPower();
  server.ReplaceDrive(std::move(snapshot));
  co_await WaitForFaultEnd();
  server.Start();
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

// Without parity, damage to the last batch before a crash cannot be told from a torn write. So the
// bits are flipped in blocks that were durable a moment earlier, on a server that kept running.
Task<> FaultInjector::FlipBits() {
  ServerNode& server = *cluster_.servers()[flipping_server_];
  const Reservation reservation = Reserve(server);
  if (!reservation) co_return;
  simulator::BlockDevice& log = server.drive().contents().log;
  const simulator::BlockDevice earlier_log = log;
  const bool has_parity = plan_.cluster.redundancy == Redundancy::kParity;
  if (!has_parity) {
    co_await SleepFor(loop_, 3s);
    if (server.GetStatus().state != ServerState::kHealthy) co_return;
  }
  Allowances& allowances = cluster_.history.allowances();
  allowances.is_disk_damaged = allowances.has_flipped_bits = true;
  allowances.has_lost_data |= !has_parity;
  spdlog::info("{}: flipped bits", server.host());
  for (std::uint64_t count = random_.GenerateSkewed(1, 30); count > 0; --count) {
    log.FlipRandomBit(earlier_log, random_);
  }
}

// Other faults may make it fail. It must not change what clients see.
Task<> FaultInjector::StartScrub() { std::ignore = co_await cluster_.Scrub(loop_.Now() + 5s); }

}  // namespace stripeflow::simulation
