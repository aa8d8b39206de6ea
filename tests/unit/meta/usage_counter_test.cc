#include "meta/quota/usage_counter.h"

#include "unit/meta/counting_store.h"
#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

using Record = UsageCounter::Record;

constexpr QuotaOwner kUser{OwnerKind::kUser, 7};

class UsageCounterTest : public MetaFixture {
 protected:
  void Commit(Transaction transaction) {
    Operation operation(*services_[0].store, /*is_retry=*/false);
    operation.transaction() = std::move(transaction);
    ASSERT_TRUE(RunTask(operation.Commit()).ok());
  }
};

Task<Result<std::uint64_t>> ReturnSize(std::uint64_t size) { co_return size; }

Task<Result<std::vector<TimePoint>>> ReportChanges(std::vector<const Record*> files,
                                                   FileId written_file) {
  std::vector<TimePoint> times(files.size());
  std::ranges::transform(files, times.begin(), [&](const Record* file) {
    return file->id == written_file ? TimePoint::max() : TimePoint::min();
  });
  co_return times;
}

TEST_F(UsageCounterTest, CountsStayExactOverPagesAndAskOnlyForChangedFiles) {
  KeyValueStore& store = *services_[0].store;
  std::size_t query_count = 0;
  const auto query_size = [&](const Record& file) {
    ++query_count;
    return ReturnSize(file.id % 2 + 1);
  };
  FileId written_file = 0;
  const auto query_changes = [&](ServerId /*server*/, const std::vector<const Record*>& files) {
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
    Commit(transaction);
  };
  const auto count_usage = [&] {
    RunTask(counter.WaitForCount(kUser, simulator_.Now(), GetDeadline()));
    return counter.FindCount(kUser)->usage.at(kUser);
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

TEST_F(UsageCounterTest, LaterCountsReadOnlyTheRangesThatHaveChanged) {
  CountingStore store(*services_[0].store);
  UsageCounter counter(
      services_[0].process->loop(), store, [](const Record& /*file*/) { return ReturnSize(1); },
      [](ServerId /*server*/, const auto& files) { return ReportChanges(files, 0); });
  const auto make_put = [](FileId id, std::uint32_t uid) {
    return Put{kFiles.GetKey(id), EncodeValue(FileInfo{.id = id, .uid = uid, .parent = 1})};
  };
  const auto count_files = [&](std::uint32_t uid) {
    const QuotaOwner user{OwnerKind::kUser, uid};
    store.returned_count = 0;
    RunTask(counter.WaitForCount(user, simulator_.Now(), GetDeadline()));
    return counter.FindCount(user)->usage.at(user).file_count;
  };
  // As an earlier format has stored them, with 100 files in each range.
  Transaction old_files;
  for (FileId index = 0; index < 3000; ++index)
    old_files.puts.push_back(make_put((index / 100 + 1) * kFileRangeSize + index % 100, 7));
  ASSERT_TRUE(RunTask(store.Execute(old_files)).ok());
  EXPECT_EQ(count_files(7), 3000);
  EXPECT_EQ(count_files(7), 3000);
  EXPECT_LE(store.returned_count, 5);

  Commit({.puts = {make_put(kFileRangeSize, 8), make_put(100 * kFileRangeSize, 7)},
          .deletions = {{kFiles.GetKey(2 * kFileRangeSize)}}});
  EXPECT_EQ(count_files(7), 2999);
  EXPECT_LE(store.returned_count, 210);
  EXPECT_EQ(count_files(8), 1);
  EXPECT_LE(store.returned_count, 110);
}

TEST_F(UsageCounterTest, AGroupCountsTheFilesOfAllItsUsers) {
  UsageCounter counter(
      services_[0].process->loop(), *services_[0].store,
      [](const Record& file) { return ReturnSize(file.id); },
      [](ServerId /*server*/, const auto& files) { return ReportChanges(files, 0); });
  const auto store_file = [&](FileId id, std::uint32_t uid, std::uint32_t gid) {
    const FileInfo file{.id = id, .uid = uid, .gid = gid, .parent = 1};
    Commit({.puts = {{kFiles.GetKey(id), EncodeValue(file)}}});
  };
  const auto count_usage = [&](QuotaOwner owner) {
    RunTask(counter.WaitForCount(owner, simulator_.Now(), GetDeadline()));
    return counter.FindCount(owner)->usage.at(owner);
  };
  store_file(100, 7, 8);
  store_file(200, 8, 7);
  store_file(4000, 9, 7);
  EXPECT_EQ(count_usage(kUser), (QuotaAmount{100, 1}));
  EXPECT_EQ(count_usage({OwnerKind::kGroup, 7}), (QuotaAmount{4200, 2}));
  store_file(200, 8, 8);
  EXPECT_EQ(count_usage({OwnerKind::kGroup, 7}), (QuotaAmount{4000, 1}));
  EXPECT_EQ(count_usage({OwnerKind::kGroup, 8}), (QuotaAmount{300, 2}));
}

TEST_F(UsageCounterTest, ARemovedFileCountsOnlyIfItStaysOpen) {
  KeyValueStore& store = *services_[0].store;
  UsageCounter counter(
      services_[0].process->loop(), store, [](const Record& file) { return ReturnSize(file.id); },
      [](ServerId /*server*/, const auto& files) { return ReportChanges(files, 0); });
  Transaction creation;
  for (const FileId id : {1000, 2000}) {
    creation.puts.push_back({kFiles.GetKey(id), EncodeValue(FileInfo{.id = id, .uid = 7})});
  }
  Commit(creation);
  const auto count_during_release = [&](FileId id) {
    const TimePoint start_time = simulator_.Now();
    counter.RequestCount(kUser, start_time);
    simulator_.RunFor(100ms);
    Commit({.deletions = {{kFiles.GetKey(id)}}});
    RunTask(counter.WaitForCount(kUser, start_time, GetDeadline()));
    return counter.FindCount(kUser)->usage.at(kUser);
  };
  EXPECT_EQ(count_during_release(1000), (QuotaAmount{2000, 1}));
  simulator_.RunFor(1min);
  // A count has seen this one before its last close.
  EXPECT_EQ(count_during_release(2000), QuotaAmount());
}

}  // namespace
}  // namespace stripeflow::meta
