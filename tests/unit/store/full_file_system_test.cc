#include <sys/mount.h>

#include <fstream>

#include "base/async.h"
#include "base/mix_bits.h"
#include "simulator/simulated_index.h"
#include "store/index/overlay_index.h"
#include "store/index/rocksdb_index.h"
#include "unit/store/data_directory_fixture.h"

namespace stripeflow::store_test {
namespace {

std::string ListEntries(Index& index, std::string_view begin, std::size_t limit) {
  std::string text;
  EXPECT_OK(index.TakeSnapshot()->Scan(begin, "x", [&](auto key, auto value) {
    text += fmt::format("{}={} ", key, value);
    return --limit > 0;
  }));
  return text;
}

TEST(OverlayIndexTest, MatchesAnOrdinaryIndexBeforeAndAfterItIsStored) {
  simulator::Random random(1);
  const simulator::DriveOptions options;
  const auto generate_key = [&] { return std::string(1, 'a' + random.GenerateBelow(26)); };
  for (int round = 0; round < 20; ++round) {
    simulator::IndexContents files;
    for (int count = 0; count < 10; ++count) files.entries[generate_key()] = "stored";
    simulator::IndexContents expected_contents = files;
    simulator::SimulatedIndex expected(expected_contents, options, random);
    bool has_space = false;
    const auto open = [&](IndexMode) -> Result<std::unique_ptr<Index>> {
      return std::make_unique<simulator::SimulatedIndex>(files, options, random);
    };
    const auto index = test::GetValue(OpenOverlayIndex(open, [&] { return has_space; }));
    for (int step = 0; step < 40; ++step) {
      const IndexBatch batch = {{generate_key(), std::to_string(step)}, {generate_key(), {}}};
      ASSERT_OK(index->Write(batch));
      ASSERT_OK(expected.Write(batch));
      has_space = step >= 30;
      EXPECT_ERROR(has_space ? 0 : kIndexReadOnlyError, index->Flush());
      const std::string key = generate_key();
      const std::size_t limit = random.GenerateSkewed(1, 30);
      EXPECT_EQ(*index->TakeSnapshot()->Get(key), *expected.TakeSnapshot()->Get(key));
      EXPECT_EQ(ListEntries(*index, key, limit), ListEntries(expected, key, limit));
    }
    EXPECT_EQ(files.entries, expected_contents.entries);
  }
}

// The data directory is on a small tmpfs.
class SmallFileSystemTest : public DataDirectoryTest {
 protected:
  void SetUp() override {
    std::filesystem::create_directory(root_);
    if (::mount("tmpfs", root_.c_str(), "tmpfs", 0, "size=16M") != 0) {
      GTEST_SKIP() << "mounting tmpfs needs root";
    }
  }
  void TearDown() override {
    opened_ = {};
    ::umount2(root_.c_str(), MNT_DETACH);
  }
  Task<Status> RunLoopBriefly() {
    co_await SleepFor(*loop_, 10ms);
    co_return Status();
  }
  Status Append(Record record) {
    return RunTask(AppendRecord(*loop_, store(), std::move(record))).status();
  }

  const std::filesystem::path root_ = path_.parent_path();
};

// Another program has filled the file system.
class FullFileSystemTest : public SmallFileSystemTest {
 protected:
  void SetUp() override {
    SmallFileSystemTest::SetUp();
    if (IsSkipped()) return;
    ASSERT_OK(Restart());
    ASSERT_OK(Write(MakeChunks(2, 100)));
    ASSERT_OK(Restart());
    ASSERT_OK(Write(chunks_));
    FillFileSystem();
  }
  void FillFileSystem() const {
    std::ofstream filler(root_ / "filler", std::ios::app);
    while (filler << std::string(kBlockSize, 'x') << std::flush) continue;
  }

  const std::vector<PutFragment> chunks_ = MakeChunks(1, 100);
};

TEST_F(FullFileSystemTest, ARestartedStoreServesAllButNewDataUntilThereIsSpace) {
  for (std::uint64_t count = 1; count <= 3; ++count) {
    ASSERT_OK(Restart());
    EXPECT_OK(RunTask(VerifyFragments(store(), chunks_)));
    EXPECT_EQ(RunTask(store().GetFileState(1))->GetSize(), count - 1);
    EXPECT_OK(Append(MakeMark(1, count)));
    EXPECT_ERROR(ENOSPC, Write(MakeChunks(3, 1)));
    EXPECT_EQ(store().GetStatistics().available_bytes, 0);
  }
  EXPECT_OK(Append(MakeDeletion(2)));
  EXPECT_OK(RunTask(store().Close()));
  ASSERT_OK(Restart());

  std::filesystem::remove(root_ / "filler");
  EXPECT_TRUE(test::WaitUntil([&] {
    EXPECT_OK(RunTask(RunLoopBriefly()));
    return store().HasFreeSpace(kChunkSize);
  }));
  EXPECT_OK(Write(MakeChunks(3, 200)));
  ASSERT_OK(Restart());
  EXPECT_OK(RunTask(VerifyFragments(store(), chunks_)));
  EXPECT_OK(RunTask(VerifyFragments(store(), MakeChunks(3, 200))));
  EXPECT_TRUE(RunTask(store().GetFileState(2))->is_deleted);
}

TEST_F(FullFileSystemTest, AFailedCheckpointAsksForAReopening) {
  Status failure;
  store().SetFailureHandler([&](const Status& status) { failure = status; });
  ASSERT_OK(Append(MakeDeletion(2)));
  EXPECT_TRUE(test::WaitUntil([&] {
    EXPECT_OK(RunTask(RunLoopBriefly()));
    // The other program also takes the space that the log returns.
    FillFileSystem();
    std::ignore = Append(MakeMark(1, 1));
    return !failure.ok();
  }));
  EXPECT_TRUE(RequiresReopening(failure)) << failure.message();
  ASSERT_OK(Restart());
  EXPECT_OK(RunTask(VerifyFragments(store(), chunks_)));
}

TEST_F(SmallFileSystemTest, TheLogShrinksForAGrowingIndexAndGrowsAgainAfterDeletions) {
  options_.capacity = 16 * kMiB;
  options_.index_cache_size = 1 * kMiB;
  ASSERT_OK(Restart());
  const std::uint64_t capacity = store().GetStatistics().capacity_bytes;
  EXPECT_ERROR(ENOSPC, Write(MakeChunks(1, options_.capacity / kChunkSize + 1)));
  ASSERT_OK(Append(MakeDeletion(1)));
  // Like the server, it opens the directory again if the index had no space.
  const auto run_with_reopening = [&](const auto& operation) {
    return test::WaitUntil([&] {
      const Status status = operation();
      if (status.code() == EIO) {
        EXPECT_OK(Restart());
      }
      if (!status.ok()) {
        EXPECT_OK(RunTask(RunLoopBriefly()));
      }
      return status.ok();
    });
  };
  // These take more than twice the file system's headroom in the index.
  for (Version version = 0; version < 20000;) {
    std::vector<PutFragment> fragments;
    for (; fragments.size() < 1000; ++version) {
      fragments.push_back(MakeFragment(2, MixBits(version), {{MixBits(~version) >> 8, 1}}));
    }
    ASSERT_TRUE(run_with_reopening([&] { return Write(fragments); })) << "version=" << version;
  }
  ASSERT_TRUE(run_with_reopening([&] { return Append(MakeDeletion(2)); }));
  for (const PutFragment& chunk : MakeChunks(3, capacity * 9 / 10 / kChunkSize)) {
    ASSERT_TRUE(run_with_reopening([&] { return Append(chunk); }));
  }
}

TEST_F(SmallFileSystemTest, FlushesOfTheIndexDoNotWaitForACompactionThatHasNoSpace) {
  std::unique_ptr<Index> index;
  for (std::uint64_t step = 0; step < 40; ++step) {
    const std::string value(AsString(MakeData(step, step < 7 ? 1300 * kKiB : 1).view));
    const auto write_table = [&]() -> Status {
      if (!index) {
        SF_ASSIGN_OR_RETURN(index, OpenRocksDbIndex(root_ / "index", 32 * kMiB));
      }
      SF_RETURN_IF_ERROR(index->Write({{"0", ""}, {fmt::format("1{}", step), value}, {"2", ""}}));
      return index->Flush();
    };
    // The compaction's output fills the file system for a moment.
    ASSERT_TRUE(test::WaitUntil([&] {
      const Status status = write_table();
      if (status.code() == kIndexFullError) index.reset();
      return status.ok();
    }));
  }
}

}  // namespace
}  // namespace stripeflow::store_test
