#include "simulation/failover_fixture.h"
#include "support/test_helpers.h"

// Expected failures. Each shows an entry of docs/known-issues.md about delays or space.
namespace stripeflow::simulation {
namespace {

void ExpectKnownBug(bool has_bug) {
  test::ExpectKnownFailure(has_bug, /*failure=*/true, /*success=*/false);
}

class KnownAvailabilityIssueTest : public FailoverTest {
 protected:
  Duration MeasureWrite() {
    return scenario_->MeasureTime([&] { scenario_->Write(*file_, kWholeFile); });
  }
  // Appends calls of `call_size` until one gets ENOSPC or the file has `max_size`. Returns its
  // size.
  std::uint64_t FillFile(TrackedFile& file, std::uint64_t call_size,
                         std::uint64_t max_size = UINT64_MAX) {
    scenario_->history.allowances().is_disk_full = true;
    std::uint64_t size = 0;
    for (; size < max_size; size += call_size) {
      const Status status =
          scenario_->Run(scenario_->client().Write(file, {{size, call_size}}, kLongTimeout));
      if (status.ok()) continue;
      EXPECT_EQ(status.code(), ENOSPC) << status.message();
      break;
    }
    return size;
  }
  void UseDefaultLeases() {
    config_.lease_duration = 10s;
    config_.failover_timeout = {};
  }
};

TEST_F(KnownAvailabilityIssueTest, TwoNeighboringDomainsFailOverBeforeTheirLeasesEnd) {
  config_ = {.server_count = 6, .parity_count = 2};
  UseDefaultLeases();
  Start(kNeverRebuilds);
  scenario_->RunFor(5s);
  for (const ServerId id : {1, 2}) GetServer(id).CutPower();
  ExpectKnownBug(MeasureWrite() > 8s);
}

TEST_F(KnownAvailabilityIssueTest, ServerThatKeepsRestartingLosesItsShard) {
  UseDefaultLeases();
  Start(kNeverRebuilds);
  for (int count = 0; count < 30 && !IsActing(1); ++count) {
    GetServer(1).Kill();
    scenario_->RunFor(1s);
    GetServer(1).Start();
    MeasureWrite();
  }
  ExpectKnownBug(!IsActing(1));
}

TEST_F(KnownAvailabilityIssueTest, PausedActingOwnerDelaysNoReadOfADrainedShard) {
  UseDefaultLeases();
  Start(kNeverRebuilds);
  const ServerId home = scenario_->GetHome(*file_, 0).id();
  scenario_->Run(scenario_->SetEvacuating(home, true));
  ASSERT_NO_FATAL_FAILURE(WaitForRebuild(home));
  scenario_->RunFor(5s);
  ExpectFileIntact();
  GetServer(GetShard(home).acting_owner).SetPaused(true);
  ExpectKnownBug(scenario_->MeasureTime([&] { scenario_->Read(*file_, {0, kStripeSize}); }) > 3s);
}

TEST_F(KnownAvailabilityIssueTest, TruncateDoesNotWaitForTheLostActingOwnerOfASpare) {
  Start(kNeverRebuilds);
  GetServer(1).CutPower();
  WaitForFailover(1);
  TrackedFile& file = scenario_->CreateFile("/new");
  ASSERT_EQ(file.handle.layout.servers.back(), 1);
  scenario_->Write(file, kWholeFile);
  GetServer(GetShard(1).acting_owner).CutPower();
  ExpectKnownBug(scenario_->Run(scenario_->client().Truncate(file, 1, 1min)).code() == ETIMEDOUT);
}

TEST_F(KnownAvailabilityIssueTest, PoolsThatFormBesideAnAbsentHostEachTolerateALoss) {
  config_ = {.server_count = 7, .pool_limits = {4, 4}};
  Start(kNeverRebuilds);
  GetServer(0).CutPower();
  WaitForFailover(0);
  SF_EXPECT_OK(scenario_->Run(scenario_->client().Move("/file", kNoName, kLongTimeout)));
  scenario_->AddServer();
  scenario_->RunFor(1min);
  const ClusterView view = scenario_->GetView();
  const auto other = std::ranges::find_if(view.servers, [&](const ServerInfo& server) {
    return server.pool != view.GetPool(0) && server.id != GetShard(0).acting_owner;
  });
  ASSERT_NE(other, view.servers.end());
  GetServer(other->id).CutPower();
  scenario_->RunFor(1min);
  ExpectKnownBug(!IsActing(other->id));
}

// The server that starts a region's pass early is chosen among all, not among those of the file.
TEST_F(KnownAvailabilityIssueTest, OverwrittenDataOfANarrowFileIsFreedAtAQuarterOfTheFreeSpace) {
  config_ = {.server_count = 8, .redundancy = Redundancy::kNone};
  config_.store.capacity = 4 * kMiB;
  scenario_.emplace(config_);
  TrackedFile& file = scenario_->CreateFile("/narrow", /*stripe_count=*/1);
  ServerNode& home = scenario_->GetHome(file, 0);
  const std::uint64_t region_size = config_.scan_page_size / 2 * config_.chunk_size;
  const auto measure_max_used_bytes = [&](std::uint64_t region) {
    std::uint64_t max_used_bytes = 0;
    for (int count = 0; count < 200; ++count) {
      scenario_->Write(file, {region * region_size, 4 * kStripeSize});
      scenario_->RunFor(10ms);
      max_used_bytes = std::max(max_used_bytes, home.GetStatus().space.used_bytes);
    }
    scenario_->RunFor(1min);
    return max_used_bytes;
  };
  std::set<std::uint64_t> peaks;
  for (std::uint64_t region = 0; region < config_.server_count; ++region)
    peaks.insert(measure_max_used_bytes(region));
  ExpectKnownBug(*peaks.rbegin() > 1.3 * *peaks.begin());
}

// A call of 6 units is one group on 8 domains, and two on 7.
TEST_F(KnownAvailabilityIssueTest, CheckpointWithTwoParitiesFitsAfterTheLossOfAHost) {
  constexpr std::uint64_t kCallSize = 6 * kStripeSize;
  config_ = {.server_count = 8, .parity_count = 2, .reserve_policy = ReservePolicy::kOn};
  config_.store.capacity = 4 * kMiB;
  Start(/*rebuild_delay=*/0s);
  SF_EXPECT_OK(scenario_->Run(scenario_->client().Move("/file", kNoName, kLongTimeout)));
  const std::uint64_t capacity = 8 * GetServer(0).GetStatus().space.capacity_bytes;
  const std::uint64_t size = capacity * 9 / 10 * 6 / 8;
  GetServer(1).CutPower();
  ASSERT_NO_FATAL_FAILURE(WaitForRebuild(1));
  scenario_->RunFor(3s);
  ExpectKnownBug(FillFile(scenario_->CreateFile("/checkpoint"), kCallSize, size) < size);
}

// Each file is one group over all servers, which the rebuild replaces by two.
TEST_F(KnownAvailabilityIssueTest, ClusterWithTwoParitiesKeepsItsFreeSpaceThroughARebuild) {
  config_ = {.server_count = 8, .parity_count = 2, .reserve_policy = ReservePolicy::kOn};
  config_.store.capacity = 2 * kMiB;
  Start(/*rebuild_delay=*/0s);
  const std::uint64_t capacity = 8 * GetServer(0).GetStatus().space.capacity_bytes;
  for (int index = 0; GetUsedBytes() < capacity * 88 / 100 && !HasFailure(); ++index)
    scenario_->Write(scenario_->CreateFile(fmt::format("/{}", index)), {0, 6 * kStripeSize});
  GetServer(1).CutPower();
  ASSERT_NO_FATAL_FAILURE(WaitForRebuild(1));
  scenario_->RunFor(3s);
  const std::uint64_t size = capacity / 25;
  ExpectKnownBug(FillFile(scenario_->CreateFile("/new"), 5 * kStripeSize, size) < size);
}

// The file gets three of the four servers, and its rebuild only two.
TEST_F(KnownAvailabilityIssueTest, ReserveCoversTheFilesFromBetweenALossAndItsFailover) {
  config_ = {.server_count = 4, .reserve_policy = ReservePolicy::kOn};
  config_.store.capacity = 4 * kMiB;
  UseDefaultLeases();
  Start(/*rebuild_delay=*/0s);
  GetServer(0).Kill();
  scenario_->RunFor(1s);
  TrackedFile& file = scenario_->CreateFile("/new");
  ASSERT_FALSE(IsActing(0));
  GetServer(0).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  FillFile(file, kFileSize / 4);
  GetServer(1).CutPower();
  scenario_->RunFor(2min);
  ASSERT_TRUE(IsActing(1));
  ExpectKnownBug(!GetShard(1).is_rebuilt);
}

}  // namespace
}  // namespace stripeflow::simulation
