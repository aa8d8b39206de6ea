#include <gmock/gmock.h>

#include "simulation/scenario.h"

// The client's own decisions: failover, dead connections and error messages.
namespace stripeflow::simulation {
namespace {

using testing::HasSubstr;

TEST(ClientTest, GroupIsSplitWhenItsOnlyHolderIsPaused) {
  Scenario scenario({.server_count = 4});
  TrackedFile& file = scenario.CreateFile();
  constexpr Extent kThreeUnits = {0, 3 * kStripeSize};
  ServerNode& holder = scenario.GetHome(file, kThreeUnits.end());
  holder.SetPaused(true);
  EXPECT_LT(scenario.MeasureTime([&] { scenario.Write(file, kThreeUnits); }) / 1ms, 500);
  EXPECT_LT(scenario.MeasureTime([&] { scenario.Write(file, kThreeUnits); }) / 1ms, 20);
  holder.SetPaused(false);

  // The smaller groups and the other mark copy protect the write like the planned ones.
  for (const std::uint64_t offset : {0U, 2 * kStripeSize}) {
    ServerNode& home = scenario.GetHome(file, offset);
    home.ReplaceDrive({});
    home.Start();
    ASSERT_TRUE(scenario.RunUntilHealthy());
    EXPECT_EQ(scenario.Read(file, kThreeUnits, 1).size(), kThreeUnits.size);
  }
}

TEST(ClientTest, SizeQueryMissesOneServerButNotTwo) {
  Scenario scenario({.server_count = 4});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, {0, 100});
  scenario.GetHome(file, 0).SetPaused(true);
  EXPECT_EQ(scenario.GetSize(file, 1), 100U);
  scenario.GetHome(file, 2 * kStripeSize).SetPaused(true);
  EXPECT_EQ(scenario.Run(scenario.client(1).GetSize(file, 1s)).status().code(), ETIMEDOUT);
}

TEST(ClientTest, AWriteBelowATruncatedMarkSetsTheSize) {
  Scenario scenario({.redundancy = Redundancy::kNone});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, {4 * kStripeSize, 2 * kStripeSize}, 1);
  SF_EXPECT_OK(scenario.Run(scenario.client(1).Truncate(file, 1, kLongTimeout)));
  scenario.Write(file, {0, 2 * kStripeSize});
  EXPECT_EQ(scenario.GetSize(file, 1), 2 * kStripeSize);
}

TEST(ClientTest, WriteOfTwoSlicesToOneServerTakesOneCommit) {
  Scenario scenario(
      {.redundancy = Redundancy::kNone,
       .fabric = {.min_delay = 100us, .max_delay = 100us, .short_transfer_probability = 0},
       .drive = {.min_latency = 5ms, .max_latency = 5ms},
       .engine = {.slice_size_per_server = 2 * kStripeSize}});
  TrackedFile& file = scenario.CreateFile("/file", /*stripe_count=*/1);
  scenario.Write(file, {0, 1});
  const auto measure_write = [&](Extent extent) {
    return scenario.MeasureTime([&] { scenario.Write(file, extent); });
  };
  const Duration one_slice_time = measure_write({0, 2 * kStripeSize});
  EXPECT_LT(measure_write({0, 4 * kStripeSize}) / 1us, one_slice_time * 3 / 2 / 1us);
  EXPECT_EQ(scenario.GetSize(file, 1), 4 * kStripeSize);
}

TEST(ClientTest, SilentlyDeadConnectionIsReplaced) {
  Scenario scenario({.redundancy = Redundancy::kNone});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, {0, 100});
  scenario.fabric().HoldBytes(scenario.GetHome(file, 0).host(), scenario.clients()[0]->host());
  const Duration time = scenario.MeasureTime([&] { scenario.Write(file, {0, 200}); });
  EXPECT_LT(time / 1ms, (2 * scenario.config.engine.probe_interval + 1s) / 1ms);
}

TEST(ClientTest, WriteFollowsAServerToItsNewAddress) {
  Scenario scenario({});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, {0, 100});
  const ServerId home = scenario.GetHome(file, 0).id();
  scenario.servers()[home]->CutPower();
  scenario.ReplaceServer(home);
  scenario.Write(file, {50, 100});
  EXPECT_EQ(scenario.Read(file, {0, 1000}).size(), 150U);
}

TEST(ClientTest, IdleClientSendsNothing) {
  Scenario scenario({});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, {0, 16 * kStripeSize});
  scenario.Read(file, {0, 16 * kStripeSize});
  scenario.RunFor(1s);
  const std::string& host = scenario.clients()[0]->host();
  const std::uint64_t received_size = scenario.fabric().GetReceivedSize(host);
  scenario.RunFor(1min);
  EXPECT_EQ(scenario.fabric().GetReceivedSize(host), received_size);
}

TEST(ClientTest, TimeoutNamesTheServerAndTheCause) {
  Scenario scenario({});
  TrackedFile& file = scenario.CreateFile();
  ServerNode& home = scenario.GetHome(file, kStripeSize);
  home.Kill();
  const Status status = scenario.Run(scenario.client().Write(file, {{0, 4 * kStripeSize}}, 2s));
  EXPECT_EQ(status.code(), ETIMEDOUT);
  EXPECT_THAT(status.message(), HasSubstr(fmt::format("data on server {} at", home.id())));
  EXPECT_THAT(status.message(), HasSubstr("connection to"));
}

TEST(ClientTest, WriteDoesNotOutliveItsVersions) {
  Scenario scenario({.version_lifetime = 5s});
  TrackedFile& file = scenario.CreateFile();
  scenario.GetHome(file, 0).SetPaused(true);
  const Status status = scenario.Run(scenario.client().Write(file, {{0, 2 * kStripeSize}}, 1min));
  EXPECT_THAT(status.message(), HasSubstr("version_lifetime_ms=5000"));
}

TEST(ClientTest, ConcurrentEqualTruncatesShareCommits) {
  Scenario scenario({.client_count = 100});
  TrackedFile& file = scenario.CreateFile();
  scenario.Write(file, {0, 5000});
  const Duration single_time = scenario.MeasureTime(
      [&] { SF_EXPECT_OK(scenario.Run(scenario.client().Truncate(file, 4000, kLongTimeout))); });
  const Duration total_time = scenario.MeasureTime([&] {
    std::vector<std::shared_ptr<std::optional<Status>>> truncates;
    for (std::size_t rank = 0; rank < scenario.config.client_count; ++rank) {
      truncates.push_back(
          scenario.Start(scenario.client(rank).Truncate(file, 10, kLongTimeout), rank));
    }
    for (const auto& truncate : truncates) SF_EXPECT_OK(scenario.Wait(truncate));
  });
  EXPECT_LT(total_time / 1us, 15 * single_time / 1us);
  EXPECT_EQ(scenario.GetSize(file), 10U);
}

}  // namespace
}  // namespace stripeflow::simulation
