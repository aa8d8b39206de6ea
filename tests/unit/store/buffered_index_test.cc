#include "store/index/buffered_index.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "simulator/simulated_index.h"
#include "store/index/caching_index.h"
#include "store/index/rocksdb_index.h"
#include "unit/store/data_directory_fixture.h"

namespace stripeflow::store_test {
namespace {

using Entries = std::vector<std::pair<std::string, std::string>>;

Entries ListEntries(IndexSnapshot& snapshot, std::string_view begin, std::string_view end,
                    std::size_t limit = SIZE_MAX) {
  Entries entries;
  EXPECT_OK(snapshot.Scan(begin, end, [&](std::string_view key, std::string_view value) {
    entries.emplace_back(key, value);
    return entries.size() < limit;
  }));
  return entries;
}

class BufferedIndexTest : public ::testing::Test {
 protected:
  std::unique_ptr<Index> CreateIndex(std::size_t buffer_size) {
    return CreateBufferedIndex(CreateCache(/*cache_size=*/16 * kKiB), buffer_size);
  }
  std::unique_ptr<Index> CreateCache(std::size_t cache_size) {
    return CreateCachingIndex(
        std::make_unique<simulator::SimulatedIndex>(files_, options_, random_), cache_size);
  }
  std::string GenerateKey() { return std::to_string(random_.GenerateBelow(200)); }
  IndexBatch GenerateBatch(int step) {
    IndexBatch batch;
    for (std::size_t count = random_.GenerateSkewed(1, 30); count > 0; --count) {
      std::optional<std::string>& value = batch[GenerateKey()];
      if (random_.Draw(0.7)) value = random_.Draw(0.1) ? "" : std::to_string(step);
    }
    return batch;
  }

  simulator::Random random_{1};
  const simulator::DriveOptions options_;
  simulator::IndexContents files_;
};

TEST_F(BufferedIndexTest, MatchesAnOrdinaryIndexAndPassesOnOnlyWholeBatches) {
  const std::unique_ptr<Index> index = CreateIndex(4 * kKiB);
  simulator::IndexContents expected_contents;
  simulator::SimulatedIndex expected(expected_contents, options_, random_);
  for (int step = 0; step < 2000; ++step) {
    const auto previous_files = files_.entries;
    const IndexBatch batch = GenerateBatch(step);
    ASSERT_OK(index->Write(batch));
    ASSERT_OK(expected.Write(batch));
    const bool is_flushed = random_.Draw(0.02);
    if (is_flushed) {
      ASSERT_OK(index->Flush());
      ASSERT_TRUE(files_.undo_batches.empty());
    }
    if (is_flushed || files_.entries != previous_files) {
      ASSERT_EQ(files_.entries, expected_contents.entries);
    }
    ASSERT_OK(index->TakeSnapshot()->Prefetch(GenerateKey(), GenerateKey()));
    for (int query_index = 0; query_index < 4; ++query_index) {
      const std::string begin = GenerateKey();
      const std::string end = random_.Draw(0.5) ? GenerateKey() : begin + "5";
      const std::size_t limit = random_.GenerateSkewed(1, 200);
      ASSERT_EQ(*index->TakeSnapshot()->Get(begin), *expected.TakeSnapshot()->Get(begin));
      ASSERT_EQ(ListEntries(*index->TakeSnapshot(), begin, end, limit),
                ListEntries(*expected.TakeSnapshot(), begin, end, limit));
    }
  }
}

TEST_F(BufferedIndexTest, PassesOnNewKeysAtItsSizeButNoRewrittenKey) {
  const std::unique_ptr<Index> index = CreateIndex(4 * kKiB);
  for (int step = 0; step < 1000; ++step) ASSERT_OK(index->Write({{"head", std::to_string(step)}}));
  EXPECT_TRUE(files_.entries.empty());
  for (int step = 0; step < 1000; ++step) {
    ASSERT_OK(index->Write({{std::to_string(step), std::string(100, 'x')}}));
    ASSERT_GT(std::ssize(files_.entries), step - 41);
  }
}

// Only queries that reach the base notice that its entries were removed.
TEST_F(BufferedIndexTest, CacheAnswersPrefetchedRangesAndFoundKeysUntilTheNextWrite) {
  const std::unique_ptr<Index> index = CreateCache(kMiB);
  ASSERT_OK(index->Write({{"a", "1"}, {"b", "2"}, {"c", "3"}, {"x", "4"}}));
  ASSERT_OK(index->TakeSnapshot()->Prefetch("a", "d"));
  ASSERT_EQ(*index->TakeSnapshot()->Get("x"), "4");
  files_.entries.clear();
  EXPECT_EQ(ListEntries(*index->TakeSnapshot(), "b", "c"), (Entries{{"b", "2"}}));
  EXPECT_EQ(*index->TakeSnapshot()->Get("x"), "4");
  EXPECT_EQ(ListEntries(*index->TakeSnapshot(), "b", "e"), Entries());
  ASSERT_OK(index->Write({{"z", "5"}}));
  EXPECT_EQ(ListEntries(*index->TakeSnapshot(), "b", "c"), Entries());
  EXPECT_EQ(*index->TakeSnapshot()->Get("x"), std::nullopt);
}

TEST_F(BufferedIndexTest, CacheStaysWithinItsSize) {
  constexpr int kKeyCount = 1000;
  const std::unique_ptr<Index> index = CreateCache(16 * kKiB);
  IndexBatch batch;
  for (int key = 0; key < kKeyCount; ++key) batch[std::to_string(key)] = std::string(kKiB, 'x');
  ASSERT_OK(index->Write(batch));
  const auto count_found_keys = [&] {
    return std::ranges::count_if(batch, [&](const auto& entry) {
      return index->TakeSnapshot()->Get(entry.first)->has_value();
    });
  };
  ASSERT_EQ(count_found_keys(), kKeyCount);
  files_.entries.clear();
  EXPECT_THAT(count_found_keys(), testing::AllOf(testing::Gt(0), testing::Lt(16)));
}

using BufferedRocksDbTest = DataDirectoryTest;

// The tables overlap, and have more blocks than the cache holds.
TEST_F(BufferedRocksDbTest, NonBlockingSnapshotAnswersCorrectlyOrNotAtAll) {
  constexpr int kKeyCount = 20'000;
  const auto open = [&] {
    return CreateBufferedIndex(test::GetValue(
        OpenRocksDbIndex(parent_.GetPath("index"), 256 * kKiB, IndexMode::kReadWrite)));
  };
  simulator::Random random(1);
  const auto generate_key = [&] { return fmt::format("{:05}", random.GenerateBelow(kKeyCount)); };
  std::unique_ptr<Index> index = open();
  for (int round = 0; round < 6; ++round) {
    IndexBatch batch;
    for (int count = 0; count < kKeyCount >> round; ++count) {
      std::optional<std::string>& value = batch[generate_key()];
      if (random.Draw(0.8)) value = fmt::format("{:50}", round);
    }
    ASSERT_OK(index->Write(batch));
    ASSERT_OK(index->Flush());
  }
  index.reset();
  index = open();
  std::map<int, int> counts_by_code;
  for (int step = 0; step < 4000; ++step) {
    const std::string key = generate_key();
    const std::string end = fmt::format("{:05}", std::stoi(key) + 10);
    const auto value = index->TakeNonBlockingSnapshot()->Get(key);
    Entries entries;
    const Status scan =
        index->TakeNonBlockingSnapshot()->Scan(key, end, [&](auto found, auto text) {
          entries.emplace_back(found, text);
          return true;
        });
    const auto expected_value = *index->TakeSnapshot()->Get(key);
    const Entries expected_entries = ListEntries(*index->TakeSnapshot(), key, end);
    ASSERT_TRUE(!value.ok() || *value == expected_value) << "key=" << key;
    ASSERT_TRUE(!scan.ok() || entries == expected_entries) << "key=" << key;
    ++counts_by_code[value.status().code()];
    ++counts_by_code[scan.code()];
  }
  EXPECT_THAT(counts_by_code, testing::ElementsAre(testing::Key(0), testing::Key(EWOULDBLOCK)));
}

TEST_F(BufferedRocksDbTest, NonBlockingSnapshotRefusesALongScanOfMemory) {
  const std::unique_ptr<Index> index =
      test::GetValue(OpenRocksDbIndex(parent_.GetPath("index"), 8 * kMiB, IndexMode::kReadWrite));
  const auto scan = [&] {
    return index->TakeNonBlockingSnapshot()->Scan("0", ":", [](auto, auto) { return true; });
  };
  EXPECT_OK(scan());
  for (const auto& value : {std::optional<std::string>("value"), std::optional<std::string>()}) {
    for (int key = 0; key < 1000; ++key) ASSERT_OK(index->Write({{std::to_string(key), value}}));
    EXPECT_ERROR(EWOULDBLOCK, scan());
  }
}

// Batch `step` adds key `step` and stores the number of such keys.
TEST_F(BufferedRocksDbTest, SnapshotsHaveWholeBatchesDuringWritesAndFlushes) {
  std::unique_ptr<Index> files =
      test::GetValue(OpenRocksDbIndex(parent_.GetPath("index"), kMiB, IndexMode::kReadWrite));
  const std::unique_ptr<Index> index =
      CreateBufferedIndex(CreateCachingIndex(std::move(files), kMiB), kKiB);
  std::atomic<bool> is_writing = true;
  const std::jthread reader([&] {
    while (is_writing) {
      const std::unique_ptr<IndexSnapshot> snapshot = index->TakeSnapshot();
      std::size_t key_count = 0;
      for (int prefix = 0; prefix < 100; ++prefix) {
        const std::string begin = fmt::format("{:02}", prefix);
        EXPECT_OK(snapshot->Prefetch(begin, begin + ":"));
        key_count += ListEntries(*snapshot, begin, begin + ":").size();
      }
      EXPECT_EQ(snapshot->Get("count")->value_or("0"), std::to_string(key_count));
    }
  });
  const std::jthread flusher([&] {
    while (is_writing) EXPECT_OK(index->Flush());
  });
  for (int step = 1; step <= 5000; ++step) {
    EXPECT_OK(index->Write({{fmt::format("{:04}", step), ""}, {"count", std::to_string(step)}}));
  }
  is_writing = false;
}

}  // namespace
}  // namespace stripeflow::store_test
