#pragma once

#include "simulation/scenario.h"

namespace stripeflow::simulation {

inline constexpr std::uint64_t kFileSize = 96 * kStripeSize;
inline constexpr Extent kWholeFile = {0, kFileSize};
inline constexpr Duration kNeverRebuilds = 1000min;

class FailoverTest : public testing::Test {
 protected:
  // Starts the cluster, and writes a file over all servers.
  void Start(Duration rebuild_delay) {
    config_.rebuild_delay = rebuild_delay;
    scenario_.emplace(config_);
    file_ = &scenario_->CreateFile();
    scenario_->Write(*file_, kWholeFile);
    scenario_->RunFor(2 * kHeartbeatInterval);
  }

  ServerNode& GetServer(ServerId id) { return *scenario_->servers()[id]; }
  ShardState GetShard(ServerId id) { return scenario_->GetView().FindServer(id)->shard; }
  bool IsActing(ServerId id) { return GetShard(id).acting_owner != kNoServer; }
  void WaitForFailover(ServerId id) {
    ASSERT_TRUE(scenario_->RunUntil([&] { return IsActing(id); }, 1min, "expected a failover"));
  }
  void WaitForRebuild(ServerId id) {
    ASSERT_TRUE(
        scenario_->RunUntil([&] { return GetShard(id).is_rebuilt; }, 5min, "expected a rebuild"));
  }

  // Of the servers that run.
  std::uint64_t GetUsedBytes() {
    std::uint64_t used_bytes = 0;
    for (const auto& server : scenario_->servers())
      used_bytes += server->GetStatus().space.used_bytes;
    return used_bytes;
  }

  void ExpectFileIntact() {
    const std::uint64_t size = scenario_->GetSize(*file_, 1);
    EXPECT_GT(size, 0);
    EXPECT_EQ(scenario_->Read(*file_, {0, size + 1}, 1).size(), size);
  }
  void ExpectAllCallsSucceed() {
    ExpectFileIntact();
    scenario_->Write(*file_, {kFileSize / 2 + 100, kFileSize});
    ExpectFileIntact();
    SF_EXPECT_OK(scenario_->Run(scenario_->client().Truncate(*file_, kFileSize - 7, kLongTimeout)));
    for (std::uint64_t index = 0; index < config_.server_count; ++index) {
      scenario_->Write(*file_, {kFileSize + index * kStripeSize, 100});
      ExpectFileIntact();
    }
  }
  void ExpectReadToTimeOut() {
    const auto bytes = scenario_->Run(scenario_->client().Read(*file_, {kWholeFile}, 40s));
    EXPECT_EQ(bytes.status().code(), ETIMEDOUT);
  }
  void ExpectOneLeaseOfDelay(const Callback& disable_server) {
    Start(kNeverRebuilds);
    disable_server();
    const Duration delay = scenario_->MeasureTime([&] { scenario_->Write(*file_, kWholeFile); });
    EXPECT_LT(delay / 1ms, (config_.lease_duration + 6s) / 1ms);
    EXPECT_TRUE(IsActing(1));
    ExpectAllCallsSucceed();
  }

  ClusterConfig config_ = {.server_count = 5};
  std::optional<Scenario> scenario_;
  TrackedFile* file_ = nullptr;
};

}  // namespace stripeflow::simulation
