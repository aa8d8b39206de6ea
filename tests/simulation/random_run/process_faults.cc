#include <spdlog/spdlog.h>

#include <algorithm>

#include "simulation/random_run/fault_injector.h"

namespace stripeflow::simulation {
namespace {

void Crash(Node& node, simulator::Random& random) {
  if (random.Draw(0.5)) {
    node.CutPower();
  } else {
    node.Kill();
  }
}

}  // namespace

// Crashes the server that is repairing its disk, or one that it may rely on.
Task<> FaultInjector::CrashDuringRepair() {
  const auto is_repairing = [](const auto& server) {
    const ServerState state = server->GetStatus().state;
    return state == ServerState::kCatchingUp || state == ServerState::kRebuilding;
  };
  const auto& servers = cluster_.servers();
  const TimePoint deadline = loop_.Now() + plan_.mean_fault_gap;
  while (loop_.Now() < deadline) {
    const auto repairing = std::ranges::find_if(servers, is_repairing);
    if (repairing != servers.end()) {
      ServerNode& server = random_.Draw(0.5) ? **repairing : ChooseServer();
      co_return co_await CrashAndRestart(server);
    }
    co_await SleepFor(loop_, 10ms);
  }
}

Task<> FaultInjector::CrashAndRestart(ServerNode& server) {
  const Reservation reservation = Reserve(server);
  if (!reservation) co_return;
  // Later crashes fall into the recovery, the registration or the catch-up.
  do {
    co_await WaitForDiskWrite(server);
    if (!server.is_running()) co_return;
    Crash(server, random_);
    co_await WaitForFaultEnd();
    server.Start();
  } while (random_.Draw(0.3));
}

Task<> FaultInjector::StopServer() {
  ServerNode& server = ChooseServer();
  const Reservation reservation = Reserve(server);
  if (!reservation) co_return;
  co_await WaitForDiskWrite(server);
  server.RequestStop();
  co_await WaitForFaultEnd();
  if (server.exit_status() && server.exit_status()->ok())
    cluster_.coverage.Add("server.clean_stop");
  if (random_.Draw(0.5)) server.CutPower();
}

Task<> FaultInjector::CutAllPower() {
  co_await WaitForDiskWrite(ChooseServer());
  std::vector<Reservation> reservations;
  for (const auto& server : cluster_.servers()) {
    reservations.push_back(Reserve(*server));
    if (reservations.back()) server->CutPower();
  }
  // SuperviseServers starts each server once its reservation ends.
  while (!reservations.empty()) {
    co_await SleepFor(loop_, random_.GenerateSkewed(1ms, 2s));
    reservations.pop_back();
  }
}

Task<> FaultInjector::CrashMeta() {
  MetaNode& meta = *random_.Choose(cluster_.metas());
  const Reservation reservation = Reserve(meta);
  if (!reservation) co_return;
  Crash(meta, random_);
  co_await WaitForFaultEnd();
  meta.Start();
}

// No server publishes its position meanwhile, and none is reported as down.
Task<> FaultInjector::PauseAllMetas() {
  const std::vector<Reservation> metas = ReserveAll(cluster_.metas());
  for (const Reservation& meta : metas) meta->SetPaused(true);
  co_await WaitForFaultEnd();
  if (random_.Draw(0.2)) co_await SleepFor(loop_, 2 * plan_.cluster.version_lifetime);
  for (const Reservation& meta : metas) meta->SetPaused(false);
}

Task<> FaultInjector::CrashClient() {
  ClientNode& client = *random_.Choose(cluster_.clients());
  const Reservation reservation = Reserve(client);
  if (!reservation) co_return;
  co_await WaitForDiskWrite(ChooseServer());
  Crash(client, random_);
  co_await SleepFor(loop_, random_.GenerateSkewed(1ms, 2s));
  client.Start();
  workload_.StartActors(client);
}

Task<> FaultInjector::PauseNode() {
  Node& node = ChooseNode();
  const Reservation reservation = Reserve(node);
  if (!reservation) co_return;
  co_await WaitForDiskWrite(ChooseServer());
  node.SetPaused(true);
  co_await WaitForFaultEnd();
  node.SetPaused(false);
}

// Only several clients together can hold a server's whole pool.
Task<> FaultInjector::PauseAllClients() {
  co_await WaitForDiskWrite(ChooseServer());
  const std::vector<Reservation> reservations = ReserveAll(cluster_.clients());
  for (const Reservation& client : reservations) client->SetPaused(true);
  for (const Reservation& client : reservations) {
    co_await SleepFor(loop_, random_.GenerateSkewed(10ms, 1s));
    client->SetPaused(false);
  }
}

Task<> FaultInjector::StarveCpu() {
  Node& node = ChooseNode();
  const Reservation reservation = Reserve(node);
  if (!reservation) co_return;
  spdlog::info("{}: starved CPU", node.host());
  node.SetSchedulingDelay(random_.GenerateSkewed(1ms, 100ms));
  co_await WaitForFaultEnd();
  node.SetSchedulingDelay(simulator::SimulatedLoop::kDefaultSchedulingDelay);
}

}  // namespace stripeflow::simulation
