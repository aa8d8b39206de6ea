#include "unit/store/simulated_store.h"

namespace stripeflow::store_test {
namespace {

class SpaceTest : public StoreTest {
 protected:
  // Alternates between files 1 and 2 until ENOSPC. Returns the chunks of file 2.
  std::vector<PutFragment> FillDisk() {
    const std::size_t max_count = options.capacity / kChunkSize;
    const std::vector<PutFragment> first = MakeChunks(1, max_count);
    std::vector<PutFragment> second = MakeChunks(2, max_count);
    std::size_t count = 0;
    Status status;
    while ((status = AppendAll<PutFragment>({first.at(count), second.at(count)})).ok()) ++count;
    EXPECT_ERROR(ENOSPC, status);
    second.resize(count);
    return second;
  }
};

TEST_F(SpaceTest, AStoreWithoutDataWritesOnlyToItsAllocatedReserve) {
  simulator.RunFor(10s);
  drive.options().capacity = 0;
  for (std::uint64_t end = 1; end <= 500; ++end) ASSERT_OK(Append(MakeMark(1, end)));
  EXPECT_EQ(drive.contents().allocated_size, kFirstSegmentOffset + 5 * kSegmentSize);
  EXPECT_LE(drive.contents().log.GetSize(), drive.contents().allocated_size);
}

TEST_F(SpaceTest, ALogThatCannotGrowKeepsItsReserveThroughARestart) {
  ASSERT_OK(AppendAll(MakeChunks(1, 200)));
  ASSERT_OK(RunTask(store->Close()));
  options.capacity = 8 * kSegmentSize;
  ASSERT_OK(Restart());
  ASSERT_OK(Append(MakeDeletion(1)));
  EXPECT_OK(AppendAll(MakeChunks(2, 100)));
}

TEST_F(SpaceTest, AFullDiskAcceptsADeletionAndThenData) {
  const std::vector<PutFragment> survivors = FillDisk();
  EXPECT_LT(store->GetStatistics().available_bytes, 2 * kChunkSize);
  EXPECT_FALSE(store->HasFreeSpace(kChunkSize));
  ASSERT_OK(Append(MakeDeletion(1)));
  const std::vector<PutFragment> added = MakeChunks(3, survivors.size());
  ASSERT_OK(AppendAll(added));
  EXPECT_GT(store->GetStatistics().cleaned_bytes, 0);
  LosePower();
  ASSERT_OK(Restart());
  EXPECT_OK(VerifyAll(survivors));
  EXPECT_OK(VerifyAll(added));
}

// The rest of their data may be about to die too, as in a file that is being overwritten.
TEST_F(SpaceTest, HalfLiveSegmentsAreNotCleanedWhileManyAreFree) {
  constexpr std::uint32_t kSegmentCount = 256;
  options.capacity = kSegmentCount * kSegmentSize;
  ASSERT_OK(Restart());
  const std::vector<PutFragment> first = MakeChunks(1, options.capacity / kChunkSize);
  const std::vector<PutFragment> second = MakeChunks(2, first.size());
  for (std::size_t index = 0, segment = 0; segment < kSegmentCount - 14; ++index) {
    ASSERT_OK(AppendAll<PutFragment>({first.at(index), second.at(index)}));
    segment = GetAddress(first[index]).segment;
  }
  ASSERT_OK(Append(MakeDeletion(1)));
  simulator.RunFor(10s);
  EXPECT_EQ(store->GetStatistics().cleaned_bytes, 0);
}

TEST_F(SpaceTest, AFullDiskAcceptsAnyNumberOfControlRecords) {
  const std::vector<PutFragment> survivors = FillDisk();
  for (std::uint64_t end = 1; end <= 2 * options.capacity / kBlockSize; ++end) {
    ASSERT_OK(Append(MakeMark(1, end)));
  }
  EXPECT_OK(VerifyAll(survivors));
}

TEST_F(SpaceTest, AFullFileSystemGivesEnospcUntilItHasRoom) {
  drive.options().capacity = kFirstSegmentOffset + 12 * kSegmentSize;
  const std::vector<PutFragment> survivors = FillDisk();
  EXPECT_OK(Append(MakeMark(1, 1)));
  drive.options().capacity *= 2;
  simulator.RunFor(2s);
  EXPECT_OK(AppendAll(MakeChunks(3, 100)));
  EXPECT_OK(VerifyAll(survivors));
}

TEST_F(SpaceTest, RotatingFilesReuseSegmentsWithoutCleaning) {
  for (FileId file = 1; file <= 30; ++file) {
    ASSERT_OK(AppendAll(MakeChunks(file, 100)));
    ASSERT_OK(Append(MakeDeletion(file - 1)));
  }
  EXPECT_EQ(store->GetStatistics().cleaned_bytes, 0);
  EXPECT_LT(drive.contents().allocated_size, kFirstSegmentOffset + options.capacity);
  EXPECT_OK(VerifyAll(MakeChunks(30, 100)));
}

TEST_F(SpaceTest, AnAddressInAReusedSegmentGivesEagain) {
  ASSERT_OK(AppendAll(MakeChunks(1, 50)));
  const DataAddress address = GetAddress(MakeChunks(1, 1)[0]);
  ASSERT_OK(RunTask(store->ReadData(address, IoPriority::kForeground)));
  ASSERT_OK(Append(MakeDeletion(1)));
  simulator.RunFor(2s);
  EXPECT_ERROR(EAGAIN, RunTask(store->ReadData(address, IoPriority::kForeground)));
  EXPECT_ERROR(EAGAIN, RunTask(store->ReadData(address, IoPriority::kBackground)));
}

TEST_F(SpaceTest, CleaningKeepsDamageDetectableAndSkipsAnUnreadableSegment) {
  std::vector<PutFragment> survivors = FillDisk();
  const PutFragment damaged = survivors[survivors.size() / 2];
  survivors.erase(survivors.begin() + survivors.size() / 2);
  const DataAddress address = GetAddress(damaged);
  FlipBit(address.segment, address.offset);
  FlipBit(GetAddress(survivors.front()).segment, 20);
  ASSERT_OK(Append(MakeDeletion(1)));
  ASSERT_OK(AppendAll(MakeChunks(3, survivors.size() * 9 / 10)));
  EXPECT_NE(GetAddress(damaged), address);
  EXPECT_ERROR(EIO, Verify(damaged));
  EXPECT_OK(VerifyAll(survivors));
}

TEST_F(SpaceTest, ACommittedBatchThatMovesDamagedDataIsNotTakenForATornWrite) {
  for (const PutFragment& survivor : FillDisk()) {
    const DataAddress address = GetAddress(survivor);
    FlipBit(address.segment, address.offset);
  }
  ASSERT_OK(Restart());
  const simulator::IndexContents checkpoint = drive.contents().index;
  const LogPosition deletion_position = Append(MakeDeletion(1))->position;
  ASSERT_TRUE(simulator.RunUntil([&] { return store->GetPosition() > deletion_position; }));
  ASSERT_GT(store->GetStatistics().cleaned_bytes, 0);
  const LogPosition position = store->GetPosition();
  LosePowerAndIndexUpdates(checkpoint);
  ASSERT_OK(Restart());
  EXPECT_GE(store->GetPosition(), position);
}

}  // namespace
}  // namespace stripeflow::store_test
