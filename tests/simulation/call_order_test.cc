#include <algorithm>
#include <array>

#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

// The parameter selects reads.
class CallOrderTest : public testing::TestWithParam<bool> {};

// More ranks than the staging limits admit, whose calls each need other servers.
TEST_P(CallOrderTest, NoCallWaitsForMuchMoreThanOneCallOfEachOtherRank) {
  constexpr std::size_t kRankCount = 300;
  constexpr std::size_t kCallCount = 6;
  constexpr std::size_t kCallSize = 5 * kStripeSize;
  Scenario scenario({.server_count = 10, .version_lifetime = 15min});
  std::vector<EngineFilePtr> files;
  while (files.size() < kRankCount) {
    const TrackedFile& file = scenario.CreateFile(fmt::format("/{}", files.size()));
    files.push_back(*ClientEngine::OpenFile(file.handle));
  }
  ClientEngine& engine = scenario.client().engine();
  std::size_t done_count = 0;
  std::size_t max_awaited_count = 0;  // The calls that ended during one call.
  const auto run_rank = [&](EngineFilePtr file, bool is_read) -> Task<Status> {
    ByteVector data(kCallSize);
    for (std::size_t index = 0; index < kCallCount; ++index) {
      const std::size_t initial_count = done_count;
      const TimePoint deadline = scenario.simulator.Now() + kLongTimeout;
      if (is_read) {
        const std::vector<ReadExtent> extents(1, {index * kCallSize, data});
        SF_CO_RETURN_IF_ERROR(co_await engine.Read(file, extents, deadline));
      } else {
        const std::vector<WriteExtent> extents(1, {index * kCallSize, data});
        SF_CO_RETURN_IF_ERROR(co_await engine.Write(file, extents, deadline));
      }
      max_awaited_count = std::max(max_awaited_count, done_count++ - initial_count);
    }
    co_return Status();
  };
  const auto run_ranks = [&](bool is_read) {
    max_awaited_count = 0;
    std::vector<std::shared_ptr<std::optional<Status>>> ranks;
    for (const EngineFilePtr& file : files)
      ranks.push_back(scenario.Start(run_rank(file, is_read)));
    for (const auto& rank : ranks) SF_EXPECT_OK(scenario.Wait(rank));
  };
  for (const auto& server : scenario.servers()) server->drive().options().bytes_per_second = kMiB;
  run_ranks(/*is_read=*/false);
  if (GetParam()) run_ranks(/*is_read=*/true);
  EXPECT_LT(max_awaited_count, kRankCount * 3 / 2);
}

INSTANTIATE_TEST_SUITE_P(, CallOrderTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Reads" : "Writes"; });

// Clients with equally many ranks saturate the disks.
class LateClientTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kClientCount = 4;
  static constexpr std::uint32_t kServerCount = 4;
  static constexpr std::size_t kRankCount = 32;

  LateClientTest() {
    for (const auto& server : scenario_.servers())
      server->drive().options().bytes_per_second = kMiB;
  }
  static ClusterConfig MakeConfig() {
    ClusterConfig config = {.server_count = kServerCount,
                            .client_count = kClientCount,
                            .redundancy = Redundancy::kNone};
    config.store.capacity = 64 * kMiB;
    return config;
  }
  void StartClient(std::size_t client) {
    for (std::size_t rank = 0; rank < kRankCount; ++rank) scenario_.Start(RunRank(client), client);
  }
  void RunUntilCallCount(std::size_t client, std::size_t count) {
    scenario_.RunUntil([&] { return call_counts_[client] >= count; }, 10min, "the calls");
  }
  Task<Status> RunRank(std::size_t client) {
    const EngineFilePtr file = *ClientEngine::OpenFile(file_.handle);
    const ByteVector data(kServerCount * kStripeSize);
    for (;; ++call_counts_[client]) {
      const std::vector<WriteExtent> extents(1, {next_index_++ * data.size(), data});
      const Status status = co_await scenario_.client(client).engine().Write(
          file, extents, scenario_.simulator.Now() + kLongTimeout);
      SF_EXPECT_OK(status);
      SF_CO_RETURN_IF_ERROR(status);
    }
  }

  std::array<std::size_t, kClientCount> call_counts_{};
  std::uint64_t next_index_ = 0;
  Scenario scenario_{MakeConfig()};
  TrackedFile& file_ = scenario_.CreateFile();
};

TEST_F(LateClientTest, CatchesUpWhileTheDisksAreBusy) {
  for (std::size_t client = 0; client + 1 < kClientCount; ++client) StartClient(client);
  RunUntilCallCount(0, 128);
  StartClient(kClientCount - 1);
  RunUntilCallCount(0, 1024);
  EXPECT_GT(call_counts_.back(), 1024 - 128 / 2);
  EXPECT_LT(call_counts_.back(), 1024 + kRankCount);
}

TEST_F(LateClientTest, NewJobLeavesARunningOneHalfOfItsShare) {
  StartClient(0);
  RunUntilCallCount(0, 1024);
  for (std::size_t client = 1; client < kClientCount; ++client) StartClient(client);
  for (std::size_t count = 128; count <= 512; count += 128) {
    const std::size_t initial_count = call_counts_[0];
    RunUntilCallCount(1, count);
    EXPECT_GE(call_counts_[0] - initial_count, 128 / 2) << "count=" << count;
  }
}

}  // namespace
}  // namespace stripeflow::simulation
