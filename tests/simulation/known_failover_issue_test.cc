#include <gtest/gtest-spi.h>

#include "simulation/cluster/store_contents.h"
#include "simulation/failover_fixture.h"
#include "support/test_helpers.h"

// Expected failures. Each shows an entry of docs/known-issues.md.
namespace stripeflow::simulation {
namespace {

class KnownFailoverIssueTest : public FailoverTest {
 protected:
  // Appends to the file until a write fails with ENOSPC.
  void FillFile() {
    scenario_->history.allowances().is_disk_full = true;
    Status status;
    for (std::uint64_t offset = kFileSize; status.ok(); offset += kFileSize) {
      status = scenario_->Run(scenario_->client().Write(*file_, {{offset, kFileSize}}, 10s));
    }
    ASSERT_EQ(status.code(), ENOSPC);
  }
};

TEST_F(KnownFailoverIssueTest, HungDiskDelaysNoWriteToAnotherServer) {
  config_.lease_duration = 30s;
  Start(kNeverRebuilds);
  GetServer(1).drive().options() = {.min_latency = 1min, .max_latency = 1min};
  const Duration delay = scenario_->MeasureTime([&] {
    for (std::uint64_t offset = 0; offset < kFileSize; offset += kStripeSize) {
      if (scenario_->GetHome(*file_, offset).id() == 0) scenario_->Write(*file_, {offset, 100});
    }
  });
  const std::int64_t delay_ms = delay / 1ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay_ms, 1000), "delay_ms");
}

TEST_F(KnownFailoverIssueTest, OldFileCanUseTheSpaceOfAddedServers) {
  config_.store.capacity = 2 * kMiB;
  Start(kNeverRebuilds);
  for (std::uint32_t index = 0; index < config_.server_count; ++index) scenario_->AddServer();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  FillFile();
  const std::uint64_t used_bytes = GetUsedBytes();
  const std::uint64_t old_capacity = config_.server_count * config_.store.capacity;
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(used_bytes, old_capacity), "used_bytes");
}

// Release 0.3.0 gave each narrow file the next three servers as its spares. Only files that happen
// to get such a layout are filled here.
TEST_F(KnownFailoverIssueTest, ReserveCoversTheNarrowFilesOfAnEarlierRelease) {
  config_.server_count = 16;
  config_.store.capacity = 4 * kMiB;
  config_.reserve_policy = ReservePolicy::kOn;
  Start(/*rebuild_delay=*/0s);
  std::map<ServerId, TrackedFile*> files;
  for (int index = 0; files.size() < config_.server_count; ++index) {
    ASSERT_LT(index, 20000);
    TrackedFile& file = scenario_->CreateFile(fmt::format("/narrow-{}", index), /*stripe_count=*/1);
    const std::vector<ServerId>& servers = file.handle.layout.servers;
    const auto is_next = [&](ServerId id) {
      return (id + config_.server_count - servers.front()) % config_.server_count < servers.size();
    };
    if (std::ranges::all_of(servers, is_next)) files.emplace(servers.front(), &file);
  }
  scenario_->history.allowances().is_disk_full = true;
  // Each file grows until it gets ENOSPC, so every server is full.
  for (std::uint64_t offset = 0; !files.empty(); offset += 8 * kStripeSize) {
    std::erase_if(files, [&](const auto& entry) {
      const Status status = scenario_->Run(
          scenario_->client().Write(*entry.second, {{offset, 8 * kStripeSize}}, 10s));
      EXPECT_TRUE(status.ok() || status.code() == ENOSPC) << status.message();
      return !status.ok();
    });
  }
  GetServer(1).CutPower();
  scenario_->RunFor(2min);
  ASSERT_TRUE(IsActing(1));
  const bool is_rebuilt = GetShard(1).is_rebuilt;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_rebuilt), "is_rebuilt");
}

TEST_F(KnownFailoverIssueTest, PartlyOverwrittenDataOfARebuiltShardIsTrimmed) {
  config_.server_count = 3;
  Start(/*rebuild_delay=*/0s);
  const ServerId home = scenario_->GetHome(*file_, 0).id();
  GetServer(home).CutPower();
  ASSERT_NO_FATAL_FAILURE(WaitForRebuild(home));
  const std::uint64_t initial_bytes = GetUsedBytes();
  for (std::uint64_t offset = 1; offset <= 32; ++offset) {
    scenario_->Write(*file_, {offset, kStripeSize - offset});
  }
  scenario_->RunFor(4 * config_.version_lifetime);
  const std::uint64_t used_bytes = GetUsedBytes();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(used_bytes, initial_bytes + 16 * kStripeSize), "used_bytes");
}

}  // namespace
}  // namespace stripeflow::simulation
