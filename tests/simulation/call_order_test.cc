#include <algorithm>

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

}  // namespace
}  // namespace stripeflow::simulation
