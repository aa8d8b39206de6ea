#include "unit/store/simulated_store.h"

namespace stripeflow::store_test {
namespace {

class BadBlockTest : public StoreTest {
 protected:
  // Each batch has a chunk of file 1, one of file 2 and one of file 3. File 2 is then deleted.
  void WriteChunks(std::size_t batch_count) {
    for (std::size_t index = 0; index < batch_count; ++index) {
      const auto get_chunk = [&](FileId file) { return MakeChunks(file, index + 1).back(); };
      ASSERT_OK(AppendAll<PutFragment>({get_chunk(1), get_chunk(2), get_chunk(3)}));
      live_chunks_.insert(live_chunks_.end(), {get_chunk(1), get_chunk(3)});
      dead_offsets_.insert(GetDiskOffset(get_chunk(2)));
    }
    ASSERT_OK(Append(MakeDeletion(2)));
  }

  std::vector<PutFragment> live_chunks_;
  std::set<std::uint64_t> dead_offsets_;
};

TEST_F(BadBlockTest, AMediumErrorIsReportedAsDamage) {
  WriteChunks(1);
  drive.options().bad_block_offsets = {GetDiskOffset(live_chunks_[0])};
  EXPECT_ERROR(EIO, Verify(live_chunks_[0]));
  EXPECT_ERROR(EIO, RunTask(VerifyFragment(*store, live_chunks_[0], IoPriority::kBackground)));
}

TEST_F(BadBlockTest, AWidenedReadIgnoresErrorsOutsideItsRecord) {
  WriteChunks(8);
  drive.options().bad_block_offsets = dead_offsets_;
  for (const PutFragment& chunk : live_chunks_) {
    EXPECT_OK(RunTask(VerifyFragment(*store, chunk, IoPriority::kSequential)));
  }
  EXPECT_OK(VerifyAll(live_chunks_));
}

TEST_F(BadBlockTest, NoSingleBlockPreventsAStartOrDamagesTwoRecords) {
  WriteChunks(10);
  ASSERT_OK(RunTask(store->Close()));
  Kill();
  const simulator::DriveContents contents = drive.contents();
  for (std::uint64_t offset = 0; offset < contents.log.GetSize(); offset += kBlockSize) {
    if (offset == 2 * kBlockSize) offset = kFirstSegmentOffset;
    for (const bool is_readable : {true, false}) {
      SCOPED_TRACE(testing::Message() << "offset=" << offset << " is_readable=" << is_readable);
      Kill();
      drive.contents() = contents;
      drive.options().bad_block_offsets =
          is_readable ? std::set<std::uint64_t>() : std::set{offset};
      drive.contents().log.Write(offset, ByteVector(kBlockSize));
      ASSERT_OK(Restart());
      ASSERT_FALSE(store->HasLostRecords());
      const auto is_damaged = [&](const PutFragment& chunk) { return !Verify(chunk).ok(); };
      ASSERT_LE(std::ranges::count_if(live_chunks_, is_damaged), 1);
    }
  }
}

TEST_F(BadBlockTest, AStartWhileTheEndOfTheLogIsOfflineDiscardsNothing) {
  WriteChunks(10);
  for (const bool is_closed : {false, true}) {
    if (is_closed) {
      ASSERT_OK(RunTask(store->Close()));
      Kill();
    } else {
      LosePowerAndIndexUpdates({});
    }
    const std::uint64_t size = drive.contents().log.GetSize();
    for (std::uint64_t offset = size; offset >= kFirstSegmentOffset; offset -= kBlockSize) {
      SCOPED_TRACE(testing::Message() << "offset=" << offset << " is_closed=" << is_closed);
      drive.options().bad_block_offsets.insert(offset);
      const Status status = Open();
      if (status.code() == EIO) continue;
      ASSERT_OK(status);
      ASSERT_FALSE(store->HasLostRecords());
      ASSERT_TRUE(RunTask(store->GetFileState(2))->is_deleted);
    }
    drive.options().bad_block_offsets.clear();
    ASSERT_OK(Restart());
    EXPECT_OK(VerifyAll(live_chunks_));
  }
}

TEST_F(BadBlockTest, CleaningNeedsNeitherHeadersNorDeadData) {
  WriteChunks(90);
  drive.options().bad_block_offsets = dead_offsets_;
  for (std::size_t index = 0; index < live_chunks_.size() / 2; index += 2) {
    drive.options().bad_block_offsets.insert(GetDiskOffset(live_chunks_[index]) - kBlockSize);
  }
  EXPECT_OK(AppendAll(MakeChunks(4, 150)));
  EXPECT_OK(VerifyAll(live_chunks_));
}

TEST_F(BadBlockTest, CleaningResumesAfterTransientReadErrors) {
  WriteChunks(90);
  const std::uint64_t capacity = store->GetStatistics().capacity_bytes;
  drive.options().read_error_probability = 1;
  EXPECT_ERROR(ENOSPC, AppendAll(MakeChunks(4, 150)));
  drive.options().read_error_probability = 0;
  simulator.RunFor(10s);
  EXPECT_EQ(store->GetStatistics().capacity_bytes, capacity);
  ASSERT_OK(Append(MakeDeletion(4)));
  EXPECT_OK(AppendAll(MakeChunks(5, 150)));
  EXPECT_OK(VerifyAll(live_chunks_));
}

}  // namespace
}  // namespace stripeflow::store_test
