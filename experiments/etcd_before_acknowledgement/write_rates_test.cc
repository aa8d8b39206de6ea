// Prints the simulated write rates of the journal entry. Copy it to tests/simulation to build it.
#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

struct Load {
  const char* name;
  int ranks;
  std::uint64_t size;
  int calls;
  bool is_shared;
};

TEST(PublicationCostTest, PrintWriteRates) {
  for (const Duration etcd_latency : {1ms, 5ms}) {
    for (const Load load :
         {Load{"lone 4K", 1, 4096, 200, true}, Load{"strided", 256, 47008, 10, true},
          Load{"128K", 128, 128 * kKiB, 8, false}, Load{"4M", 16, 4 * kMiB, 2, false}}) {
      ClusterConfig config{.server_count = 16, .chunk_size = 1 * kMiB};
      config.drive = {.min_latency = 50us, .max_latency = 150us, .bytes_per_second = 100 * kMiB};
      config.store = {.capacity = 256 * kMiB,
                      .segment_size = 8 * kMiB,
                      .disk_limits = {.operation_rate = 1'000'000}};
      config.flows = {.write_pool_size = 32 * kMiB, .read_pool_size = 8 * kMiB};
      config.fabric.min_delay = config.fabric.max_delay = 50us;
      config.fabric.short_transfer_probability = 0;
      Scenario scenario(config);
      for (const auto& meta : scenario.metas())
        meta->etcd_options().min_latency = meta->etcd_options().max_latency = etcd_latency;
      std::vector<TrackedFile*> files;
      for (int i = 0; i < (load.is_shared ? 1 : load.ranks); ++i) {
        files.push_back(*scenario.Run(scenario.client().Create(
            fmt::format("/f{}", i), load.is_shared ? 64 * kKiB : kMiB, 0, kLongTimeout)));
      }
      const auto write = [&](int rank) -> Task<Status> {
        for (int call = 0; call < load.calls; ++call) {
          const std::uint64_t index = load.is_shared ? call * load.ranks + rank : call;
          const std::vector<Extent> extents = {{index * load.size, load.size}};
          SF_CO_RETURN_IF_ERROR(co_await scenario.client().Write(*files[load.is_shared ? 0 : rank],
                                                                 extents, kLongTimeout));
        }
        co_return Status();
      };
      scenario.RunFor(3s);
      const Revision revision = scenario.metas()[0]->database().GetStatus().revision;
      const Duration time = scenario.MeasureTime([&] {
        std::vector<std::shared_ptr<std::optional<Status>>> writers;
        for (int rank = 0; rank < load.ranks; ++rank)
          writers.push_back(scenario.Start(write(rank)));
        for (const auto& writer : writers) SF_EXPECT_OK(scenario.Wait(writer));
      });
      fmt::print("etcd={}ms {}: {:.2f} ms/call {:.0f} MiB/s revisions={}\n", etcd_latency / 1ms,
                 load.name, ToSeconds(time) * 1000 / load.calls,
                 1.0 * load.ranks * load.calls * load.size / kMiB / ToSeconds(time),
                 scenario.metas()[0]->database().GetStatus().revision - revision);
    }
  }
}

}  // namespace
}  // namespace stripeflow::simulation
