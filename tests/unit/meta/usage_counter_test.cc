#include "meta/quota/usage_counter.h"

#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

using UsageCounterTest = MetaFixture;

Task<Result<std::uint64_t>> ReturnSize(std::uint64_t size) { co_return size; }

Task<Result<std::vector<TimePoint>>> ReportChanges(std::vector<const FileInfo*> files,
                                                   FileId written_file) {
  std::vector<TimePoint> times(files.size());
  std::ranges::transform(files, times.begin(), [&](const FileInfo* file) {
    return file->id == written_file ? TimePoint::max() : TimePoint::min();
  });
  co_return times;
}

TEST_F(UsageCounterTest, CountsStayExactOverPagesAndAskOnlyForChangedFiles) {
  KeyValueStore& store = *services_[0].store;
  std::size_t query_count = 0;
  const auto query_size = [&](const FileInfo& file) {
    ++query_count;
    return ReturnSize(file.id % 2 + 1);
  };
  FileId written_file = 0;
  const auto query_changes = [&](ServerId /*server*/, const std::vector<const FileInfo*>& files) {
    return ReportChanges(files, written_file);
  };
  UsageCounter counter(services_[0].process->loop(), store, query_size, query_changes);
  const auto change_files = [&](FileId first_id, FileId end_id, bool deletes) {
    Transaction transaction;
    for (FileId id = first_id; id < end_id; ++id) {
      const FileInfo file{.id = id, .uid = 7, .parent = 1, .layout = {.servers = {0, 1}}};
      deletes ? transaction.deletions.push_back({kFiles.GetKey(id)})
              : transaction.puts.push_back({kFiles.GetKey(id), EncodeValue(file)});
    }
    ASSERT_TRUE(RunTask(store.Execute(transaction)).ok());
  };
  const auto count_usage = [&] {
    RunTask(counter.WaitForCount(7, simulator_.Now(), GetDeadline()));
    return counter.FindCount(7)->usage.at(7);
  };
  change_files(1000, 4000, /*deletes=*/false);
  change_files(10'000, 14'000, /*deletes=*/false);
  EXPECT_EQ(count_usage(), (QuotaAmount{10'500, 7000}));
  EXPECT_EQ(count_usage(), (QuotaAmount{10'500, 7000}));
  EXPECT_EQ(query_count, 7000);

  change_files(2000, 4000, /*deletes=*/true);
  change_files(5000, 9000, /*deletes=*/false);
  counter.NoteGrownFiles({1000});
  EXPECT_EQ(count_usage(), (QuotaAmount{13'500, 9000}));
  EXPECT_EQ(query_count, 11'001);

  written_file = 1001;
  EXPECT_EQ(count_usage(), (QuotaAmount{13'500, 9000}));
  EXPECT_EQ(query_count, 11'002);
}

TEST_F(UsageCounterTest, ARemovedFileCountsOnlyIfItStaysOpen) {
  KeyValueStore& store = *services_[0].store;
  UsageCounter counter(
      services_[0].process->loop(), store, [](const FileInfo& file) { return ReturnSize(file.id); },
      [](ServerId /*server*/, const auto& files) { return ReportChanges(files, 0); });
  Transaction creation;
  for (const FileId id : {1000, 2000}) {
    creation.puts.push_back({kFiles.GetKey(id), EncodeValue(FileInfo{.id = id, .uid = 7})});
  }
  ASSERT_TRUE(RunTask(store.Execute(creation)).ok());
  const TimePoint start_time = simulator_.Now();
  counter.RequestCount(7, start_time);
  simulator_.RunFor(100ms);
  Transaction release;
  release.deletions.push_back({kFiles.GetKey(1000)});
  ASSERT_TRUE(RunTask(store.Execute(release)).ok());
  RunTask(counter.WaitForCount(7, start_time, GetDeadline()));
  EXPECT_EQ(counter.FindCount(7)->usage.at(7), (QuotaAmount{2000, 1}));
}

}  // namespace
}  // namespace stripeflow::meta
