#include <algorithm>

#include "protocol/obsolete_messages.h"
#include "protocol/peer_messages.h"
#include "simulation/cluster/protection_audit.h"
#include "simulation/cluster/space_usage.h"
#include "simulation/cluster/store_contents.h"
#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

constexpr std::uint32_t kServerCount = 6;
constexpr std::uint64_t kRowSize = kServerCount * kStripeSize;
// One group.
constexpr Extent kTwoUnits = {0, 2 * kStripeSize};

// The version floor does not advance during a test, and no server fails over.
ClusterConfig MakeConfig() {
  return {.server_count = kServerCount,
          .lease_duration = 60s,
          .version_lifetime = 600min,
          .has_failover = false,
          .engine = {.avoids_stragglers = false}};
}

class ObsoleteExchangeTest : public testing::Test {
 protected:
  ObsoleteExchangeTest() { scenario_.RunFor(5s); }  // The sweep after the start is over.

  std::uint64_t CountPasses() {
    std::uint64_t count = 0;
    for (const auto& server : scenario_.servers())
      count += server->GetMetrics().redundancy.pass_count;
    return count;
  }
  std::vector<StoredFragment> ListFragments(ServerNode& home) {
    return *scenario_.Run(home.store()->ListFragments(file_.id(), {home.id()}, 1000));
  }
  template <typename Request>
  void Call(ServerNode& server, Request request) {
    SF_EXPECT_OK(
        scenario_.Run(scenario_.CallServer(server, request, scenario_.simulator.Now() + 1min)));
    scenario_.RunFor(2s);
  }
  // Acts as the holder of the first fragment of `home_`.
  void ReleaseFirstFragment() {
    const FragmentKey key = ListFragments(home_).at(0).entry.fragment.GetKey();
    Call(home_, ObsoleteRequest{.released_keys = {{file_.id(), key}}});
  }

  Scenario scenario_{MakeConfig()};
  TrackedFile& file_ = scenario_.CreateFile();
  ServerNode& home_ = scenario_.GetHome(file_, 0);
  ServerNode& mate_home_ = scenario_.GetHome(file_, kStripeSize);
};

TEST_F(ObsoleteExchangeTest, WholeOverwriteIsFreedWithoutAPass) {
  constexpr Extent kRange = {0, 256 * kRowSize};
  scenario_.Write(file_, kRange);
  scenario_.RunFor(5s);
  const SpaceUsage usage = MeasureSpaceUsage(scenario_);
  for (int round = 0; round < 3; ++round) {
    scenario_.Write(file_, kRange);
    scenario_.RunFor(20s);
    EXPECT_EQ(MeasureSpaceUsage(scenario_), usage);
  }
  EXPECT_EQ(CountPasses(), 0);
  SF_EXPECT_OK(AuditProtection(scenario_));
  scenario_.RepairDisk(home_, {});
  EXPECT_EQ(scenario_.Read(file_, kRange, 1).size(), kRange.size);
}

TEST_F(ObsoleteExchangeTest, OverwriteWithOtherCallBoundsIsFreedWithoutAPass) {
  constexpr Extent kRange = {0, 32 * kRowSize};
  const auto write_range = [&](std::uint64_t call_size) {
    for (std::uint64_t offset = 0; offset < kRange.size; offset += call_size) {
      scenario_.Write(file_, {offset, std::min(call_size, kRange.size - offset)});
    }
    scenario_.RunFor(1min);
  };
  write_range(2 * kRowSize + 1000);
  scenario_.Write(file_, kRange);
  scenario_.RunFor(1min);
  write_range(3 * kRowSize + 77);
  EXPECT_EQ(MeasureSpaceUsage(scenario_).fragment_bytes, kRange.size);
  EXPECT_EQ(CountPasses(), 0);
}

// The writer's groups are narrower than a pass could make them, but merging them would leave every
// later overwrite to the passes too.
TEST_F(ObsoleteExchangeTest, OnlyTheFirstOverwriteAfterARestartNeedsPasses) {
  const auto write_rows = [&] {
    for (std::uint64_t row = 0; row < 64; ++row) scenario_.Write(file_, {row * kRowSize, kRowSize});
    scenario_.RunFor(1min);
    EXPECT_EQ(MeasureSpaceUsage(scenario_).fragment_bytes, 64 * kRowSize);
  };
  write_rows();
  home_.Kill();
  home_.Start();
  ASSERT_TRUE(scenario_.RunUntilHealthy());
  write_rows();
  const std::uint64_t pass_count = CountPasses();
  EXPECT_GT(pass_count, 0);
  write_rows();
  EXPECT_EQ(CountPasses(), pass_count);
}

TEST_F(ObsoleteExchangeTest, GroupStaysWhileAMemberIsLive) {
  scenario_.Write(file_, kTwoUnits);
  scenario_.Write(file_, {0, kStripeSize});
  scenario_.RunFor(3s);
  EXPECT_EQ(ListFragments(home_).size(), 2);
  SF_EXPECT_OK(AuditProtection(scenario_));
  scenario_.RunFor(20s);
  EXPECT_EQ(ListFragments(home_).size(), 1);  // A pass has regrouped the live member.
  SF_EXPECT_OK(AuditProtection(scenario_));
}

TEST_F(ObsoleteExchangeTest, CollectorReleasesNoMemberWhileAnotherIsLive) {
  scenario_.Write(file_, kTwoUnits);
  const Fragment fragment = ListFragments(home_).at(0).entry.fragment;
  ASSERT_TRUE(fragment.planned_group);
  const PlannedGroup group = fragment.planned_group.value_or(PlannedGroup());
  const auto report_member = [&](ServerNode& home) {
    const FragmentKey key = ListFragments(home).at(0).entry.fragment.GetKey();
    Call(*scenario_.servers()[group.collector],
         ObsoleteRequest{.obsolete_members = {{{file_.id(), key}, group}}});
  };
  report_member(home_);
  report_member(home_);
  EXPECT_EQ(ListFragments(home_).size(), 1);
  report_member(mate_home_);
  EXPECT_EQ(ListFragments(home_).size(), 0);
  EXPECT_EQ(ListFragments(mate_home_).size(), 0);
}

TEST_F(ObsoleteExchangeTest, GroupStaysUntilItsReplacementHasParity) {
  scenario_.Write(file_, kTwoUnits);
  for (const auto& server : scenario_.servers()) {
    if (server.get() == &home_ || server.get() == &mate_home_) continue;
    scenario_.fabric().Partition("client0", server->host());
  }
  const auto write = scenario_.Start(scenario_.client().Write(file_, {kTwoUnits}, 10min));
  scenario_.RunFor(3s);
  EXPECT_EQ(ListFragments(home_).size(), 2);
  scenario_.RepairDisk(home_, {});
  EXPECT_EQ(scenario_.Read(file_, kTwoUnits, 1).size(), kTwoUnits.size);
  scenario_.fabric().HealAll();
  SF_EXPECT_OK(scenario_.Wait(write));
}

// The writer's first group may be on another holder, and have further members.
TEST_F(ObsoleteExchangeTest, ResentGroupReleasesNoMember) {
  for (const auto& server : scenario_.servers()) {
    if (server.get() != &home_) server->drive().options() = {.min_latency = 1s, .max_latency = 1s};
  }
  const auto write = scenario_.Start(scenario_.client().Write(file_, {{0, kStripeSize}}, 10min));
  scenario_.RunFor(500ms);
  for (const auto& server : scenario_.servers()) {
    scenario_.fabric().DropConnections("client0", server->host());
    server->drive().options() = {};
  }
  SF_EXPECT_OK(scenario_.Wait(write));
  scenario_.RunFor(2s);
  std::size_t resent_count = 0;
  for (const FileRecords& records : ListAllRecords(scenario_)) {
    for (const StoredGroup& stored : records.groups) {
      const Fragment& member = stored.group.members.front().fragment;
      if (member.holder_hint != kNoServer) continue;
      ++resent_count;
      Call(*scenario_.servers()[records.server],
           ObsoleteRequest{.obsolete_keys = {{file_.id(), member.GetKey()}}});
    }
  }
  EXPECT_GT(resent_count, 0);
  EXPECT_EQ(ListFragments(home_).size(), 1);
}

TEST_F(ObsoleteExchangeTest, HomeKeepsAReleasedFragmentThatAPassHasRegrouped) {
  scenario_.Write(file_, kTwoUnits);
  const ServerId holder = ListFragments(home_).at(0).entry.fragment.holder_hint;
  scenario_.RepairDisk(*scenario_.servers()[holder], {});
  ReleaseFirstFragment();
  EXPECT_EQ(ListFragments(home_).size(), 1);

  // A restart forgets which fragments those are.
  home_.Kill();
  home_.Start();
  ASSERT_TRUE(scenario_.RunUntilHealthy());
  ReleaseFirstFragment();
  EXPECT_EQ(ListFragments(home_).size(), 1);
}

// The parameters are `has_failover` and the number of stripe units in each write.
class UnavailableHolderTest : public testing::TestWithParam<std::tuple<bool, int>> {};

TEST_P(UnavailableHolderTest, OverwritesOfOtherServersAreFreedAndTheParityAfterItsReturn) {
  constexpr std::uint64_t kRowCount = 380;
  const std::uint64_t write_size = std::get<1>(GetParam()) * kStripeSize;
  ClusterConfig config = {.version_lifetime = 15min, .has_failover = std::get<0>(GetParam())};
  config.store.capacity = 24 * config.store.segment_size;
  const std::uint64_t row_size = config.server_count * kStripeSize;
  Scenario scenario(config);
  scenario.RunFor(5s);
  TrackedFile& file = scenario.CreateFile();
  const auto write_rows = [&] {
    for (std::uint64_t row = 0; row < kRowCount && !HasFailure(); ++row) {
      SF_EXPECT_OK(
          scenario.Run(scenario.client().Write(file, {{row * row_size, write_size}}, 10s)));
    }
    scenario.RunFor(5s);
  };
  write_rows();
  ServerNode& home = scenario.GetHome(file, 0);
  EXPECT_GT(home.GetStatus().space.used_bytes, 0.7 * home.GetStatus().space.capacity_bytes);
  ServerNode& holder = scenario.GetHome(file, row_size - 1);
  holder.SetPaused(true);
  scenario.RunFor(3 * config.lease_duration);
  EXPECT_EQ(scenario.GetView().IsActing(holder.id()), config.has_failover);
  write_rows();

  holder.SetPaused(false);
  scenario.RunFor(1min);
  ASSERT_TRUE(scenario.RunUntilHealthy());
  const SpaceUsage usage = MeasureSpaceUsage(scenario);
  EXPECT_EQ(usage.fragment_bytes, kRowCount * write_size);
  EXPECT_LE(usage.parity_bytes, kRowCount * kStripeSize);
  SF_EXPECT_OK(AuditProtection(scenario));
  scenario.RepairDisk(home, {});
  scenario.Read(file, {0, kRowCount * row_size}, 1);
}

INSTANTIATE_TEST_SUITE_P(, UnavailableHolderTest,
                         testing::Combine(testing::Bool(), testing::Values(1, 2)));

enum class HomeLoss : std::uint8_t { kBeforeReturn, kAtReturn, kForGood };

class ReturningHolderTest : public testing::TestWithParam<std::tuple<bool, HomeLoss>> {};

// The holder returns with groups whose members are freed, and with groups that have a live member.
TEST_P(ReturningHolderTest, LossOfAHomeLosesNoDataAndRestoresNoOldBytes) {
  constexpr std::uint64_t kRowCount = 60;
  const auto [has_failover, loss] = GetParam();
  Scenario scenario({.server_count = 5, .version_lifetime = 15min, .has_failover = has_failover});
  const std::uint64_t row_size = scenario.config.server_count * kStripeSize;
  scenario.RunFor(5s);
  TrackedFile& file = scenario.CreateFile();
  for (std::uint64_t row = 0; row < kRowCount; ++row) {
    scenario.Write(file, {row * row_size, 2 * kStripeSize});
  }
  scenario.RunFor(5s);
  ServerNode& home = scenario.GetHome(file, kStripeSize);
  ServerNode& holder = scenario.GetHome(file, row_size - 1);
  holder.SetPaused(true);
  scenario.RunFor(3 * scenario.config.lease_duration);
  for (std::uint64_t row = 0; row < kRowCount; ++row) {
    scenario.Write(file, {row * row_size, (1 + row % 2) * kStripeSize});
  }
  scenario.RunFor(10s);
  // The old units of the wholly overwritten rows are freed, except for the one whose replacement
  // planned the paused holder before the client knew of the pause.
  const auto fragments = scenario.Run(home.store()->ListFragments(file.id(), {}, 4 * kRowCount));
  EXPECT_LE(fragments->size(), kRowCount + 1);

  if (loss == HomeLoss::kForGood) {
    holder.SetPaused(false);
    // Two absent servers would only make the reads wait.
    while (scenario.GetView().IsActing(holder.id())) scenario.RunFor(10ms);
    home.CutPower();
    if (has_failover) scenario.Read(file, {0, kRowCount * row_size}, 1);
  }
  home.ReplaceDrive({});
  home.Start();
  if (loss == HomeLoss::kBeforeReturn) scenario.RunFor(5s);
  holder.SetPaused(false);
  scenario.Read(file, {0, kRowCount * row_size}, 1);
  ASSERT_TRUE(scenario.RunUntilHealthy());
  scenario.RunFor(1min);
  SF_EXPECT_OK(AuditProtection(scenario));
  EXPECT_EQ(MeasureSpaceUsage(scenario).fragment_bytes, 2 * kRowCount * kStripeSize);
  scenario.RepairDisk(scenario.GetHome(file, 0), {});
  scenario.Read(file, {0, kRowCount * row_size}, 1);
}

INSTANTIATE_TEST_SUITE_P(, ReturningHolderTest,
                         testing::Combine(testing::Bool(), testing::Values(HomeLoss::kBeforeReturn,
                                                                           HomeLoss::kAtReturn,
                                                                           HomeLoss::kForGood)));

// As on an overloaded host, some server is late at any time, but none for long.
TEST(OverloadedServersTest, OverwriteOfNearlyFullDisksKeepsMakingProgress) {
  constexpr std::uint64_t kWriterCount = 16;
  constexpr std::uint64_t kCallCount = 11;
  ClusterConfig config = {
      .server_count = 16, .lease_duration = 60s, .version_lifetime = 15min, .scan_page_size = 64};
  config.store.capacity = 24 * config.store.segment_size;
  const std::uint64_t call_size = 2 * config.server_count * kStripeSize;
  Scenario scenario(config);
  TrackedFile& file = scenario.CreateFile();
  std::uint64_t done_count = 0;
  const auto write_part = [&](std::uint64_t writer) -> Task<Status> {
    for (std::uint64_t index = 0; index < kCallCount; ++index, ++done_count) {
      const std::vector<Extent> extents(1, {(writer * kCallCount + index) * call_size, call_size});
      const Status status = co_await scenario.client().Write(file, extents, 10min);
      SF_EXPECT_OK(status);
    }
    co_return Status();
  };
  for (std::uint64_t writer = 0; writer < kWriterCount; ++writer) {
    SF_EXPECT_OK(scenario.Run(write_part(writer)));
  }
  const SpaceStatus space = scenario.servers()[0]->GetStatus().space;
  EXPECT_NEAR(1.0 * space.used_bytes / space.capacity_bytes, 0.8, 0.05);
  done_count = 0;
  for (std::uint64_t writer = 0; writer < kWriterCount; ++writer) {
    scenario.Start(write_part(writer));
  }
  simulator::Random& random = scenario.simulator.random();
  TimePoint progress_time = scenario.simulator.Now();
  std::vector<TimePoint> change_times(config.server_count, progress_time);
  while (done_count < kWriterCount * kCallCount) {
    for (const auto& server : scenario.servers()) {
      if (scenario.simulator.Now() < change_times[server->id()]) continue;
      server->SetPaused(random.Draw(0.35));
      change_times[server->id()] = scenario.simulator.Now() + random.GenerateBelow(1500) * 1ms;
    }
    const std::uint64_t previous_count = done_count;
    scenario.RunFor(20ms);
    if (done_count > previous_count) progress_time = scenario.simulator.Now();
    ASSERT_LT((scenario.simulator.Now() - progress_time) / 1s, 45) << "done_count=" << done_count;
  }
}

}  // namespace
}  // namespace stripeflow::simulation
