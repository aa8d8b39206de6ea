#include <gmock/gmock.h>

#include <set>

#include "store/log/superblock.h"
#include "unit/store/simulated_store.h"

namespace stripeflow::store_test {
namespace {

using testing::HasSubstr;

class RecoveryTest : public StoreTest {
 protected:
  // Appends each chunk as a batch of its own.
  void AppendChunks() {
    for (const PutFragment& chunk : chunks_) {
      positions_.push_back(Append(chunk)->position);
      addresses_.push_back(GetAddress(chunk));
    }
  }
  void DamageData(std::size_t index) {
    FlipBit(addresses_[index].segment, addresses_[index].offset);
  }
  void DamageHeader(std::size_t index) {
    FlipBit(addresses_[index].segment, addresses_[index].offset - kBlockSize + 20);
  }
  void DamageSuperblock(std::size_t copy) {
    drive.contents().log.FlipBit(copy * kBlockSize + 30, 0);
  }

  const std::vector<PutFragment> chunks_ = MakeChunks(1, 4);
  std::vector<LogPosition> positions_;
  std::vector<DataAddress> addresses_;
};

TEST(FormatTest, AnEmptyDiskIsFormattedOnlyByStart) {
  SimulatedStore server;
  ASSERT_OK(server.Open());
  EXPECT_ERROR(ESHUTDOWN, server.Append(MakeMark(1, 1)));
  EXPECT_EQ(server.drive.write_count(), 0);
  ASSERT_OK(server.Open());
  EXPECT_FALSE(server.store->GetIdentity().has_value());
  ASSERT_OK(server.RunTask(server.store->Start(kIdentity, 0)));
  server.LosePower();
  ASSERT_OK(server.Open());
  EXPECT_EQ(server.store->GetIdentity(), kIdentity);
  EXPECT_EQ(server.store->GetPosition(), 0);
}

TEST(FormatTest, RefusesBadOptions) {
  SimulatedStore server;
  server.options.capacity = kSegmentSize;
  EXPECT_THAT(server.Open().message(), HasSubstr("capacity=131072 is below the minimum"));
  server.options.chunk_size = kSegmentSize;
  EXPECT_THAT(server.Open().message(), HasSubstr("segment_size=131072"));
}

TEST_F(RecoveryTest, RefusesAnotherIdentityAndAnOldIncarnation) {
  ASSERT_OK(Open());
  EXPECT_ERROR(EINVAL, RunTask(store->Start({.cluster_id = 1}, incarnation + 1)));
  EXPECT_ERROR(EINVAL, RunTask(store->Start(kIdentity, incarnation)));
}

TEST_F(RecoveryTest, ReplaysTheLogIntoTheIndex) {
  AppendChunks();
  ASSERT_OK(AppendAll<Record>({MakeMark(1, 77), SetVariable{Variable::kEventRevision, 5}}));
  const LogPosition position = store->GetPosition();
  LosePowerAndIndexUpdates({});
  ASSERT_OK(Restart());
  EXPECT_FALSE(store->WasClosedCleanly());
  EXPECT_FALSE(store->HasLostRecords());
  EXPECT_EQ(store->GetPosition(), position);
  EXPECT_EQ(store->GetVariable(Variable::kEventRevision), 5);
  EXPECT_EQ(RunTask(store->GetFileState(1))->GetSize(), 77);
  EXPECT_OK(VerifyAll(chunks_));
}

TEST_F(RecoveryTest, ACleanShutdownCommitsPendingAppendsAndIsReportedOnce) {
  store->Append(MakeRequest(chunks_[0]));
  ASSERT_OK(RunTask(store->Close()));
  EXPECT_ERROR(ESHUTDOWN, Append(chunks_[1]));
  LosePower();
  ASSERT_OK(Restart());
  EXPECT_TRUE(store->WasClosedCleanly());
  EXPECT_OK(Verify(chunks_[0]));
  LosePower();
  DamageSuperblock(1);
  ASSERT_OK(Restart());
  EXPECT_FALSE(store->WasClosedCleanly());
}

TEST_F(RecoveryTest, DiscardsATornLastBatch) {
  AppendChunks();
  LosePowerAndIndexUpdates({});
  DamageData(3);
  ASSERT_OK(Restart());
  EXPECT_FALSE(store->HasLostRecords());
  EXPECT_EQ(store->GetPosition(), positions_[2]);
  EXPECT_ERROR(ENOENT, Verify(chunks_[3]));
}

TEST_F(RecoveryTest, DamagedDataBeforeALaterBatchIsAReadError) {
  AppendChunks();
  LosePowerAndIndexUpdates({});
  DamageData(2);
  ASSERT_OK(Restart());
  EXPECT_ERROR(EIO, Verify(chunks_[2]));
  EXPECT_OK(Verify(chunks_[3]));
}

TEST_F(RecoveryTest, DamagedDataInTheLastAcknowledgedBatchIsAReadError) {
  AppendChunks();
  simulator.RunFor(200ms);
  LosePowerAndIndexUpdates({});
  DamageData(3);
  ASSERT_OK(Restart());
  EXPECT_ERROR(EIO, Verify(chunks_[3]));
  EXPECT_ERROR(EIO, RunTask(VerifyFragment(*store, chunks_[3], IoPriority::kBackground)));
  EXPECT_EQ(store->GetStatistics().checksum_error_count, 2);
  ASSERT_OK(Append(chunks_[3]));
  EXPECT_OK(Verify(chunks_[3]));
}

TEST_F(RecoveryTest, WithRecordedCommitsDamageRightAfterACommitIsNoTornWrite) {
  options.records_commits_in_superblock = true;
  ASSERT_OK(Restart());
  AppendChunks();
  LosePowerAndIndexUpdates({});
  DamageData(3);
  ASSERT_OK(Open());
  EXPECT_ERROR(EIO, Verify(chunks_[3]));
  LosePowerAndIndexUpdates({});
  DamageHeader(3);
  ASSERT_OK(Open());
  EXPECT_TRUE(store->HasLostRecords());
}

TEST_F(RecoveryTest, AfterAScrubEarlierDamageToMetadataDoesNotAffectAStart) {
  AppendChunks();
  simulator.RunFor(200ms);
  DamageHeader(1);
  DamageSuperblock(0);
  DamageSuperblock(1);
  ASSERT_OK(RunTask(store->ScrubMetadata()));
  LosePower();
  ASSERT_OK(Restart());
  EXPECT_FALSE(store->HasLostRecords());
  EXPECT_OK(VerifyAll(chunks_));
}

TEST_F(RecoveryTest, ADamagedHeaderIsReportedUntilTheLogContinues) {
  AppendChunks();
  simulator.RunFor(200ms);
  LosePowerAndIndexUpdates({});
  DamageHeader(1);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    ASSERT_OK(Restart());
    EXPECT_TRUE(store->HasLostRecords());
    EXPECT_EQ(store->GetPosition(), positions_[0]);
  }
  // The new batch ends exactly where an intact batch of the old log starts.
  ASSERT_OK(Append(chunks_[1]));
  ASSERT_OK(Restart());
  EXPECT_FALSE(store->HasLostRecords());
  EXPECT_ERROR(ENOENT, Verify(chunks_[2]));
}

TEST_F(RecoveryTest, ReplaysOnlyWhatFollowsTheCheckpoint) {
  options.checkpoint_size = kSegmentSize;
  options.checkpoint_interval = 0s;
  ASSERT_OK(Restart());
  const std::vector<PutFragment> chunks = MakeChunks(1, 200);
  for (const PutFragment& chunk : chunks) ASSERT_OK(Append(chunk));
  LosePower();
  const std::uint64_t read_count = drive.read_count();
  ASSERT_OK(Restart());
  EXPECT_LT(drive.read_count() - read_count, 8);
  EXPECT_OK(VerifyAll(chunks));
}

TEST_F(RecoveryTest, RefusesAnOutdatedIndexAndAMissingLog) {
  ASSERT_OK(Append(MakeMark(1, 1)));
  const simulator::IndexContents outdated = {.entries = drive.contents().index.entries};
  AppendChunks();
  ASSERT_OK(RunTask(store->Close()));
  LosePowerAndIndexUpdates(outdated);
  EXPECT_THAT(Open().message(), HasSubstr("the index is outdated"));
  drive.contents() = {.index = outdated};
  EXPECT_THAT(Open().message(), HasSubstr("the log is missing"));
}

TEST_F(RecoveryTest, RebuildsAnEmptyIndexFromTheWholeLog) {
  const std::vector<PutFragment> chunks = MakeChunks(1, 100);
  ASSERT_OK(AppendAll(chunks));
  ASSERT_OK(RunTask(store->Close()));
  LosePowerAndIndexUpdates({});
  ASSERT_OK(Restart());
  EXPECT_FALSE(store->HasLostRecords());
  EXPECT_OK(VerifyAll(chunks));
}

// Crashes at every stage of the reuse of segments, before the superblock's periodic update too.
TEST(RebuildTest, AnEmptyIndexIsRebuiltWholeOrReportsLostRecords) {
  std::set<bool> outcomes;
  for (FileId last_file = 1; last_file <= 12; ++last_file) {
    SimulatedStore server(last_file);
    server.drive.options().max_latency = 30us;
    ASSERT_OK(server.Restart());
    ASSERT_OK(server.AppendAll(MakeChunks(100, 20)));
    for (FileId file = 1; file <= last_file; ++file) {
      ASSERT_OK(server.AppendAll(MakeChunks(file, 40)));
      ASSERT_OK(server.Append(MakeDeletion(file - 1)));
    }
    server.LosePowerAndIndexUpdates({});
    ASSERT_OK(server.Restart());
    outcomes.insert(server.store->HasLostRecords());
    if (server.store->HasLostRecords()) continue;
    EXPECT_OK(server.VerifyAll(MakeChunks(last_file, 40))) << last_file;
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(RecoveryTest, NeedsOneIntactSuperblock) {
  Kill();
  DamageSuperblock(0);
  ASSERT_OK(Open());
  EXPECT_EQ(store->GetIdentity(), kIdentity);
  DamageSuperblock(1);
  EXPECT_THAT(Open().message(), HasSubstr("no copy of the superblock is intact"));
}

TEST_F(RecoveryTest, RefusesAnUnknownFormatVersion) {
  Kill();
  ByteVector block(kBlockSize);
  drive.contents().log.Read(0, block);
  const ByteView original = OpenEnvelope(block).value();
  ByteVector payload(original.begin(), original.end());
  payload[sizeof(std::uint64_t)] = std::byte{99};
  WriteEnvelope(payload, block);
  drive.contents().log.Write(0, block);
  const Status status = Open();
  EXPECT_ERROR(ENOTSUP, status);
  EXPECT_THAT(status.message(), HasSubstr("format_version=99"));
}

class FailureTest : public StoreTest,
                    public testing::WithParamInterface<double simulator::DriveOptions::*> {};

TEST_P(FailureTest, AnErrorStopsTheStoreForGood) {
  const std::vector<PutFragment> chunks = MakeChunks(1, 3);
  int failure_count = 0;
  store->SetFailureHandler([&](const Status&) { ++failure_count; });
  ASSERT_OK(Append(chunks[0]));
  drive.options().*GetParam() = 1;
  EXPECT_ERROR(EIO, Append(chunks[1]));
  drive.options().*GetParam() = 0;
  EXPECT_ERROR(EIO, Append(chunks[2]));
  EXPECT_ERROR(EIO, RunTask(store->Close()));
  EXPECT_EQ(failure_count, 1);
  ASSERT_OK(Restart());
  EXPECT_FALSE(store->WasClosedCleanly());
  EXPECT_OK(Verify(chunks[0]));
}

INSTANTIATE_TEST_SUITE_P(WriteFlushAndIndex, FailureTest,
                         testing::Values(&simulator::DriveOptions::write_error_probability,
                                         &simulator::DriveOptions::flush_error_probability,
                                         &simulator::DriveOptions::index_error_probability));

}  // namespace
}  // namespace stripeflow::store_test
