#include "meta/usage_counter.h"

#include "unit/meta/meta_fixture.h"

namespace stripeflow::meta {
namespace {

using UsageCounterTest = MetaFixture;

Task<Result<std::uint64_t>> ReturnSize(std::uint64_t size) { co_return size; }

TEST_F(UsageCounterTest, CountsStayExactOverPagesAndAskOnlyForChangedFiles) {
  KeyValueStore& store = *services_[0].store;
  std::size_t query_count = 0;
  UsageCounter counter(services_[0].process->loop(), store, [&](const FileInfo& file) {
    ++query_count;
    return ReturnSize(file.id % 2 + 1);
  });
  const auto change_files = [&](FileId first_id, FileId end_id, bool deletes) {
    Transaction transaction;
    for (FileId id = first_id; id < end_id; ++id) {
      const FileInfo file{.id = id, .uid = 7};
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
}

}  // namespace
}  // namespace stripeflow::meta
