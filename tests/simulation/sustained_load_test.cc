#include "protocol/peer_messages.h"
#include "simulation/scenario.h"

// Every background task must end although the clients never pause. Times are virtual.
namespace stripeflow::simulation {
namespace {

constexpr std::uint64_t kFileSize = 192 * kStripeSize;
constexpr std::size_t kFileCount = 12;
constexpr std::size_t kWriterCountPerFile = 2;
constexpr Duration kTaskTimeout = 40s;

class SustainedLoadTest : public testing::Test {
 protected:
  void StartCluster() {
    config_.store.capacity = 256 * kMiB;
    config_.drive = {.min_latency = 2ms, .max_latency = 10ms};
    config_.fabric.max_delay = 2ms;
    scenario_.emplace(config_);
    for (std::size_t index = 0; index < kFileCount; ++index) {
      files_.push_back(&scenario_->CreateFile(fmt::format("/file-{}", index)));
      scenario_->Write(*files_.back(), {0, kFileSize});
    }
  }

  // The load runs until the test ends. The wait lets reclamation jobs queue up.
  void StartOverwrites() {
    for (std::size_t index = 0; index < kFileCount * kWriterCountPerFile; ++index) {
      scenario_->clients()[0]->scope().Spawn(OverwriteForever(*files_[index % kFileCount]));
    }
    scenario_->RunFor(35s);
  }

  Task<> OverwriteForever(TrackedFile& file) {
    EventLoop& loop = scenario_->client().loop();
    while (true) {
      const std::uint64_t size = 1 + loop.GenerateRandom() % (3 * kStripeSize);
      std::vector<Extent> extents(1, {loop.GenerateRandom() % (kFileSize - size), size});
      const Status status = co_await scenario_->client().Write(file, extents, kLongTimeout);
      SF_EXPECT_OK(status);
      if (HasFailure()) co_return;
      co_await SleepFor(loop, 200ms);
    }
  }

  // The writes are sparse, so the offsets grow quickly and take little space.
  Task<> AppendForever(TrackedFile& file) {
    constexpr std::size_t kConcurrentWriteCount = 64;
    std::uint64_t offset = 0;
    const auto write_next = [&](std::size_t /*index*/) -> Task<> {
      std::vector<Extent> extents(1, {offset += 16 * kStripeSize, 16});
      const Status status = co_await scenario_->client().Write(file, extents, kLongTimeout);
      SF_EXPECT_OK(status);
    };
    while (!HasFailure()) {
      co_await ForEachConcurrently(kConcurrentWriteCount, kConcurrentWriteCount, write_next);
    }
  }

  Task<> CreateFilesForever() {
    for (std::size_t index = 0; !HasFailure(); ++index) {
      const std::string name = fmt::format("/new-{}", index);
      const auto file = co_await scenario_->client().Create(name, kStripeSize, 0, kLongTimeout);
      SF_EXPECT_OK(file);
      std::vector<Extent> extents(1, {0, config_.server_count * kStripeSize});
      const Status status = co_await scenario_->client().Write(**file, extents, kLongTimeout);
      SF_EXPECT_OK(status);
    }
  }

  ServerNode& GetServer(ServerId id) { return *scenario_->servers()[id]; }
  void ExpectWithinTimeout(const Function<bool()>& is_done, std::string_view goal) {
    EXPECT_TRUE(scenario_->RunUntil(is_done, kTaskTimeout, goal));
  }
  void ExpectRebuild(ServerId id) {
    ExpectWithinTimeout([&] { return scenario_->GetView().FindServer(id)->shard.is_rebuilt; },
                        "expected a rebuild");
  }
  void ExpectRepair() {
    ExpectWithinTimeout([&] { return scenario_->IsHealthy(); }, "expected the end of the repair");
  }
  void ExpectFilesSurviveTheLossOf(ServerId id) {
    GetServer(id).ReplaceDrive({});
    for (TrackedFile* file : files_)
      EXPECT_EQ(scenario_->Read(*file, {0, kFileSize}, 1).size(), kFileSize);
  }

  ClusterConfig config_ = {.server_count = 6, .rebuild_delay = 0s, .scan_page_size = 64};
  std::optional<Scenario> scenario_;
  std::vector<TrackedFile*> files_;
};

TEST_F(SustainedLoadTest, RebuildEndsAndCoversASecondLoss) {
  StartCluster();
  StartOverwrites();
  GetServer(1).CutPower();
  ExpectRebuild(1);
  ExpectFilesSurviveTheLossOf(2);
}

TEST_F(SustainedLoadTest, DrainEnds) {
  StartCluster();
  StartOverwrites();
  scenario_->Run(scenario_->SetEvacuating(1, true));
  ExpectRebuild(1);
  ExpectFilesSurviveTheLossOf(2);
}

TEST_F(SustainedLoadTest, RepairOfAnEmptyDiskEnds) {
  StartCluster();
  StartOverwrites();
  GetServer(1).ReplaceDrive({});
  GetServer(1).Start();
  ExpectRepair();
  ExpectFilesSurviveTheLossOf(2);
}

TEST_F(SustainedLoadTest, RepairAfterAPowerLossOnAllServersEnds) {
  StartCluster();
  StartOverwrites();
  for (const auto& server : scenario_->servers()) server->CutPower();
  for (const auto& server : scenario_->servers()) server->Start();
  ExpectRepair();
  ExpectFilesSurviveTheLossOf(2);
}

TEST_F(SustainedLoadTest, RepairAfterAReturnEnds) {
  config_.rebuild_delay = 10min;
  StartCluster();
  StartOverwrites();
  GetServer(1).CutPower();
  scenario_->RunFor(4 * config_.lease_duration);
  GetServer(1).Start();
  ExpectRepair();
  ExpectFilesSurviveTheLossOf(2);
}

TEST_F(SustainedLoadTest, RepairEndsBehindAFileThatGrowsFaster) {
  config_.server_count = 3;
  config_.scan_page_size = 16;
  config_.has_failover = false;
  config_.store.capacity = 256 * kMiB;
  config_.drive = {.min_latency = 2ms, .max_latency = 10ms};
  config_.fabric.max_delay = 2ms;
  scenario_.emplace(config_);
  scenario_->clients()[0]->scope().Spawn(AppendForever(scenario_->CreateFile()));
  scenario_->RunFor(2s);
  GetServer(1).ReplaceDrive({});
  GetServer(1).Start();
  EXPECT_TRUE(scenario_->RunUntil([&] { return scenario_->IsHealthy(); }, 3 * kTaskTimeout,
                                  "expected the end of the repair"));
}

TEST_F(SustainedLoadTest, RegroupingEnds) {
  config_.domain_count = 3;
  config_.starts_without_domains = true;
  StartCluster();
  StartOverwrites();
  for (const auto& server : scenario_->servers()) {
    server->Kill();
    server->options().failure_domain = config_.GetDomainName(server->id());
    server->Start();
  }
  ExpectRepair();
  ExpectWithinTimeout([&] { return scenario_->GetView().are_domains_protected; },
                      "expected the end of the regrouping");
  GetServer(5).ReplaceDrive({});
  ExpectFilesSurviveTheLossOf(2);
}

TEST_F(SustainedLoadTest, ScrubEndsWhileFilesAreCreatedFasterThanItReadsThem) {
  StartCluster();
  scenario_->clients()[0]->scope().Spawn(CreateFilesForever());
  std::optional<ScrubCursor> cursor = ScrubCursor();
  const TimePoint deadline = scenario_->simulator.Now() + kTaskTimeout;
  std::uint64_t verified_bytes = 0;
  while (cursor) {
    const auto reply =
        scenario_->Run(scenario_->CallServer(GetServer(0), ScrubRequest{*cursor}, deadline));
    ASSERT_TRUE(reply.ok()) << reply.status().message();
    verified_bytes += reply->counts.verified_bytes;
    cursor = reply->next;
  }
  EXPECT_GE(verified_bytes, kFileCount * kFileSize / config_.server_count);
}

}  // namespace
}  // namespace stripeflow::simulation
