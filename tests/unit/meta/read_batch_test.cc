#include <gtest/gtest.h>

#include "etcd/log_ordered_store.h"
#include "meta/key_value/batching_store.h"
#include "meta/key_value/operation.h"
#include "simulator/memory_store.h"
#include "simulator/simulator.h"

namespace stripeflow::meta {
namespace {

constexpr Duration kLatency = 10ms;

class ReadBatchTest : public testing::Test, public KeyValueStore {
 protected:
  Task<Result<TransactionResult>> Execute(Transaction transaction) override {
    ++request_count_;
    if (transaction.has_writes()) logged_read_count_ += transaction.reads.size();
    max_running_count_ = std::max(max_running_count_, ++running_count_);
    co_await SleepFor(process_.loop(), kLatency);
    --running_count_;
    const bool is_stale = !transaction.has_writes() && stale_database_;
    co_return (is_stale ? *stale_database_ : database_).Apply(transaction);
  }

  // Starts one read for each `interval`.
  std::vector<Status> ReadKeys(int count, Duration interval) {
    const auto read_key = [&](int index) -> Task<Status> {
      co_await SleepFor(process_.loop(), index * interval);
      co_return (co_await ReadValue<Marker>(batches_, std::to_string(index))).status();
    };
    std::vector<Task<Status>> reads;
    while (std::ssize(reads) < count) reads.push_back(read_key(reads.size()));
    return simulator_.RunTask(WhenAll(std::move(reads)));
  }

  Result<TransactionResult> ReadAtOnce(std::size_t key_count) {
    Transaction read;
    while (read.reads.size() < key_count) read.reads.push_back({std::to_string(read.reads.size())});
    return simulator_.RunTask(ordered_.Execute(read));
  }

  simulator::Simulator simulator_{1};
  simulator::Process process_{simulator_, "meta"};
  MemoryDatabase database_;
  std::optional<MemoryDatabase> stale_database_;
  LogOrderedStore ordered_{*this};
  BatchingStore batches_{process_.loop(), *this};
  std::size_t request_count_ = 0;
  std::size_t logged_read_count_ = 0;
  std::size_t running_count_ = 0;
  std::size_t max_running_count_ = 0;
};

TEST_F(ReadBatchTest, AFewReadsDoNotWaitForEachOther) {
  ReadKeys(2, kLatency / 2);
  EXPECT_EQ(max_running_count_, 2);
}

TEST_F(ReadBatchTest, ALoadedStoreSendsOneBatchAtATime) {
  ReadKeys(100 * 100, kLatency / 100);
  EXPECT_LE(request_count_, 105);
}

TEST_F(ReadBatchTest, AFullBatchDoesNotWaitForThePreviousOne) {
  ReadKeys(2 * BatchingStore::kMaxBatchSize, Duration::zero());
  EXPECT_EQ(max_running_count_, 2);
}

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
