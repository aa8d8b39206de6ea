#include <gtest/gtest.h>

#include "etcd/log_ordered_store.h"
#include "protocol/meta_types.h"
#include "simulator/memory_store.h"
#include "simulator/simulator.h"

namespace stripeflow::meta {
namespace {

class ReadBatchTest : public testing::Test, public KeyValueStore {
 protected:
  Task<Result<TransactionResult>> Execute(Transaction transaction) override {
    ++request_count_;
    if (transaction.has_writes()) logged_read_count_ += transaction.reads.size();
    const bool is_stale = !transaction.has_writes() && stale_database_;
    co_return (is_stale ? *stale_database_ : database_).Apply(transaction);
  }

  Result<TransactionResult> ReadAtOnce(std::size_t key_count) {
    Transaction read;
    while (read.reads.size() < key_count) read.reads.push_back({std::to_string(read.reads.size())});
    return simulator_.RunTask(ordered_.Execute(read));
  }

  simulator::Simulator simulator_{1};
  MemoryDatabase database_;
  std::optional<MemoryDatabase> stale_database_;
  LogOrderedStore ordered_{*this};
  std::size_t request_count_ = 0;
  std::size_t logged_read_count_ = 0;
};

TEST_F(ReadBatchTest, OnlyASmallBatchIsReadInTheLog) {
  ASSERT_TRUE(ReadAtOnce(LogOrderedStore::kMaxLoggedReadCount + 1).ok());
  EXPECT_EQ(logged_read_count_, 0);
  request_count_ = 0;
  ASSERT_TRUE(ReadAtOnce(LogOrderedStore::kMaxLoggedReadCount).ok());
  EXPECT_EQ(request_count_, 1);
}

TEST_F(ReadBatchTest, ALargeBatchIsNeverStale) {
  stale_database_ = database_;
  ASSERT_TRUE(database_.Apply({.puts = {{"0", ""}}}).ok());
  EXPECT_EQ(ReadAtOnce(LogOrderedStore::kMaxLoggedReadCount + 1).status().code(),
            kMetaUnavailableError);
}

}  // namespace
}  // namespace stripeflow::meta
