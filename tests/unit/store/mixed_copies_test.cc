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

// Both branches fill the same segments under the same generations, with batches of the same sizes.
TEST_P(MixedCopiesTest, TheSegmentsOfAnAbandonedBranchBeforeTheCurrentHead) {
  const DriveContents branch_point = server_.TakeCopy();
  const auto write_branch = [&](FileId file) {
    server_.Kill();
    server_.drive.contents() = branch_point;
    EXPECT_OK(server_.Restart());
    for (const PutFragment& chunk : MakeChunks(file, 20 + GetParam())) {
      EXPECT_OK(server_.Append(chunk));
    }
    // With odd seeds, segments without live records separate the file from the head.
    for (const PutFragment& chunk : MakeChunks(400, GetParam() % 2 * kChunkCount)) {
      EXPECT_OK(server_.Append(chunk));
    }
    EXPECT_OK(server_.Append(MakeDeletion(400)));
    server_.simulator.RunFor(1s);
    const PutFragment last_chunk = MakeChunks(500, 1).front();
    EXPECT_OK(server_.Append(last_chunk));
    const std::uint32_t head_segment = server_.GetAddress(last_chunk).segment;
    EXPECT_OK(server_.RunTask(server_.store->Close()));
    server_.Kill();
    return head_segment;
  };
  write_branch(200);
  const DriveContents abandoned = server_.drive.contents();
  const std::uint32_t head_segment = write_branch(300);
  const DriveContents current = server_.drive.contents();
  // With and without the superblock of the abandoned branch.
  for (const std::uint64_t begin : {std::uint64_t{0}, kFirstSegmentOffset}) {
    server_.Kill();
    server_.drive.contents() = current;
    server_.drive.contents().log.CopyRange(abandoned.log, begin,
                                           kFirstSegmentOffset + head_segment * kSegmentSize);
    EXPECT_ERROR(kIndexDamagedError, server_.Open()) << "begin=" << begin;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MixedCopiesTest, testing::Range<std::uint64_t>(1, 13));

// An interrupted restore leaves the start of the current log before the end of an old one. The
// latest segments are in the first part, and the last one in the file is the same in both copies.
TEST(LogVerificationTest, ALogWhoseEndIsFromAnOldCopyDoesNotMatchItsIndex) {
  SimulatedStore server;
  ASSERT_OK(server.Restart());
  const auto replace_file = [&](FileId old_file, FileId new_file, std::size_t chunk_count) {
    EXPECT_OK(server.Append(MakeDeletion(old_file)));
    server.simulator.RunFor(2s);
    EXPECT_OK(server.AppendAll(MakeChunks(new_file, chunk_count)));
    EXPECT_OK(server.RunTask(server.store->Close()));
    server.Kill();
    DriveContents copy = server.drive.contents();
    EXPECT_OK(server.Restart());
    return copy;
  };
  for (FileId file = 1; file <= 3; ++file) ASSERT_OK(server.AppendAll(MakeChunks(file, 100)));
  const DriveContents old_copy = replace_file(1, 4, 80);
  replace_file(2, 5, 80);
  const DriveContents new_copy = replace_file(4, 6, 60);
  const std::uint32_t last_changed_segment = server.GetAddress(MakeChunks(5, 80).back()).segment;
  ASSERT_LT(server.GetAddress(MakeChunks(6, 60).back()).segment, last_changed_segment);
  for (std::uint32_t segment = 0; segment <= last_changed_segment; ++segment) {
    server.Kill();
    server.drive.contents() = new_copy;
    server.drive.contents().log.CopyRange(old_copy.log,
                                          kFirstSegmentOffset + segment * kSegmentSize, UINT64_MAX);
    EXPECT_ERROR(kIndexDamagedError, server.Open()) << "segment=" << segment;
  }
}

// The reads of a start, on a log that has been filled with `file_count` files and rotated once.
std::uint64_t CountStartupReads(FileId file_count) {
  SimulatedStore server;
  server.options.capacity = (8 + 2 * file_count) * kSegmentSize;
  EXPECT_OK(server.Restart());
  for (FileId file = 1; file <= file_count; ++file)
    EXPECT_OK(server.AppendAll(MakeChunks(file, 14)));
  // Replacing the files in reverse order gives later segments of the file lower generations.
  for (FileId file = file_count; file >= 1; --file) {
    EXPECT_OK(server.Append(MakeDeletion(file)));
    server.simulator.RunFor(2s);
    EXPECT_OK(server.AppendAll(MakeChunks(file_count + file, 14)));
  }
  EXPECT_OK(server.RunTask(server.store->Close()));
  const std::uint64_t initial_count = server.drive.read_count();
  EXPECT_OK(server.Open());
  return server.drive.read_count() - initial_count;
}

TEST(LogVerificationTest, TheReadsOfAStartDoNotGrowWithTheLog) {
  EXPECT_LT(CountStartupReads(400), 1.25 * CountStartupReads(40));
}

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
