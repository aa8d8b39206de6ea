#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

// The server of an array can share an operation only between the reads that it has received.
TEST(ReadWindowTest, SlowServersHaveTheSmallReadsOfAllRanksOfAHostAtOnce) {
  constexpr std::size_t kRankCount = 64;
  Scenario scenario({});
  std::vector<TrackedFile*> files;
  while (files.size() < kRankCount) {
    files.push_back(&scenario.CreateFile(fmt::format("/{}", files.size())));
    scenario.Write(*files.back(), {0, 8 * kStripeSize});
  }
  ServerNode& server = scenario.GetHome(*files[0], 0);
  scenario.RunFor(1s);
  for (const auto& other : scenario.servers())
    other->drive().options().min_latency = other->drive().options().max_latency = 600ms;
  for (int count = 0; count < 3; ++count) {
    scenario.Read(*files.back(), {0, 8 * kStripeSize});
    files.pop_back();
  }

  std::vector<std::shared_ptr<std::optional<Status>>> reads;
  for (TrackedFile* file : files) {
    for (std::uint64_t offset = 0; offset < 8 * kStripeSize; offset += kStripeSize) {
      if (&scenario.GetHome(*file, offset) != &server) continue;
      reads.push_back(
          scenario.Start(scenario.client().Read(*file, {{offset, kStripeSize}}, kLongTimeout)));
      break;
    }
  }
  ASSERT_GT(reads.size(), kRankCount / 2);
  scenario.RunFor(50ms);
  EXPECT_EQ(server.GetStatus().reads.active_count, reads.size());
  for (const auto& read : reads) SF_EXPECT_OK(scenario.Wait(read));
}

}  // namespace
}  // namespace stripeflow::simulation
