// A checkpoint and its restart in virtual time, with two hindered clients. Copy it to
// tests/simulation, and run simulation_test --gtest_filter=LongTail.* with the environment
// variables that GetSetting names. See journal/order-of-waiters.md.
#include <algorithm>

#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

int GetSetting(const char* name, int fallback) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::atoi(value) : fallback;
}

TEST(LongTail, Checkpoint) {
  constexpr std::uint32_t kUnit = 16 * kKiB;
  constexpr std::uint32_t kServerCount = 16;
  const std::uint32_t client_count = GetSetting("CLIENTS", 10);
  const int rank_count = GetSetting("RANKS", 200);
  const int call_count = GetSetting("CALLS", 5);
  const std::size_t call_size = GetSetting("SIZE", 8 * kUnit);
  const bool is_strided = GetSetting("STRIDED", 0);
  const std::uint64_t disk_rate = GetSetting("RATE", 200) * kUnit;
  ClusterConfig config = {.server_count = kServerCount,
                          .client_count = client_count,
                          .chunk_size = kUnit,
                          .lease_duration = 10s,
                          .failover_timeout = 3s,
                          .version_lifetime = 15min,
                          .stall_timeout = 20s};
  config.fabric = {.min_delay = 1ms, .max_delay = 1500us, .short_transfer_probability = 0};
  config.store = {.capacity = 512 * kMiB,
                  .segment_size = 8 * kMiB,
                  .read_cache_size = 24 * kMiB,
                  .index_cache_size = 8 * kMiB,
                  .disk_limits = {.operation_rate = 1'000'000}};
  config.flows = {.write_pool_size = 1024 * kUnit, .read_pool_size = 1024 * kUnit};
  Scenario scenario(config, GetSetting("SEED", 1));
  std::vector<FileHandle> files;
  for (int index = 0; index < (is_strided ? 1 : rank_count * static_cast<int>(client_count));
       ++index) {
    files.push_back(
        (*scenario.Run(scenario.client().Create(fmt::format("/{}", index), kUnit, 0, 1min)))
            ->handle);
  }
  for (const auto& server : scenario.servers()) {
    server->drive().options().bytes_per_second = disk_rate;
    server->drive().options().max_latency += GetSetting("DISK_MS", 0) * 1ms;
  }
  const auto is_slow = [&](std::size_t client) { return client + 2 >= client_count; };
  for (std::size_t client = 0; client < client_count; ++client) {
    const int percent = is_slow(client) ? GetSetting("LINK", 200) : GetSetting("FAST_LINK", 250);
    scenario.fabric().SetBandwidth(scenario.clients()[client]->host(),
                                   disk_rate * kServerCount / client_count * percent / 100);
  }
  ByteVector data(call_size, std::byte{7});
  for (const bool is_read : {false, true}) {
    if (is_read && !GetSetting("READ", 1)) break;
    const TimePoint start = scenario.simulator.Now();
    std::vector<double> latencies, rank_ends, client_ends(client_count);
    const auto run_rank = [&](std::size_t client, int rank) -> Task<Status> {
      CheckedClient& checked = scenario.client(client);
      const std::size_t index = client * rank_count + rank;
      const EngineFilePtr file = *ClientEngine::OpenFile(files[is_strided ? 0 : index]);
      ByteVector buffer(is_read ? call_size : 0);
      const Duration delay = (is_slow(client) ? GetSetting("LATE", 0) * 1s : 0s) + rank * 2ms;
      co_await SleepFor(checked.loop(), delay);
      for (int call = 0; call < call_count; ++call) {
        const std::uint64_t offset =
            call_size * (is_strided ? call * rank_count * client_count + index : call);
        const TimePoint time = checked.loop().Now();
        if (is_read) {
          const std::vector<ReadExtent> extents(1, {offset, buffer});
          const auto size = co_await checked.engine().Read(file, extents, time + 40s);
          EXPECT_TRUE(size.ok() && buffer == data);
        } else {
          const std::vector<WriteExtent> extents(1, {offset, data});
          const Status status = co_await checked.engine().Write(file, extents, time + 40s);
          SF_EXPECT_OK(status);
        }
        latencies.push_back(ToSeconds(checked.loop().Now() - time));
      }
      rank_ends.push_back(client_ends[client] = ToSeconds(checked.loop().Now() - start));
      co_return Status();
    };
    for (std::size_t client = 0; client < client_count; ++client) {
      for (int rank = 0; rank < rank_count; ++rank) scenario.Start(run_rank(client, rank), client);
    }
    for (int step = 0; rank_ends.size() < rank_count * client_count; ++step) {
      const bool is_stalled = step >= 600 && step < 600 + 100 * GetSetting("STALL", 0);
      for (std::size_t client = client_count - 2; client < client_count; ++client)
        scenario.clients()[client]->SetPaused(is_stalled ||
                                              step % 10 * 10 < GetSetting("STEAL", 0));
      for (const auto& server : scenario.servers()) {
        if (step % 10 == 0 && GetSetting("SERVER_STEAL", 0) != 0)
          server->SetPaused(
              scenario.simulator.random().Draw(GetSetting("SERVER_STEAL", 0) / 100.0));
      }
      if (step == 800 && GetSetting("LOSS", 0) == 1 + is_read) scenario.servers()[5]->CutPower();
      scenario.RunFor(10ms);
    }
    for (const auto& client : scenario.clients()) client->SetPaused(false);
    for (const auto& server : scenario.servers()) server->SetPaused(false);
    std::ranges::sort(latencies);
    std::ranges::sort(client_ends);
    const double total = 1.0 * latencies.size() * call_size;
    fmt::print(
        "RESULT {} {:.1f}% clients {:.1f}/{:.1f} first_rank {:.1f} call {:.2f}/{:.2f}/{:.2f}\n",
        is_read ? "read" : "write", 100 * total / client_ends.back() / disk_rate / kServerCount,
        client_ends[client_count / 2], client_ends.back(), rank_ends[0],
        latencies[latencies.size() / 2], latencies[latencies.size() * 99 / 100], latencies.back());
    scenario.RunFor(2s);
  }
}

}  // namespace
}  // namespace stripeflow::simulation
