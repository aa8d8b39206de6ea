#include <sys/mount.h>

#include <fstream>

#include "base/async.h"
#include "simulator/simulated_index.h"
#include "store/overlay_index.h"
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

// The data directory is on a small tmpfs, which another program fills.
class FullFileSystemTest : public DataDirectoryTest {
 protected:
  void SetUp() override {
    std::filesystem::create_directory(root_);
    if (::mount("tmpfs", root_.c_str(), "tmpfs", 0, "size=16M") != 0) {
      GTEST_SKIP() << "mounting tmpfs needs root";
    }
    ASSERT_OK(Restart());
    ASSERT_OK(Write(MakeChunks(2, 100)));
    ASSERT_OK(Restart());
    ASSERT_OK(Write(chunks_));
    std::ofstream filler(root_ / "filler");
    while (filler << std::string(kBlockSize, 'x') << std::flush) continue;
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
    return !failure.ok();
  }));
  EXPECT_TRUE(RequiresReopening(failure)) << failure.message();
  ASSERT_OK(Restart());
  EXPECT_OK(RunTask(VerifyFragments(store(), chunks_)));
}

}  // namespace
}  // namespace stripeflow::store_test
