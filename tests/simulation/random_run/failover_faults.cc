#include <spdlog/spdlog.h>

#include "simulation/random_run/fault_injector.h"

namespace stripeflow::simulation {

// Ends before, during or after the failover and the rebuild.
Task<> FaultInjector::WaitForOutageEnd() {
  const Duration lease_duration = plan_.cluster.lease_duration;
  const Duration rebuild_delay = std::min<Duration>(plan_.cluster.rebuild_delay, 5s);
  return SleepFor(
      loop_, lease_duration + random_.GenerateBetween(0s, 2 * lease_duration + 2 * rebuild_delay));
}

Task<> FaultInjector::TakeServerAway(ServerNode& server) {
  const Reservation reservation = Reserve(server);
  if (!reservation) co_return;
  co_await WaitForDiskWrite(server);
  const std::uint64_t kind = random_.GenerateBetween(0, 3);
  if (kind == 0) server.CutPower();
  if (kind == 1) server.SetPaused(true);
  const bool blocks_requests = random_.Draw(0.5);
  if (kind >= 2) spdlog::info("{}: cut off from the metadata services", server.host());
  // One way only. Its clients and peers still reach it.
  for (const auto& meta : cluster_.metas()) {
    if (kind >= 2 && blocks_requests) fabric_.PartitionOneWay(server.host(), meta->host());
    if (kind >= 2 && !blocks_requests) fabric_.PartitionOneWay(meta->host(), server.host());
  }
  co_await WaitForOutageEnd();
  spdlog::info("{}: back", server.host());
  for (const auto& meta : cluster_.metas()) fabric_.Heal(server.host(), meta->host());
  server.SetPaused(false);
}

Task<> FaultInjector::FlapServer() {
  const ServerId id = ChooseServer().id();
  do {
    co_await TakeServerAway(*cluster_.servers()[id]);
    co_await SleepFor(loop_, random_.GenerateSkewed(10ms, 3s));
  } while (!is_stopped_ && random_.Draw(0.6));
}

Task<> FaultInjector::HangDisk() {
  ServerNode& server = ChooseServer();
  const Duration duration =
      random_.GenerateBetween(plan_.cluster.lease_duration, 5 * plan_.cluster.lease_duration);
  spdlog::info("{}: disk hangs for {} ms", server.host(), duration / 1ms);
  const TimePoint end_time = loop_.Now() + duration;
  simulator::DriveOptions& options = server.drive().options();
  while (loop_.Now() < end_time) {
    options.min_latency = options.max_latency = end_time - loop_.Now();
    co_await SleepFor(loop_, 100ms);
  }
  options.min_latency = plan_.cluster.drive.min_latency;
  options.max_latency = plan_.cluster.drive.max_latency;
}

Task<> FaultInjector::WaitUntilStopped() {
  while (!is_stopped_) co_await SleepFor(loop_, 500ms);
}

Task<> FaultInjector::DrainUntil(Task<> wait) {
  const ServerId id = ChooseServer().id();
  spdlog::info("server={}: drain", id);
  co_await cluster_.SetEvacuating(id, true);
  co_await wait;
  spdlog::info("server={}: drain cancelled", id);
  ++pending_cancellation_count_;
  co_await cluster_.SetEvacuating(id, false);
  --pending_cancellation_count_;
}

}  // namespace stripeflow::simulation
