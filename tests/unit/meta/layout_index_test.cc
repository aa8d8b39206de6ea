#include "meta/namespace/layout_index.h"

#include <gtest/gtest.h>

#include <set>

#include "protocol/file_list_cursor.h"
#include "simulator/memory_store.h"
#include "simulator/simulator.h"
#include "unit/meta/counting_store.h"

namespace stripeflow::meta {
namespace {

constexpr ServerId kServerCount = 16;
constexpr FileId kFileCount = 5000;

// Takes a random time before and after each transaction.
class DelayingStore final : public KeyValueStore {
 public:
  DelayingStore(EventLoop& loop, MemoryDatabase& database) : loop_(loop), database_(database) {}

  Task<Result<TransactionResult>> Execute(Transaction transaction) override {
    co_await SleepFor(loop_, AddJitter(loop_, 1ms));
    Result<TransactionResult> result = database_.Apply(transaction);
    co_await SleepFor(loop_, AddJitter(loop_, 1ms));
    co_return result;
  }

 private:
  EventLoop& loop_;
  MemoryDatabase& database_;
};

class LayoutIndexTest : public testing::Test {
 protected:
  // The files have the even ids, and no keys in kFileRanges, like those of an earlier format.
  LayoutIndexTest() {
    for (FileId id = 0; id < 2 * kFileCount; id += 2) {
      EXPECT_TRUE(database_.Apply({.puts = {{kFiles.GetKey(id), EncodeValue(MakeFile(id))}}}).ok());
      files_.insert(id);
    }
  }

  static ServerId GetServer(FileId id) { return id / 2 % kServerCount; }
  static FileInfo MakeFile(FileId id) { return {.id = id, .layout = {.servers = {GetServer(id)}}}; }

  // Deletes or creates the file at once.
  void ToggleFile(FileId id) {
    Transaction write{.puts = {{kFileRanges.GetKey(id / kFileRangeSize * kFileRangeSize),
                                EncodeValue(Marker())}}};
    if (files_.insert(id).second) {
      write.puts.push_back({kFiles.GetKey(id), EncodeValue(MakeFile(id))});
    } else {
      files_.erase(id);
      write.deletions.push_back({kFiles.GetKey(id)});
    }
    EXPECT_TRUE(database_.Apply(write).ok());
    toggled_files_.push_back(id);
  }

  // Expects exactly the selected files, apart from those that change during the listing.
  Task<> CheckListing(LayoutIndex& index, ListFilesRequest request) {
    const std::size_t toggle_count = toggled_files_.size();
    std::set<FileId> actual;
    for (FileListCursor cursor(request); cursor.has_more();) {
      const Result<FilePage> page = co_await index.ListFiles(cursor.request());
      for (const ListedFile& file : page->files) EXPECT_TRUE(actual.insert(file.id).second);
      cursor.AdvancePast(*page);
    }
    std::set<FileId> expected = files_;
    std::erase_if(expected, [&](FileId id) {
      return id < request.first_id || id >= request.end_id || GetServer(id) != request.server;
    });
    for (const FileId id : std::span(toggled_files_).subspan(toggle_count)) {
      actual.erase(id);
      expected.erase(id);
    }
    EXPECT_EQ(actual, expected);
  }

  void ListAllServers(LayoutIndex& index, FileId end_id = kMaxFileId) {
    const auto check_server = [&](std::size_t server) {
      return CheckListing(index, {.server = static_cast<ServerId>(server), .end_id = end_id});
    };
    simulator_.RunTask(ForEachConcurrently(kServerCount, kServerCount, check_server));
  }

  simulator::Simulator simulator_{1};
  simulator::Process process_{simulator_, "meta"};
  MemoryDatabase database_;
  DelayingStore delaying_store_{process_.loop(), database_};
  CountingStore store_{delaying_store_};
  std::set<FileId> files_;
  std::vector<FileId> toggled_files_;
};

TEST_F(LayoutIndexTest, AllServersShareOneScan) {
  LayoutIndex index(process_.loop(), store_);
  ListAllServers(index);
  ListAllServers(index);
  EXPECT_LT(store_.returned_count, kFileCount + kFileCount / 10);
}

TEST_F(LayoutIndexTest, ChangeAboveTheEndOfTheListingReadsNoRecord) {
  LayoutIndex index(process_.loop(), store_);
  ListAllServers(index);
  ToggleFile(10 * kFileRangeSize);
  store_.returned_count = 0;
  ListAllServers(index, /*end_id=*/10 * kFileRangeSize);
  EXPECT_EQ(store_.returned_count, 0);
  ListAllServers(index);
}

TEST_F(LayoutIndexTest, RestoreInvalidatesFilesWithoutMarkers) {
  LayoutIndex index(process_.loop(), store_);
  ListAllServers(index);
  const Transaction restore{.puts = {{kFiles.GetKey(1), EncodeValue(MakeFile(1))},
                                     {kRestoreKey, EncodeValue(RestoreRecord())}}};
  ASSERT_TRUE(database_.Apply(restore).ok());
  files_.insert(1);
  ListAllServers(index);
}

TEST_F(LayoutIndexTest, ListingsAreCompleteBesideConcurrentChanges) {
  for (const std::size_t cache_size : {LayoutIndex::kDefaultMaxCacheSize, 200 * kKiB}) {
    LayoutIndex index(process_.loop(), store_, cache_size);
    simulator::Random& random = simulator_.random();
    const auto run_step = [&](std::size_t /*index*/) -> Task<> {
      co_await SleepFor(process_.loop(), AddJitter(process_.loop(), 3ms));
      const FileId id = random.GenerateBetween(0, 3 * kFileCount);
      ToggleFile(id);
      const FileId first_id = random.Draw(0.5) ? 0 : random.GenerateBetween(0, id);
      const FileId end_id = random.Draw(0.5) ? kMaxFileId : id + 1;
      co_await CheckListing(index,
                            {.first_id = first_id, .server = GetServer(id), .end_id = end_id});
    };
    simulator_.RunTask(ForEachConcurrently(150, 8, run_step));
  }
}

}  // namespace
}  // namespace stripeflow::meta
