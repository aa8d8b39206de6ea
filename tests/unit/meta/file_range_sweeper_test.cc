#include "meta/quota/file_range_sweeper.h"

#include <gtest/gtest-spi.h>

#include "meta/active_format.h"
#include "meta/namespace/layout_index.h"
#include "meta/quota/file_record_cache.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

constexpr FileId kFileId = 100 * kFileRangeSize;

class FileRangeSweeperTest : public MetaFixture {
 protected:
  KeyValueStore& store() { return *services_[0].store; }

  static Transaction MakeCreation(FileId id) {
    const FileInfo file{.id = id, .parent = 1, .layout = {.servers = {0}}};
    return {.puts = {{kFiles.GetKey(id), EncodeValue(file)}}};
  }
  static Transaction MakeDeletion(FileId id) { return {.deletions = {{kFiles.GetKey(id)}}}; }
  void Commit(Transaction transaction) {
    Operation operation(store(), /*is_retry=*/false);
    operation.transaction() = std::move(transaction);
    ASSERT_TRUE(RunTask(operation.Commit()).ok());
  }
  std::size_t CountKeysAfterSweep() {
    simulator_.RunFor(2 * FileRangeSweeper::kInterval);
    return CountKeys(kFileRanges);
  }
};

TEST_F(FileRangeSweeperTest, OnlyRangesWithFilesKeepTheirKeys) {
  const std::size_t initial_count = CountKeys(kFileRanges);
  for (FileId index = 0; index < 10; ++index)
    Commit(MakeCreation(kFileId + index * kFileRangeSize));
  EXPECT_EQ(CountKeysAfterSweep(), initial_count + 10);
  for (FileId index = 1; index < 10; ++index)
    Commit(MakeDeletion(kFileId + index * kFileRangeSize));
  EXPECT_EQ(CountKeysAfterSweep(), initial_count + 1);
}

TEST_F(FileRangeSweeperTest, KeysStayWhileServicesOfFormat8MayRun) {
  const std::size_t initial_count = CountKeys(kFileRanges);
  Commit({.puts = {{kActiveFormatKey, EncodeValue(ActiveFormat{8})}}});
  Commit(MakeDeletion(kFileId));
  EXPECT_EQ(CountKeysAfterSweep(), initial_count + 1);
}

TEST_F(FileRangeSweeperTest, CachesDropAFileWhoseRangeHasNoKeyBeforeAndAfterItsDeletion) {
  const std::size_t initial_count = CountKeys(kFileRanges);
  LayoutIndex layouts(services_[0].process->loop(), store());
  FileRecordCache records(store());
  const auto expect_file_count = [&](std::size_t expected_count) {
    EXPECT_EQ(RunTask(layouts.ListFiles({.server = 0}))->files.size(), expected_count);
    const std::set<FileRecordCache::Subject> subjects = {std::nullopt};
    ASSERT_TRUE(RunTask(records.Update(subjects)).ok());
    EXPECT_EQ(records.ranges().count(kFileId), expected_count);
  };
  ASSERT_TRUE(database_.Apply(MakeCreation(kFileId)).ok());  // As format 6 has stored it.
  expect_file_count(1);
  Commit(MakeDeletion(kFileId));
  ASSERT_EQ(CountKeysAfterSweep(), initial_count);
  expect_file_count(0);
}

// A known issue. A server may name any earlier writer as its evidence against a rollback.
TEST_F(FileRangeSweeperTest, KeysOfStoppedServicesAreDeleted) {
  StartServers(2);
  client_ = StartClient("writer", 0);
  constexpr std::size_t kStartCount = 80;
  for (std::size_t index = 0; index < kStartCount; ++index) {
    ASSERT_TRUE(StartService(0, {}).ok());
    ASSERT_TRUE(Create(fmt::format("/{}", index)).ok());
  }
  simulator_.RunFor(2 * FileRangeSweeper::kInterval);
  const std::size_t writer_count = CountKeys(kWriters);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(writer_count, kStartCount), "writer_count");
}

}  // namespace
}  // namespace stripeflow::meta
