#include "simulation/scenario.h"
#include "support/test_helpers.h"

namespace stripeflow::simulation {
namespace {

constexpr std::uint64_t kFileSize = 60 * kStripeSize;

class RebuildReserveTest : public testing::Test {
 protected:
  RebuildReserveTest() { config_.store.capacity = 4 * kMiB; }

  // Writes new files until the cluster refuses one, which it deletes.
  void FillCluster(std::uint64_t file_size = kFileSize) {
    while (true) {
      const std::string name = fmt::format("/file-{}", name_count_++);
      TrackedFile& file = scenario_->CreateFile(name);
      scenario_->history.allowances().is_disk_full = true;
      const Status status = scenario_->Run(scenario_->client().Write(file, {{0, file_size}}, 10s));
      if (!status.ok()) {
        EXPECT_EQ(status.code(), ENOSPC) << status.message();
        return RemoveFile(name);
      }
      files_.emplace(name, &file);
    }
  }
  void RemoveFile(const std::string& name) {
    SF_EXPECT_OK(scenario_->Run(scenario_->client().Move(name, kNoName, kLongTimeout)));
    files_.erase(name);
  }
  void RemoveFiles(std::size_t count) {
    for (; count > 0; --count) RemoveFile(std::string(files_.begin()->first));
    scenario_->RunFor(5s);
  }
  void ExpectFilesIntact() {
    for (const auto& [name, file] : files_)
      EXPECT_EQ(scenario_->Read(*file, {0, kFileSize}, 1).size(), kFileSize);
  }
  ServerNode& GetServer(ServerId id) { return *scenario_->servers()[id]; }
  void CutPowerOfDomain(ServerId first) {
    for (const ServerId id : scenario_->ListDomain(first)) GetServer(id).CutPower();
  }
  void WaitForRebuild(ServerId id) {
    const auto is_rebuilt = [&] { return scenario_->GetView().FindServer(id)->shard.is_rebuilt; };
    ASSERT_TRUE(scenario_->RunUntil(is_rebuilt, 5min, "expected a rebuild"));
  }
  void WaitForRebuildOfDomain(ServerId first) {
    for (const ServerId id : scenario_->ListDomain(first))
      ASSERT_NO_FATAL_FAILURE(WaitForRebuild(id));
  }
  void RestartServers() {
    for (const auto& server : scenario_->servers()) {
      server->Kill();
      server->Start();
      scenario_->RunFor(3s);
    }
  }
  // Returns the size of `file` before the write that fails.
  std::uint64_t AppendUntilFull(TrackedFile& file, std::uint64_t size) {
    scenario_->history.allowances().is_disk_full = true;
    while (scenario_->Run(scenario_->client().Write(file, {{size, kFileSize}}, 10s)).ok())
      size += kFileSize;
    return size;
  }
  // Fills 4 hosts of 2 disks with the returned file, and drains server 0 onto server 4.
  TrackedFile& DrainOneOfTwoDisks(double fill_fraction) {
    config_.server_count = 8;
    config_.domain_count = 4;
    scenario_.emplace(config_);
    scenario_->RunFor(3s);
    TrackedFile& file = scenario_->CreateFile();
    const double limit = fill_fraction * GetServer(0).GetStatus().space.capacity_bytes;
    for (std::uint64_t size = 0; GetServer(0).GetStatus().space.used_bytes < limit;
         size += kFileSize) {
      scenario_->Write(file, {size, kFileSize});
    }
    scenario_->Run(scenario_->SetEvacuating(0, true));
    WaitForRebuild(0);
    return file;
  }

  ClusterConfig config_ = {
      .server_count = 5, .rebuild_delay = 20s, .reserve_policy = ReservePolicy::kAuto};
  std::optional<Scenario> scenario_;
  std::map<std::string, TrackedFile*> files_;
  std::size_t name_count_ = 0;
};

TEST_F(RebuildReserveTest, ClusterThatWasFilledWithoutOneServerIsRebuiltAfterItsReturn) {
  scenario_.emplace(config_);
  CutPowerOfDomain(0);
  ASSERT_NO_FATAL_FAILURE(WaitForRebuildOfDomain(0));
  scenario_->RunFor(5s);
  FillCluster();
  GetServer(0).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  CutPowerOfDomain(2);
  ASSERT_NO_FATAL_FAILURE(WaitForRebuildOfDomain(2));
  ExpectFilesIntact();
}

TEST_F(RebuildReserveTest, ClusterThatWasFilledBeforeARebuildIsRebuiltAfterTheServersReturn) {
  config_.rebuild_delay = 5min;
  scenario_.emplace(config_);
  CutPowerOfDomain(0);
  scenario_->RunFor(20s);
  FillCluster();
  ASSERT_TRUE(scenario_->GetView().FindServer(0)->HasAbsentDisk());
  GetServer(0).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  CutPowerOfDomain(2);
  scenario_->RunFor(config_.rebuild_delay);
  ASSERT_NO_FATAL_FAILURE(WaitForRebuildOfDomain(2));
  ExpectFilesIntact();
}

TEST_F(RebuildReserveTest, ClusterThatClientsHaveFilledIsRebuiltAndSurvivesASecondLoss) {
  for (const auto& [server_count, domain_count] : {std::pair(3, 0), {4, 0}, {7, 0}, {8, 4}}) {
    config_.server_count = server_count;
    config_.domain_count = domain_count;
    files_.clear();
    scenario_.emplace(config_);
    FillCluster();
    const SpaceStatus space = GetServer(0).GetStatus().space;
    EXPECT_LT(space.available_bytes, space.capacity_bytes / 8);
    EXPECT_GT(space.reserved_bytes, space.capacity_bytes / 8);
    CutPowerOfDomain(0);
    FillCluster();
    ASSERT_NO_FATAL_FAILURE(WaitForRebuildOfDomain(0));
    CutPowerOfDomain(1);
    ExpectFilesIntact();
  }
}

// The only group of each file spans all servers, so the rebuild replaces it by two.
TEST_F(RebuildReserveTest, ClusterThatIsFullOfSmallFilesIsRebuilt) {
  scenario_.emplace(config_);
  FillCluster((config_.server_count - 1) * kStripeSize);
  CutPowerOfDomain(0);
  WaitForRebuildOfDomain(0);
}

// Once the small disks are full, new files use only the large ones, and are rebuilt on those.
TEST_F(RebuildReserveTest, FullClusterWithUnequalDisksIsRebuilt) {
  config_.server_count = 6;
  scenario_.emplace(config_);
  for (const ServerId id : {0, 1, 2}) {
    GetServer(id).Kill();
    GetServer(id).store_options().capacity *= 3;
    GetServer(id).Start();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
  }
  for (int round = 0; round < 2; ++round) {
    scenario_->RunFor(10s);  // The servers report their space.
    FillCluster();
  }
  ASSERT_GT(GetServer(0).GetStatus().space.used_bytes,
            2 * GetServer(3).GetStatus().space.used_bytes);
  CutPowerOfDomain(0);
  WaitForRebuildOfDomain(0);
}

TEST_F(RebuildReserveTest, ReturnAfterAShortAbsenceDoesNotReleaseTheReserve) {
  config_.rebuild_delay = 1000min;
  scenario_.emplace(config_);
  FillCluster();
  const std::uint64_t reserved_bytes = GetServer(1).GetStatus().space.reserved_bytes;
  CutPowerOfDomain(0);
  scenario_->RunFor(10s);
  GetServer(0).drive().options() = {.min_latency = 200ms, .max_latency = 200ms};
  GetServer(0).Start();
  for (int step = 0; step < 600; ++step) {
    scenario_->RunFor(100ms);
    ASSERT_GT(GetServer(1).GetStatus().space.reserved_bytes, reserved_bytes / 2);
  }
  EXPECT_TRUE(scenario_->IsHealthy());
}

TEST_F(RebuildReserveTest, NewDataUsesTheReserveThatTheRebuildDoesNotNeed) {
  config_.rebuild_delay = 1000min;
  scenario_.emplace(config_);
  FillCluster();
  const std::size_t file_count = files_.size();
  CutPowerOfDomain(0);
  scenario_->RunFor(20s);
  RemoveFiles(file_count);
  TrackedFile& file = scenario_->CreateFile("/checkpoint");
  for (std::size_t index = 0; index < file_count * 7 / 8; ++index) {
    scenario_->Write(file, {index * kFileSize, kFileSize});
  }
}

TEST_F(RebuildReserveTest, RebuildTakesNoSpaceFromClientsAndResumesAfterAPowerLoss) {
  scenario_.emplace(config_);
  FillCluster();
  RemoveFiles(files_.size() / 8);
  for (const auto& server : scenario_->servers())
    server->drive().options().bytes_per_second = 256 * kKiB;
  const SpaceStatus initial = GetServer(1).GetStatus().space;
  CutPowerOfDomain(0);
  const auto has_used_the_reserve = [&] {
    const SpaceStatus space = GetServer(1).GetStatus().space;
    return space.copied_bytes > 0 && space.used_bytes > initial.capacity_bytes;
  };
  ASSERT_TRUE(scenario_->RunUntil(has_used_the_reserve, 5min, "expected most of a rebuild"));
  for (ServerId id = 1; id < config_.server_count; ++id) {
    GetServer(id).CutPower();
    GetServer(id).Start();
  }
  scenario_->Write(scenario_->CreateFile("/during"), {0, kFileSize / 2});
  ASSERT_FALSE(scenario_->GetView().FindServer(0)->shard.is_rebuilt);
  WaitForRebuildOfDomain(0);
  scenario_->Write(scenario_->CreateFile("/after"), {0, kFileSize});
  ExpectFilesIntact();
}

TEST_F(RebuildReserveTest, DivisionIntoPoolsKeepsTheCapacityUntilTheOldFilesAreDeleted) {
  config_.server_count = 7;
  config_.pool_limits = {4, 4};
  scenario_.emplace(config_);
  FillCluster();
  RemoveFiles(files_.size() / 8);
  const std::uint64_t capacity = GetServer(0).GetStatus().space.capacity_bytes;
  scenario_->history.allowances().is_disk_full = false;
  scenario_->AddServer();
  const auto is_divided = [&] { return scenario_->GetView().pool_links.size() == 2; };
  ASSERT_TRUE(scenario_->RunUntil(is_divided, 1min, "expected two pools"));
  scenario_->RunFor(5s);
  scenario_->Write(*files_.begin()->second, {kFileSize, kFileSize});
  RemoveFiles(files_.size());
  scenario_->RunFor(30s);
  EXPECT_LT(GetServer(0).GetStatus().space.capacity_bytes, capacity * 7 / 8);
}

TEST_F(RebuildReserveTest, AddedServerIsRebuiltAfterNewFilesHaveFilledIt) {
  config_.server_count = 8;
  scenario_.emplace(config_);
  FillCluster();
  for (int count = 0; count < 3; ++count) scenario_->AddServer();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  scenario_->RunFor(10s);
  FillCluster();
  const SpaceStatus space = GetServer(10).GetStatus().space;
  ASSERT_LT(space.available_bytes, space.capacity_bytes / 4);
  CutPowerOfDomain(10);
  ASSERT_NO_FATAL_FAILURE(WaitForRebuildOfDomain(10));
  ExpectFilesIntact();
}

TEST_F(RebuildReserveTest, OldServerIsRebuiltAfterNewFilesHaveFilledTheGrownCluster) {
  config_.server_count = 4;
  scenario_.emplace(config_);
  FillCluster();
  RemoveFiles(files_.size() / 8);
  for (int count = 0; count < 6; ++count) scenario_->AddServer();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  scenario_->RunFor(10s);
  FillCluster();
  CutPowerOfDomain(0);
  ASSERT_NO_FATAL_FAILURE(WaitForRebuildOfDomain(0));
  ExpectFilesIntact();
}

TEST_F(RebuildReserveTest, LargerReserveEndsWithTheFilesFromBeforeAnAddition) {
  config_.server_count = 4;
  scenario_.emplace(config_);
  FillCluster();
  const auto get_capacity = [&](ServerId id) {
    return GetServer(id).GetStatus().space.capacity_bytes;
  };
  const std::uint64_t initial_capacity = get_capacity(0);
  for (int count = 0; count < 2; ++count) {
    scenario_->AddServer();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    scenario_->RunFor(5s);
  }
  const std::uint64_t rebalance_size =
      (get_capacity(0) + GetServer(0).GetStatus().space.reserved_bytes) / 32;
  EXPECT_NEAR(get_capacity(0), initial_capacity + rebalance_size, initial_capacity / 40);
  RemoveFiles(files_.size());
  EXPECT_EQ(get_capacity(0), get_capacity(5));
}

TEST_F(RebuildReserveTest, DiskThatIsAddedToEachHostIsUsed) {
  config_.server_count = config_.domain_count = 4;
  scenario_.emplace(config_);
  FillCluster();
  const std::size_t file_count = files_.size();
  for (int count = 0; count < 4; ++count) scenario_->AddServer();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  scenario_->RunFor(10s);
  FillCluster();
  EXPECT_GT(files_.size(), file_count * 3 / 2);
}

TEST_F(RebuildReserveTest, NeighborOfAReturnedDiskKeepsItsReserveOnceThatIsFull) {
  config_.server_count = 8;
  config_.domain_count = 4;
  config_.rebuild_delay = 1000min;
  scenario_.emplace(config_);
  scenario_->RunFor(3s);
  const std::uint64_t capacity = GetServer(4).GetStatus().space.capacity_bytes;
  GetServer(0).CutPower();
  scenario_->RunFor(10s);
  GetServer(0).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  scenario_->history.allowances().is_disk_full = true;
  std::map<ServerId, TrackedFile*> files;  // By their only home.
  while (!files.contains(0) || !files.contains(4)) {
    TrackedFile& file = scenario_->CreateFile(fmt::format("/{}", name_count_++), 1);
    files[file.handle.layout.servers[0]] = &file;
  }
  std::map<ServerId, std::uint64_t> sizes;
  const auto fill_server = [&](ServerId id, std::uint64_t max_size) {
    for (std::uint64_t& size = sizes[id]; size < max_size; size += kFileSize / 4) {
      if (!scenario_->Run(scenario_->client().Write(*files[id], {{size, kFileSize / 4}}, 10s)).ok())
        break;
    }
  };
  for (std::uint64_t size = kFileSize; size < 2 * capacity; size += kFileSize) {
    fill_server(4, size + kFileSize);
    fill_server(0, size);
  }
  EXPECT_LT(GetServer(4).GetStatus().space.used_bytes, capacity * 5 / 4);
}

TEST_F(RebuildReserveTest, FileFromBeforeAnAdditionBorrowsNothingFromThatServer) {
  config_.rebuild_delay = 1000min;
  scenario_.emplace(config_);
  TrackedFile& file = scenario_->CreateFile();
  scenario_->AddServer();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  scenario_->RunFor(3s);
  const std::uint64_t capacity = GetServer(0).GetStatus().space.capacity_bytes;
  GetServer(config_.server_count).CutPower();
  scenario_->RunFor(10s);
  GetServer(config_.server_count).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  scenario_->RunFor(3s);
  AppendUntilFull(file, 0);
  EXPECT_NEAR(GetServer(0).GetStatus().space.used_bytes, capacity, capacity / 20);
}

TEST_F(RebuildReserveTest, ClusterThatIsAlreadyFullerKeepsReadingAndDeleting) {
  config_.reserve_policy = ReservePolicy::kOff;
  scenario_.emplace(config_);
  FillCluster();
  RemoveFiles(files_.size() / 8);
  for (const auto& server : scenario_->servers()) {
    server->Kill();
    server->options().reserve_policy = ReservePolicy::kAuto;
    server->Start();
    ASSERT_TRUE(scenario_->RunUntilHealthy());
  }
  const std::size_t file_count = files_.size();
  FillCluster();
  EXPECT_EQ(files_.size(), file_count);
  EXPECT_EQ(GetServer(0).GetStatus().space.available_bytes, 0);
  ExpectFilesIntact();
  RemoveFiles(file_count / 2);
  scenario_->Write(scenario_->CreateFile("/new"), {0, kFileSize});
}

// The hosts with one disk hold more parity than the others, without any fault.
TEST_F(RebuildReserveTest, RestartedServersKeepTheirReservesBesideHostsWithMoreDisks) {
  config_.server_count = 7;
  config_.domain_count = 5;
  scenario_.emplace(config_);
  FillCluster();
  RemoveFiles(files_.size() / 3);
  RestartServers();
  FillCluster();
  CutPowerOfDomain(0);
  WaitForRebuildOfDomain(0);
}

TEST_F(RebuildReserveTest, RestartedServersLeaveNewFilesToTheSparesOfALargeFile) {
  config_.server_count = 8;
  scenario_.emplace(config_);
  TrackedFile& file = scenario_->CreateFile("/large", 5);
  std::uint64_t size = 0;
  for (; size < 8 * kMiB; size += kFileSize) scenario_->Write(file, {size, kFileSize});
  RestartServers();
  AppendUntilFull(file, size);
  scenario_->RunFor(10s);  // The servers report their shortage.
  FillCluster();
  EXPECT_FALSE(files_.empty());
}

TEST_F(RebuildReserveTest, OpenFileGrowsAfterADrainHasFilledTheOtherDiskOfItsHost) {
  TrackedFile& file = DrainOneOfTwoDisks(/*fill_fraction=*/0.55);
  const std::uint64_t size = scenario_->GetSize(file);
  RestartServers();  // They forget what they have stored for other shards.
  const std::uint64_t new_size = AppendUntilFull(file, size);
  EXPECT_GT(new_size, size + size / 5);
  GetServer(4).CutPower();
  EXPECT_EQ(scenario_->Read(file, {0, new_size}).size(), new_size);
}

using KnownRebuildReserveIssueTest = RebuildReserveTest;

// An expected failure: a server knows the additions only since its start.
TEST_F(KnownRebuildReserveIssueTest, LargerReserveOfOldFilesSurvivesARestart) {
  config_.server_count = 4;
  scenario_.emplace(config_);
  FillCluster();
  const std::uint64_t initial_capacity = GetServer(0).GetStatus().space.capacity_bytes;
  for (int count = 0; count < 2; ++count) scenario_->AddServer();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  GetServer(0).Kill();
  GetServer(0).Start();
  ASSERT_TRUE(scenario_->RunUntilHealthy());
  scenario_->RunFor(5s);
  const bool is_kept = GetServer(0).GetStatus().space.capacity_bytes < 1.05 * initial_capacity;
  test::ExpectKnownFailure(is_kept, /*failure=*/false, /*success=*/true);
}

// An expected failure: the drain has taken the reserve of the other disk of its host.
TEST_F(KnownRebuildReserveIssueTest, ClusterThatIsFilledAfterADrainIsRebuilt) {
  config_.rebuild_delay = 2s;
  DrainOneOfTwoDisks(/*fill_fraction=*/0.75);
  for (int round = 0; round < 2; ++round) {
    scenario_->RunFor(10s);  // The servers report their shortage.
    FillCluster();
  }
  CutPowerOfDomain(1);
  scenario_->RunFor(20s);
  const auto is_rebuilt = [&](ServerId id) {
    return scenario_->GetView().FindServer(id)->shard.is_rebuilt;
  };
  test::ExpectKnownFailure(std::ranges::all_of(scenario_->ListDomain(1), is_rebuilt),
                           /*failure=*/false, /*success=*/true);
}

// An expected failure: only the three spares of a file with one stripe can take its data.
TEST_F(KnownRebuildReserveIssueTest, FullClusterRebuildsALargeFileWithOneStripe) {
  config_.server_count = 24;
  config_.store.capacity = 2 * kMiB;
  scenario_.emplace(config_);
  TrackedFile& file = scenario_->CreateFile("/narrow", 1);
  for (std::uint64_t size = 0; size < 4 * kFileSize; size += kFileSize)
    scenario_->Write(file, {size, kFileSize});
  for (int round = 0; round < 3; ++round) {
    FillCluster();
    scenario_->RunFor(10s);  // The servers report their shortage.
  }
  const ServerId home = scenario_->GetHome(file, 0).id();
  GetServer(home).CutPower();
  scenario_->RunFor(2min);
  test::ExpectKnownFailure(scenario_->GetView().FindServer(home)->shard.is_rebuilt,
                           /*failure=*/false, /*success=*/true);
}

}  // namespace
}  // namespace stripeflow::simulation
