#include "simulation/cluster/protection_audit.h"
#include "simulation/cluster/store_contents.h"
#include "simulation/failover_fixture.h"

// A shard that gets more data during a failover than its disk holds.
namespace stripeflow::simulation {
namespace {

class OversizedShardTest : public FailoverTest {
 protected:
  // Leaves `home_` killed. One file has only that home, and the other has all servers.
  void OverfillShard(Duration rebuild_delay) {
    config_.store.capacity = 4 * kMiB;
    Start(rebuild_delay);
    narrow_file_ = &scenario_->CreateFile("/narrow", /*stripe_count=*/1);
    home_ = &scenario_->GetHome(*narrow_file_, 0);
    const std::uint64_t capacity = home_->GetStatus().space.capacity_bytes;
    GrowNarrowFile(capacity / 2);
    home_->Kill();
    WaitForFailover(home_->id());
    GrowNarrowFile(capacity * 9 / 8);
    scenario_->Write(*file_, {kFileSize / 2, kFileSize});
  }

  void GrowNarrowFile(std::uint64_t min_size) {
    for (; narrow_size_ < min_size; narrow_size_ += kFileSize / 4) {
      scenario_->Write(*narrow_file_, {narrow_size_, kFileSize / 4});
    }
  }

  ServerNode& GetSpareServer(std::size_t index) {
    return GetServer(narrow_file_->handle.layout.servers.at(index + 1));
  }

  void ExpectFilesIntact() {
    ExpectFileIntact();
    EXPECT_EQ(scenario_->Read(*narrow_file_, {0, narrow_size_ + 1}, 1).size(), narrow_size_);
  }

  void ExpectFilesProtected() {
    ASSERT_TRUE(scenario_->RunUntilHealthy());
    SF_EXPECT_OK(AuditProtection(*scenario_));
    ExpectFilesIntact();
  }

  std::size_t CountRemoteFragments() {
    std::size_t fragment_count = 0;
    for (const FileRecords& records : ListAllRecords(*scenario_)) {
      fragment_count += std::ranges::count_if(records.fragments, [](const StoredFragment& stored) {
        return stored.entry.state == FragmentState::kRemote;
      });
    }
    return fragment_count;
  }

  // Damages each fragment of `home_` on its disk or, if `is_copy`, at its delegates.
  void CorruptFragments(bool is_copy) {
    std::size_t fragment_count = 0;
    for (const FileRecords& records : ListAllRecords(*scenario_)) {
      if ((records.server != home_->id()) != is_copy) continue;
      for (const StoredFragment& stored : records.fragments) {
        if (stored.entry.fragment.home == home_->id() &&
            stored.entry.state == FragmentState::kStored) {
          ++fragment_count;
          scenario_->FlipBit(GetServer(records.server), stored.address);
        }
      }
    }
    EXPECT_GT(fragment_count, 0);
  }

  // Returns the number of checksum errors during the scrub.
  std::uint64_t RunScrub() {
    const auto count_errors = [&] {
      std::uint64_t error_count = 0;
      for (const auto& server : scenario_->servers())
        error_count += server->GetStatus().disk.checksum_error_count;
      return error_count;
    };
    const std::uint64_t initial_count = count_errors();
    SF_EXPECT_OK(scenario_->Run(scenario_->Scrub(scenario_->simulator.Now() + kLongTimeout)));
    return count_errors() - initial_count;
  }

  void ExpectScrubToRepairAllErrors() {
    EXPECT_GT(RunScrub(), 0);
    EXPECT_EQ(RunScrub(), 0);
  }

  void StartAndFillHome() {
    home_->Start();
    scenario_->RunFor(1min);
    ExpectFilesProtected();
  }

  void ExpectFilesToSurviveEachDiskLoss() {
    for (const auto& server : scenario_->servers()) {
      scenario_->RepairDisk(*server, {});
      ASSERT_NO_FATAL_FAILURE(ExpectFilesProtected());
    }
  }

  ServerNode* home_ = nullptr;
  TrackedFile* narrow_file_ = nullptr;
  std::uint64_t narrow_size_ = 0;
};

TEST_F(OversizedShardTest, SurvivesTheLossOfEachDiskInTurn) {
  OverfillShard(kNeverRebuilds);
  home_->Start();
  ASSERT_NO_FATAL_FAILURE(ExpectFilesProtected());
  ASSERT_NO_FATAL_FAILURE(ExpectFilesToSurviveEachDiskLoss());
  for (const auto& server : scenario_->servers()) {
    server->Kill();
    WaitForFailover(server->id());
    ExpectFilesIntact();
    server->Start();
    ASSERT_NO_FATAL_FAILURE(ExpectFilesProtected());
  }
}

TEST_F(OversizedShardTest, RepairsEndAfterAReturnFromARebuild) {
  OverfillShard(/*rebuild_delay=*/10s);
  WaitForRebuild(home_->id());
  home_->Start();
  ASSERT_NO_FATAL_FAILURE(ExpectFilesProtected());
  scenario_->RepairDisk(GetSpareServer(0), {});
  ExpectFilesProtected();
}

TEST_F(OversizedShardTest, RepairEndsAfterAReturnOnAnEmptyDisk) {
  OverfillShard(kNeverRebuilds);
  scenario_->RepairDisk(*home_, {});
  ExpectFilesProtected();
}

TEST_F(OversizedShardTest, DataMovesHomeOnceItHasRoom) {
  OverfillShard(kNeverRebuilds);
  home_->Start();
  ASSERT_NO_FATAL_FAILURE(ExpectFilesProtected());
  scenario_->RunFor(30s);
  ASSERT_NO_FATAL_FAILURE(ExpectFilesProtected());
  EXPECT_GT(CountRemoteFragments(), 0);
  narrow_size_ = narrow_size_ * 3 / 4;
  SF_EXPECT_OK(
      scenario_->Run(scenario_->client().Truncate(*narrow_file_, narrow_size_, kLongTimeout)));
  scenario_->RunFor(2min);
  EXPECT_EQ(CountRemoteFragments(), 0);
  ExpectFilesProtected();
}

TEST_F(OversizedShardTest, ScrubRepairsTheDataOfTheFullHome) {
  OverfillShard(kNeverRebuilds);
  ASSERT_NO_FATAL_FAILURE(StartAndFillHome());
  CorruptFragments(/*is_copy=*/false);
  ExpectScrubToRepairAllErrors();
  ExpectFilesToSurviveEachDiskLoss();
}

TEST_F(OversizedShardTest, ScrubRepairsCachedCopiesAtDelegates) {
  config_.store.read_cache_size = 16 * kMiB;
  OverfillShard(kNeverRebuilds);
  ASSERT_NO_FATAL_FAILURE(StartAndFillHome());
  CorruptFragments(/*is_copy=*/true);
  ExpectScrubToRepairAllErrors();
}

TEST_F(OversizedShardTest, RepairReplacesCorruptCopiesThatAreCached) {
  config_.store.read_cache_size = 16 * kMiB;
  OverfillShard(kNeverRebuilds);
  ASSERT_NO_FATAL_FAILURE(StartAndFillHome());
  CorruptFragments(/*is_copy=*/true);
  scenario_->RepairDisk(*home_, {});
  EXPECT_EQ(RunScrub(), 0);
  ExpectFilesToSurviveEachDiskLoss();
}

TEST_F(OversizedShardTest, ScrubRepairsParityAfterAReturnFromARebuildOnAnEmptyDisk) {
  OverfillShard(/*rebuild_delay=*/10s);
  WaitForRebuild(home_->id());
  scenario_->RepairDisk(*home_, {});
  scenario_->RunFor(30s);
  scenario_->FlipBitOfEachRecord(GetSpareServer(0));
  ExpectScrubToRepairAllErrors();
}

// The rebuild lists the files in pages, and the narrow file waits for a minute because its
// damaged data may be on the absent disk.
TEST_F(OversizedShardTest, WaitingFileDoesNotDelayTheRebuildOfLaterFiles) {
  constexpr int kFileCountPerPage = 2048;
  OverfillShard(/*rebuild_delay=*/1min);
  home_->Start();
  ASSERT_NO_FATAL_FAILURE(ExpectFilesProtected());
  for (int index = 0; index < kFileCountPerPage; ++index)
    scenario_->CreateFile(fmt::format("/empty-{}", index));
  scenario_->FlipBitOfEachRecord(GetSpareServer(1));
  ServerNode& delegate = GetSpareServer(0);
  TrackedFile* last_file = nullptr;
  for (int index = 0; last_file == nullptr || &scenario_->GetHome(*last_file, 0) != &delegate;)
    last_file = &scenario_->CreateFile(fmt::format("/last-{}", index++), /*stripe_count=*/1);
  scenario_->Write(*last_file, {0, kStripeSize});
  delegate.Kill();
  scenario_->RunFor(100s);
  EXPECT_FALSE(GetShard(delegate.id()).is_rebuilt);
  std::size_t copy_count = 0;
  for (const auto& server : scenario_->servers()) {
    if (server.get() == &delegate) continue;
    const Result<RangeSnapshot> snapshot = scenario_->Run(
        server->store()->FindFragments(last_file->handle.id, delegate.id(), {{0, kStripeSize}}));
    copy_count += snapshot->fragments.size();
  }
  EXPECT_EQ(copy_count, 1);
}

TEST_F(OversizedShardTest, RebuildOfAnAbsentDelegateEnds) {
  OverfillShard(/*rebuild_delay=*/1min);
  home_->Start();
  ASSERT_NO_FATAL_FAILURE(ExpectFilesProtected());
  ServerNode& delegate = GetSpareServer(0);
  delegate.Kill();
  ASSERT_NO_FATAL_FAILURE(WaitForRebuild(delegate.id()));
  GetSpareServer(1).Kill();
  ExpectFilesIntact();
}

TEST_F(OversizedShardTest, RepairEndsAfterSmallUnalignedWrites) {
  config_.store.capacity = 4 * kMiB;
  Start(kNeverRebuilds);
  narrow_file_ = &scenario_->CreateFile("/narrow", /*stripe_count=*/1);
  home_ = &scenario_->GetHome(*narrow_file_, 0);
  GrowNarrowFile(home_->GetStatus().space.capacity_bytes * 3 / 4);
  home_->Kill();
  WaitForFailover(home_->id());
  constexpr std::uint64_t kWriteSize = 2 * kStripeSize + 1001;
  for (std::uint64_t offset = kFileSize; offset < 9 * kFileSize; offset += kWriteSize)
    scenario_->Write(*file_, {offset, kWriteSize});
  home_->Start();
  ASSERT_NO_FATAL_FAILURE(ExpectFilesProtected());
  EXPECT_GT(CountRemoteFragments(), 0);
  ExpectFilesToSurviveEachDiskLoss();
}

}  // namespace
}  // namespace stripeflow::simulation
