#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenario.h"

// A small checkpoint whose calls take as long as a real one's. Times are virtual, so these tests
// can compare throughputs on any machine. The history checks every byte that is read.
namespace stripeflow::simulation {
namespace {

constexpr std::uint64_t kDiskRate = 2 * kMiB;
constexpr std::uint32_t kServerCount = 8;
constexpr std::uint64_t kCallSize = 4 * kServerCount * kStripeSize;
// The commit that is in progress when a disk slows down takes 2.5 s.
constexpr Duration kSettlingTime = 6s;
constexpr Duration kMeasuredTime = 4s;

ClusterConfig MakeConfig(Redundancy redundancy) {
  ClusterConfig config = {
      .server_count = kServerCount, .client_count = 48, .redundancy = redundancy};
  config.drive.bytes_per_second = kDiskRate;
  config.store.capacity = 128 * kMiB;
  config.store.segment_size = 1 * kMiB;
  config.store.read_cache_size = 2 * kMiB;
  config.flows = {.write_pool_size = 1 * kMiB, .read_pool_size = 512 * kKiB};
  return config;
}

// Each client writes or reads its own file, one call after another, until Stop.
class Checkpoint {
 public:
  explicit Checkpoint(const ClusterConfig& config, std::uint64_t seed = 1)
      : scenario_(config, seed) {
    for (std::size_t rank = 0; rank < config.client_count; ++rank) {
      files_.push_back(&scenario_.CreateFile(fmt::format("/rank-{}", rank)));
    }
    file_sizes_.resize(files_.size());
  }
  ~Checkpoint() { Stop(); }

  Scenario& scenario() { return scenario_; }
  ServerNode& straggler() { return *scenario_.servers()[3]; }
  void SetDiskRate(std::uint64_t rate) { straggler().drive().options().bytes_per_second = rate; }

  // The link of a healthy server is twice as fast as its disk.
  void LimitLink() { scenario_.fabric().SetBandwidth(straggler().host(), kDiskRate / 5); }
  void RemoveFaults() {
    SetDiskRate(kDiskRate);
    scenario_.fabric().SetBandwidth(straggler().host(), 0);
    straggler().SetSchedulingDelay(simulator::SimulatedLoop::kDefaultSchedulingDelay);
  }
  std::vector<ServerId> ListSlowServers() const {
    std::vector<ServerId> ids;
    for (const auto& server : scenario_.servers()) {
      const ServerStatus status = server->GetStatus();
      if (status.writes.load.IsSlow() || status.reads.load.IsSlow()) ids.push_back(server->id());
    }
    return ids;
  }

  void StartWriting() { StartRanks(&Checkpoint::WriteFile); }
  void StartReading() { StartRanks(&Checkpoint::ReadFile); }
  void Stop() {
    is_running_ = false;
    for (const auto& rank : std::exchange(ranks_, {})) SF_EXPECT_OK(scenario_.Wait(rank));
  }

  // Returns the fraction of the disks' total healthy rate, once the cluster has settled.
  double MeasureEfficiency() {
    scenario_.RunFor(kSettlingTime);
    const std::uint64_t initial_count = byte_count_;
    scenario_.RunFor(kMeasuredTime);
    return static_cast<double>(byte_count_ - initial_count) / (kMeasuredTime / 1s) /
           (kDiskRate * kServerCount);
  }

  std::uint64_t SumStatistic(std::uint64_t ClientStatistics::*field) {
    std::uint64_t sum = 0;
    for (const auto& node : scenario_.clients()) sum += node->client().statistics().*field;
    return sum;
  }

  void VerifyFiles() {
    for (std::size_t rank = 0; rank < files_.size(); rank += 8) {
      EXPECT_EQ(scenario_.Read(*files_[rank], {0, file_sizes_[rank]}).size(), file_sizes_[rank]);
    }
  }

 private:
  void StartRanks(Task<Status> (Checkpoint::*run)(std::size_t)) {
    is_running_ = true;
    for (std::size_t rank = 0; rank < files_.size(); ++rank) {
      ranks_.push_back(scenario_.Start((this->*run)(rank), rank));
    }
  }

  Task<Status> WriteFile(std::size_t rank) {
    for (; is_running_; byte_count_ += kCallSize) {
      const std::vector<Extent> extents = {{file_sizes_[rank], kCallSize}};
      SF_CO_RETURN_IF_ERROR(
          co_await scenario_.client(rank).Write(*files_[rank], extents, kLongTimeout));
      file_sizes_[rank] += kCallSize;
    }
    co_return Status();
  }

  Task<Status> ReadFile(std::size_t rank) {
    const std::size_t owner = (rank + 1) % files_.size();
    for (std::uint64_t offset = 0; is_running_; offset += kCallSize, byte_count_ += kCallSize) {
      const std::vector<Extent> extents = {{offset % file_sizes_[owner], kCallSize}};
      SF_CO_RETURN_IF_ERROR(
          co_await scenario_.client(rank).Read(*files_[owner], extents, kLongTimeout));
    }
    co_return Status();
  }

  Scenario scenario_;
  std::vector<TrackedFile*> files_;
  std::vector<std::uint64_t> file_sizes_;
  std::vector<std::shared_ptr<std::optional<Status>>> ranks_;
  std::uint64_t byte_count_ = 0;
  bool is_running_ = false;
};

class StragglerTest : public RedundancyTest {
 protected:
  // Returns the write throughput after `slow_down` as a fraction of that before.
  static double MeasureWriteRatio(Checkpoint& checkpoint, const Callback& slow_down) {
    checkpoint.StartWriting();
    const double healthy_efficiency = checkpoint.MeasureEfficiency();
    EXPECT_EQ(checkpoint.SumStatistic(&ClientStatistics::handoff_byte_count), 0U);
    slow_down();
    const double ratio = checkpoint.MeasureEfficiency() / healthy_efficiency;
    RecordProperty("ratio", fmt::format("{:.3f} of {:.3f}", ratio, healthy_efficiency));
    return ratio;
  }

  // The seven other disks and a tenth are 89% of eight; smaller parity groups cost up to 5% more.
  static constexpr double kMinRatio = 0.75;
  Checkpoint checkpoint_{MakeConfig(GetParam())};
};
SF_INSTANTIATE_REDUNDANCY_TEST(StragglerTest);

TEST_P(StragglerTest, SlowDiskKeepsItsShareAndRecovers) {
  EXPECT_GT(MeasureWriteRatio(checkpoint_, [&] { checkpoint_.SetDiskRate(kDiskRate / 10); }),
            kMinRatio);
  const auto get_home_size = [&] { return checkpoint_.straggler().GetStatus().writes.byte_count; };
  const std::uint64_t initial_home_size = get_home_size();
  checkpoint_.scenario().RunFor(2s);
  EXPECT_GT(get_home_size() - initial_home_size, kDiskRate / 10 / 2);

  checkpoint_.SetDiskRate(kDiskRate);
  checkpoint_.scenario().RunFor(kSettlingTime);
  const std::uint64_t handoff_size =
      checkpoint_.SumStatistic(&ClientStatistics::handoff_byte_count);
  checkpoint_.scenario().RunFor(1s);
  EXPECT_EQ(checkpoint_.SumStatistic(&ClientStatistics::handoff_byte_count), handoff_size);
  checkpoint_.Stop();
  checkpoint_.VerifyFiles();
}

TEST_P(StragglerTest, SlowLink) {
  EXPECT_GT(MeasureWriteRatio(checkpoint_, [&] { checkpoint_.LimitLink(); }), kMinRatio);
  checkpoint_.Stop();
  checkpoint_.VerifyFiles();
}

TEST_P(StragglerTest, OnlyTheSlowServerReportsThatItIsSlow) {
  const auto expect_detection = [&](const Callback& inject, Duration detection_time) {
    checkpoint_.scenario().RunFor(kSettlingTime);
    EXPECT_THAT(checkpoint_.ListSlowServers(), testing::IsEmpty());
    inject();
    checkpoint_.scenario().RunFor(detection_time);
    EXPECT_THAT(checkpoint_.ListSlowServers(), testing::ElementsAre(checkpoint_.straggler().id()));
    checkpoint_.RemoveFaults();
  };
  checkpoint_.StartWriting();
  expect_detection([&] { checkpoint_.SetDiskRate(kDiskRate / 10); }, 2s);
  expect_detection([&] { checkpoint_.LimitLink(); }, 2s);
  // The starved loop runs its 100 ms timer only about once a second.
  expect_detection([&] { checkpoint_.straggler().SetSchedulingDelay(200ms); }, 4s);
}

TEST_P(StragglerTest, PausedClientsMakeNoServerSlow) {
  Scenario& scenario = checkpoint_.scenario();
  checkpoint_.StartWriting();
  scenario.RunFor(2s);
  for (std::size_t index = 1; index < scenario.clients().size(); ++index) {
    scenario.clients()[index]->SetPaused(true);
  }
  for (int step = 0; step < 20; ++step) {
    scenario.RunFor(200ms);
    EXPECT_THAT(checkpoint_.ListSlowServers(), testing::IsEmpty());
  }
  for (const auto& client : scenario.clients()) client->SetPaused(false);
}

TEST_P(StragglerTest, TwoSlowDisks) {
  const auto slow_down = [&] {
    checkpoint_.SetDiskRate(kDiskRate / 10);
    checkpoint_.scenario().servers()[6]->drive().options().bytes_per_second = kDiskRate / 10;
  };
  // Six disks and two tenths are 78% of eight.
  EXPECT_GT(MeasureWriteRatio(checkpoint_, slow_down), 0.6);
  checkpoint_.Stop();
  checkpoint_.VerifyFiles();
}

TEST_P(StragglerTest, DiskThatIsSlowFromTheStart) {
  checkpoint_.SetDiskRate(kDiskRate / 10);
  checkpoint_.StartWriting();
  const double efficiency = checkpoint_.MeasureEfficiency();
  RecordProperty("ratio", fmt::format("{:.3f}", efficiency));
  EXPECT_GT(efficiency, 0.55);
}

// All ranks of a job are on one host.
class SingleClientTest : public testing::Test {
 protected:
  // Writes a file for each rank, and returns the servers that were slow at any time.
  std::set<ServerId> WriteAndListSlowServers(int rank_count) {
    std::vector<TrackedFile*> files;
    while (std::ssize(files) < rank_count)
      files.push_back(&scenario_.CreateFile(fmt::format("/{}", files.size())));
    std::vector<std::shared_ptr<std::optional<Status>>> ranks;
    for (TrackedFile* file : files) ranks.push_back(scenario_.Start(WriteFile(*file)));
    std::set<ServerId> ids;
    while (!std::ranges::all_of(ranks, [](const auto& rank) { return rank->has_value(); })) {
      scenario_.RunFor(200ms);
      for (const ServerId id : checkpoint_.ListSlowServers()) ids.insert(id);
    }
    for (const auto& rank : ranks) SF_EXPECT_OK(**rank);
    return ids;
  }

  Task<Status> WriteFile(TrackedFile& file) {
    for (std::uint64_t offset = 0; offset < call_count_ * call_size_; offset += call_size_) {
      const std::vector<Extent> extents = {{offset, call_size_}};
      SF_CO_RETURN_IF_ERROR(co_await scenario_.client().Write(file, extents, kLongTimeout));
    }
    co_return Status();
  }

  Checkpoint checkpoint_{MakeConfig(Redundancy::kParity)};
  Scenario& scenario_ = checkpoint_.scenario();
  std::uint64_t call_size_ = kCallSize;
  std::uint64_t call_count_ = 4;
};

TEST_F(SingleClientTest, ClientWithASlowLinkMakesNoServerSlow) {
  scenario_.fabric().SetBandwidth(scenario_.clients()[0]->host(), 1 * kMiB);
  EXPECT_THAT(WriteAndListSlowServers(60), testing::IsEmpty());
}

TEST_F(SingleClientTest, ClientThatIsShortOfCpuTimeMakesNoServerSlow) {
  scenario_.clients()[0]->SetSchedulingDelay(30ms);
  EXPECT_THAT(WriteAndListSlowServers(60), testing::IsEmpty());
}

TEST_F(SingleClientTest, ServerWithASlowLinkIsStillFound) {
  checkpoint_.LimitLink();
  EXPECT_THAT(WriteAndListSlowServers(200), testing::ElementsAre(checkpoint_.straggler().id()));
}

TEST_F(SingleClientTest, ServerWithASlowLinkIsFoundAlthoughItsBacklogDrainsAfterEachCall) {
  call_size_ = 2 * kMiB;
  call_count_ = 24;
  checkpoint_.LimitLink();
  EXPECT_THAT(WriteAndListSlowServers(1), testing::ElementsAre(checkpoint_.straggler().id()));
}

TEST(StragglerSwitchTest, WithoutAvoidanceTheSlowDiskSetsTheThroughput) {
  ClusterConfig config = MakeConfig(Redundancy::kNone);
  config.engine.avoids_stragglers = false;
  Checkpoint checkpoint(config);
  checkpoint.SetDiskRate(kDiskRate / 10);
  checkpoint.StartWriting();
  EXPECT_LT(checkpoint.MeasureEfficiency(), 0.2);
  EXPECT_EQ(checkpoint.SumStatistic(&ClientStatistics::handoff_byte_count), 0U);
}

// The parameter is the seed.
class StragglerReadTest : public testing::TestWithParam<int> {
 protected:
  // Returns the restart throughput after `slow_down` as a fraction of that before.
  double MeasureReadRatio(const Callback& slow_down) {
    checkpoint_.StartWriting();
    checkpoint_.scenario().RunFor(6s);
    checkpoint_.Stop();
    checkpoint_.StartReading();
    const double healthy_efficiency = checkpoint_.MeasureEfficiency();
    EXPECT_EQ(checkpoint_.SumStatistic(&ClientStatistics::reconstructed_byte_count), 0U);
    slow_down();
    const double ratio = checkpoint_.MeasureEfficiency() / healthy_efficiency;
    RecordProperty("ratio", fmt::format("{:.3f} of {:.3f}", ratio, healthy_efficiency));
    return ratio;
  }

  Checkpoint checkpoint_{MakeConfig(Redundancy::kParity), static_cast<std::uint64_t>(GetParam())};
};
INSTANTIATE_TEST_SUITE_P(, StragglerReadTest, testing::Range(1, 9));

TEST_P(StragglerReadTest, RestartReconstructsAroundASlowDisk) {
  EXPECT_GT(MeasureReadRatio([&] { checkpoint_.SetDiskRate(kDiskRate / 10); }), 0.7);
}

TEST_P(StragglerReadTest, RestartReconstructsAroundASlowLink) {
  EXPECT_GT(MeasureReadRatio([&] { checkpoint_.LimitLink(); }), 0.7);
}

// An expected failure: one parity cannot replace two members of a group.
TEST(KnownStragglerIssueTest, RestartReconstructsAroundThreeSlowDisks) {
  Checkpoint checkpoint(MakeConfig(Redundancy::kParity));
  checkpoint.StartWriting();
  checkpoint.scenario().RunFor(5s);
  checkpoint.Stop();
  for (const ServerId id : {1, 3, 6}) {
    checkpoint.scenario().servers()[id]->drive().options().bytes_per_second = kDiskRate / 10;
  }
  checkpoint.StartReading();
  const double efficiency = checkpoint.MeasureEfficiency();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(efficiency, 0.3), "efficiency");
}

// An expected failure. The seven other disks and 60% of one are 95% of eight.
TEST(KnownStragglerIssueTest, CheckpointBypassesADiskAboveHalfOfItsRate) {
  Checkpoint checkpoint(MakeConfig(Redundancy::kNone));
  checkpoint.SetDiskRate(kDiskRate * 6 / 10);
  checkpoint.StartWriting();
  const double efficiency = checkpoint.MeasureEfficiency();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(efficiency, 0.75), "efficiency");
}

TEST(StragglerCatchUpTest, ALateCatchUpDoesNotMakeAServerSlow) {
  Checkpoint checkpoint(MakeConfig(Redundancy::kParity));
  Scenario& scenario = checkpoint.scenario();
  checkpoint.StartWriting();
  scenario.RunFor(2s);
  checkpoint.Stop();
  for (const auto& server : scenario.servers()) server->Kill();
  scenario.fabric().Partition(checkpoint.straggler().host(), scenario.servers()[0]->host());
  for (const auto& server : scenario.servers()) server->Start();
  checkpoint.StartReading();
  for (int step = 0; step < 80; ++step) {
    if (step == 40) scenario.fabric().HealAll();
    scenario.RunFor(100ms);
    ASSERT_THAT(checkpoint.ListSlowServers(), testing::IsEmpty());
  }
}

}  // namespace
}  // namespace stripeflow::simulation
