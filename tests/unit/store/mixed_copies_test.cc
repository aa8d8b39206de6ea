// A data directory whose superblock, segments and index come from different copies.

#include "unit/store/data_directory_fixture.h"

namespace stripeflow::store_test {
namespace {

using simulator::DriveContents;
using simulator::DriveParts;

constexpr std::size_t kChunkCount = 60;

// File 100 stays, and each other file replaces the one before it, so that segments are reused.
class RotatingStore : public SimulatedStore {
 public:
  explicit RotatingStore(std::uint64_t seed) : SimulatedStore(seed) {
    EXPECT_OK(Restart());
    EXPECT_OK(AppendAll(MakeChunks(100, kChunkCount)));
  }

  void Rotate(std::uint64_t count) {
    for (; count > 0; --count) {
      for (const PutFragment& chunk : MakeChunks(++last_file_, kChunkCount))
        EXPECT_OK(Append(chunk));
      EXPECT_OK(Append(MakeDeletion(last_file_ - 1)));
      simulator.RunFor(simulator.random().GenerateSkewed(1us, 2s));
    }
    acknowledged_position_ = store->GetPosition();
  }

  DriveContents TakeCopy() {
    if (simulator.random().Draw(0.5)) {
      EXPECT_OK(RunTask(store->Close()));
    }
    LosePower();
    DriveContents copy = drive.contents();
    EXPECT_OK(Restart());
    return copy;
  }

  // The store must have all chunks, or show that it is stale and list only chunks that it has.
  void ExpectNoHiddenLoss(DriveContents contents) {
    Kill();
    drive.contents() = std::move(contents);
    Status status = OpenAndVerify();
    if (status.code() == kIndexDamagedError) {
      drive.contents().index = {};
      status = OpenAndVerify();
    }
    ASSERT_OK(status);
    for (const FileId file : {FileId{100}, last_file_ - 1, last_file_}) {
      for (const PutFragment& chunk : MakeChunks(file, kChunkCount)) {
        const Status read = Verify(chunk);
        if (read.code() == ENOENT && (IsStale() || file == last_file_ - 1)) continue;
        ASSERT_OK(read) << "file=" << file;
      }
    }
  }

 private:
  bool IsStale() const {
    return store->HasLostRecords() || store->GetPosition() < acknowledged_position_;
  }
  Status OpenAndVerify() {
    SF_RETURN_IF_ERROR(Open());
    return IsStale() ? RunTask(store->VerifyAllSegments()) : Status();
  }

  FileId last_file_ = 0;
  LogPosition acknowledged_position_ = 0;
};

class MixedCopiesTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  // Up to 9 rotations, which reuse most segments.
  RotatingStore server_{GetParam()};
  const std::uint64_t rotation_count_ = 1 + GetParam() % 9;
};

TEST_P(MixedCopiesTest, OldAndNewParts) {
  server_.Rotate(GetParam() % 5);
  const DriveContents old_copy = server_.TakeCopy();
  server_.Rotate(rotation_count_);
  const DriveContents new_copy = server_.TakeCopy();
  for (int mask = 0; mask < 8; ++mask) {
    SCOPED_TRACE(mask);
    const DriveParts parts = {(mask & 1) != 0, (mask & 2) != 0, (mask & 4) != 0};
    server_.ExpectNoHiddenLoss(MixContents(new_copy, old_copy, parts));
  }
}

// A copy of a running server has the index and the start of the log from an earlier time.
TEST_P(MixedCopiesTest, ALogThatChangedWhileItWasCopied) {
  server_.Rotate(3);
  const DriveContents old_copy = server_.TakeCopy();
  server_.Rotate(rotation_count_);
  const DriveContents new_copy = server_.TakeCopy();
  for (std::uint64_t segment = 0; segment < 32; segment += 3) {
    for (const DriveContents* index_source : {&old_copy, &new_copy}) {
      SCOPED_TRACE(segment);
      DriveContents mixed = MixContents(old_copy, *index_source, {.index = true});
      mixed.log.CopyRange(new_copy.log, kFirstSegmentOffset + segment * kSegmentSize, UINT64_MAX);
      server_.ExpectNoHiddenLoss(std::move(mixed));
    }
  }
}

TEST_P(MixedCopiesTest, ATruncatedLog) {
  server_.Rotate(rotation_count_);
  const DriveContents copy = server_.TakeCopy();
  for (std::uint64_t size = copy.log.GetSize() - kBlockSize; size > kFirstSegmentOffset;
       size -= 23 * kBlockSize) {
    SCOPED_TRACE(size);
    DriveContents truncated = copy;
    truncated.log.CopyRange({}, size, UINT64_MAX);
    server_.ExpectNoHiddenLoss(std::move(truncated));
  }
}

TEST_P(MixedCopiesTest, TheIndexOfAnAbandonedBranchOfTheLog) {
  const DriveContents branch_point = server_.TakeCopy();
  EXPECT_OK(server_.AppendAll(MakeChunks(200, 4 * kChunkCount)));
  const DriveContents abandoned = server_.TakeCopy();
  server_.Kill();
  server_.drive.contents() = branch_point;
  ASSERT_OK(server_.Restart());
  server_.Rotate(rotation_count_);
  server_.ExpectNoHiddenLoss(MixContents(server_.TakeCopy(), abandoned, {.index = true}));
  EXPECT_ERROR(ENOENT, server_.Verify(MakeChunks(200, 1).front()));
}

// The abandoned branch is longer, and all its positions are lower than that of the index.
TEST_P(MixedCopiesTest, TheSegmentsOfAnAbandonedBranchOfTheLog) {
  const DriveContents branch_point = server_.TakeCopy();
  EXPECT_OK(server_.AppendAll(MakeChunks(200, 4 * kChunkCount)));
  const DriveContents abandoned = server_.TakeCopy();
  server_.Kill();
  server_.drive.contents() = branch_point;
  ASSERT_OK(server_.Restart());
  ASSERT_OK(server_.AppendAll(MakeChunks(300, 3 * GetParam())));
  ASSERT_OK(server_.RunTask(server_.store->Close()));
  server_.Kill();
  server_.drive.contents() = MixContents(server_.drive.contents(), abandoned, {.segments = true});
  EXPECT_ERROR(kIndexDamagedError, server_.Open());
}

INSTANTIATE_TEST_SUITE_P(Seeds, MixedCopiesTest, testing::Range<std::uint64_t>(1, 13));

TEST(TruncatedLogTest, ALogThatEndsWithinAHeaderDoesNotMatchItsIndex) {
  SimulatedStore server;
  ASSERT_OK(server.Restart());
  std::vector<PutFragment> fragments;
  for (Version version = 1; version <= 200; ++version) {
    fragments.push_back(MakeFragment(/*file=*/1, version, {{version, 1}}));
  }
  ASSERT_OK(server.AppendAll(fragments));
  ASSERT_OK(server.RunTask(server.store->Close()));
  server.Kill();
  const DriveContents copy = server.drive.contents();
  for (std::uint64_t size = kFirstSegmentOffset; size < copy.log.GetSize(); size += kBlockSize) {
    server.drive.contents() = copy;
    server.drive.contents().log.CopyRange({}, size, UINT64_MAX);
    EXPECT_ERROR(kIndexDamagedError, server.Open()) << "size=" << size;
  }
}

class ReplacedLogTest : public DataDirectoryTest {
 protected:
  // Reuses segments, so that the index cannot be rebuilt from the current log.
  void WriteRotations() {
    ASSERT_OK(Restart());
    for (FileId file = 2; file < 6; ++file) {
      ASSERT_OK(Write(MakeChunks(file, 200)));
      ASSERT_OK(RunTask(AppendRecord(*loop_, store(), MakeDeletion(file))));
    }
    ASSERT_OK(Write(chunks_));
    ASSERT_OK(RunTask(store().Close()));
    opened_ = {};
  }
  void SwapLog() {
    opened_ = {};
    std::filesystem::rename(path_ / "log", other_log_ + ".swap");
    std::filesystem::rename(other_log_, path_ / "log");
    std::filesystem::rename(other_log_ + ".swap", other_log_);
  }
  void ExpectAllChunks() {
    ASSERT_OK(Restart());
    EXPECT_FALSE(store().HasLostRecords());
    EXPECT_OK(RunTask(VerifyFragments(store(), chunks_)));
  }

  const std::string other_log_ = parent_.GetPath("other_log");
  const std::vector<PutFragment> chunks_ = MakeChunks(1, 100);
};

TEST_F(ReplacedLogTest, AnOldLogIsRefusedOrReportsItsLossAndTheCurrentOneStillWorks) {
  ASSERT_OK(Restart());
  ASSERT_OK(Write(MakeChunks(9, 10)));
  std::filesystem::copy(path_ / "log", other_log_);
  WriteRotations();
  SwapLog();
  EXPECT_THAT(Open().message(), testing::HasSubstr("the log is older than the index"));
  SwapLog();
  ExpectAllChunks();

  SwapLog();
  loss_permit_ = {kIdentity.cluster_id, kIdentity.server_id};
  for (int open_count = 0; open_count < 2; ++open_count) {
    ASSERT_OK(Open());
    EXPECT_TRUE(store().HasLostRecords());
    EXPECT_ERROR(ENOENT, RunTask(VerifyFragment(store(), chunks_[0])));
  }
}

TEST_F(ReplacedLogTest, AForeignLogThatNeverStartsLeavesTheIndexUsable) {
  ASSERT_OK(Restart());
  ASSERT_OK(Write(MakeChunks(9, 10)));
  opened_ = {};
  std::filesystem::rename(path_ / "log", other_log_);
  std::filesystem::remove_all(path_);
  WriteRotations();
  SwapLog();
  ASSERT_OK(Open());
  ASSERT_OK(Open());
  SwapLog();
  ExpectAllChunks();
  EXPECT_FALSE(std::filesystem::exists(path_ / "index.old"));
}

}  // namespace
}  // namespace stripeflow::store_test
