#include "store/index/index_updater.h"

#include <gtest/gtest.h>

#include <array>
#include <set>

#include "simulator/simulated_index.h"
#include "support/test_helpers.h"
#include "unit/store/test_records.h"

namespace stripeflow::store_test {
namespace {

// Refuses a fifth of the non-blocking calls.
class RefusingIndex final : public Index {
 public:
  RefusingIndex(Index& index, simulator::Random& random) : index_(index), random_(random) {}

  std::unique_ptr<IndexSnapshot> TakeSnapshot() override { return index_.TakeSnapshot(); }
  std::unique_ptr<IndexSnapshot> TakeNonBlockingSnapshot() override {
    return DrawRefusal() ? nullptr : std::make_unique<Snapshot>(*this);
  }
  Status Write(const IndexBatch& batch) override { return index_.Write(batch); }
  bool TryWrite(const IndexBatch& batch) override { return !DrawRefusal() && Write(batch).ok(); }
  Status Flush() override { return index_.Flush(); }

 private:
  struct Snapshot final : IndexSnapshot {
    explicit Snapshot(RefusingIndex& index) : owner(index) {}
    Result<std::optional<std::string>> Get(std::string_view key) override {
      if (owner.DrawRefusal()) return Status(EWOULDBLOCK, "refused");
      return owner.TakeSnapshot()->Get(key);
    }
    Status Scan(std::string_view /*begin*/, std::string_view /*end*/,
                const Visitor& /*visitor*/) override {
      return {EWOULDBLOCK, "refused"};
    }
    RefusingIndex& owner;
  };

  bool DrawRefusal() { return random_.Draw(0.2); }

  Index& index_;
  simulator::Random& random_;
};

// Counts the deleted keys within the ranges of its scans, which RocksDB may have to step over.
class TombstoneCountingIndex final : public Index {
 public:
  explicit TombstoneCountingIndex(Index& index) : index_(index) {}

  std::size_t scanned_tombstone_count() const { return scanned_tombstone_count_; }

  std::unique_ptr<IndexSnapshot> TakeSnapshot() override {
    return std::make_unique<Snapshot>(*this);
  }
  Status Write(const IndexBatch& batch) override {
    for (const auto& [key, value] : batch) {
      if (!value) tombstones_.insert(key);
    }
    return index_.Write(batch);
  }
  Status Flush() override { return index_.Flush(); }

 private:
  struct Snapshot final : IndexSnapshot {
    explicit Snapshot(TombstoneCountingIndex& index) : owner(index) {}
    Result<std::optional<std::string>> Get(std::string_view key) override {
      return owner.index_.TakeSnapshot()->Get(key);
    }
    Status Scan(std::string_view begin, std::string_view end, const Visitor& visitor) override {
      owner.scanned_tombstone_count_ +=
          std::distance(owner.tombstones_.lower_bound(begin), owner.tombstones_.lower_bound(end));
      return owner.index_.TakeSnapshot()->Scan(begin, end, visitor);
    }
    TombstoneCountingIndex& owner;
  };

  Index& index_;
  std::set<std::string, std::less<>> tombstones_;
  std::size_t scanned_tombstone_count_ = 0;
};

class IndexUpdaterTest : public testing::Test {
 protected:
  // Few distinct keys, so that many records replace or free another.
  Record GenerateRecord() {
    const FileId file = 1 + cursor_.previous_position / 20 + random_.GenerateBelow(3);
    const PutFragment put =
        MakeFragment(file, 1 + random_.GenerateBelow(2), {{100 * random_.GenerateBelow(3), 100}});
    const GroupId group = random_.GenerateBelow(3);
    const std::array<Record, 6> records = {put,
                                           put,
                                           FreeFragment{file, put.entry.fragment.GetKey()},
                                           MakeGroup(file, group, 100, {0, 1}),
                                           FreeGroup{file, group},
                                           MakeMark(file, random_.GenerateBetween(1, 1000))};
    return random_.Draw(0.01) ? MakeDeletion(file) : records[random_.GenerateBelow(records.size())];
  }

  LogBatch GenerateBatch() {
    LogBatch batch{.header = {.start = cursor_}};
    for (std::size_t count = random_.GenerateBelow(6); count > 0; --count) {
      const Record record = GenerateRecord();
      const std::uint32_t size = DescribeData(record).value_or(DataDescription{}).size;
      batch.header.entries.push_back({record, size});
      batch.addresses.push_back({.generation = cursor_.generation,
                                 .segment = cursor_.segment,
                                 .offset = cursor_.offset += size,
                                 .size = size});
    }
    ++cursor_.offset;
    ++cursor_.previous_position;
    if (random_.Draw(0.3)) {
      cursor_ = {cursor_.generation + 1, cursor_.segment + 1, 0, cursor_.previous_position};
    }
    batch.header.next = cursor_;
    return batch;
  }

  static std::vector<int> ListCodes(const IndexChanges& changes) {
    std::vector<int> codes;
    codes.reserve(changes.outcomes.size());
    for (const Result<Commit>& outcome : changes.outcomes) codes.push_back(outcome.status().code());
    return codes;
  }

  simulator::Random random_{1};
  LogCursor cursor_;
};

TEST_F(IndexUpdaterTest, ApplyContinuesWhereTryApplyWouldHaveBlocked) {
  const simulator::DriveOptions options;
  simulator::IndexContents contents;
  simulator::IndexContents expected_contents;
  simulator::SimulatedIndex files(contents, options, random_);
  simulator::SimulatedIndex expected_files(expected_contents, options, random_);
  RefusingIndex index(files, random_);
  IndexUpdater updater(index, {});
  IndexUpdater expected_updater(expected_files, {});
  constexpr int kStepCount = 500;
  int continued_count = 0;
  for (int step = 0; step < kStepCount; ++step) {
    const std::vector<LogBatch> batches = {GenerateBatch(), GenerateBatch()};
    std::optional<Result<IndexChanges>> attempt = updater.TryApply(batches);
    continued_count += attempt ? 0 : 1;
    const auto changes = test::GetValue(attempt ? std::move(*attempt) : updater.Apply(batches));
    const auto expected_changes = test::GetValue(expected_updater.Apply(batches));
    ASSERT_EQ(ListCodes(changes), ListCodes(expected_changes)) << "step=" << step;
    ASSERT_EQ(Encode(changes.segments), Encode(expected_changes.segments)) << "step=" << step;
    ASSERT_EQ(contents.entries, expected_contents.entries) << "step=" << step;
  }
  EXPECT_GT(continued_count, 0);
  EXPECT_LT(continued_count, kStepCount);
}

TEST_F(IndexUpdaterTest, PurgeDoesNotScanTheTombstonesOfEarlierFiles) {
  const simulator::DriveOptions options;
  simulator::IndexContents contents;
  simulator::SimulatedIndex files(contents, options, random_);
  TombstoneCountingIndex index(files);
  IndexUpdater updater(index, {});
  constexpr FileId kFileCount = 200;
  for (FileId file = kFileCount; file > 0; --file) {
    ASSERT_TRUE(updater.ApplyUnlogged(UpdateFile{file}, 1).ok());
    ASSERT_TRUE(test::GetValue(updater.ApplyUnlogged(MakeDeletion(file), 1)).needs_purge);
    ASSERT_FALSE(test::GetValue(updater.Purge(/*limit=*/16)).needs_purge);
    ASSERT_FALSE(contents.entries.contains(MakeKey(KeySpace::kPurge, file)));
  }
  EXPECT_LE(index.scanned_tombstone_count(), kFileCount);
}

TEST_F(IndexUpdaterTest, TheDeletionOfAFileWithoutRecordsStoresOnlyItsTombstone) {
  const simulator::DriveOptions options;
  simulator::IndexContents contents;
  simulator::SimulatedIndex index(contents, options, random_);
  IndexUpdater updater(index, {});
  ASSERT_FALSE(test::GetValue(updater.Purge(/*limit=*/16)).needs_purge);
  EXPECT_FALSE(test::GetValue(updater.ApplyUnlogged(MakeDeletion(1), 1)).needs_purge);
  EXPECT_TRUE(contents.entries.contains(MakeKey(KeySpace::kFile, FileId{1})));
  EXPECT_EQ(contents.entries.size(), 1);
}

}  // namespace
}  // namespace stripeflow::store_test
