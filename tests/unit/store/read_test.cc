#include "unit/store/simulated_store.h"

namespace stripeflow::store_test {
namespace {

class ReadTest : public StoreTest {
 protected:
  void SetUp() override {
    StoreTest::SetUp();
    ASSERT_OK(AppendAll(chunks_));
    for (const PutFragment& chunk : chunks_) addresses_.push_back(GetAddress(chunk));
  }
  Task<Result<SharedBytes>> StartRead(std::size_t index) {
    Task<Result<SharedBytes>> read = store->ReadData(addresses_[index], IoPriority::kForeground);
    read.Start();
    return read;
  }

  const std::vector<PutFragment> chunks_ = MakeChunks(1, 200);
  std::vector<DataAddress> addresses_;
};

TEST_F(ReadTest, NeighboursShareDiskOperations) {
  const std::uint64_t read_count = drive.read_count();
  ASSERT_OK(VerifyAll(chunks_));
  EXPECT_LT(drive.read_count() - read_count, chunks_.size() / 3);
}

TEST_F(ReadTest, OnlyForegroundReadsUseTheCache) {
  const std::uint64_t read_count = drive.read_count();
  ASSERT_OK(RunTask(store->ReadData(addresses_[0], IoPriority::kBackground)));
  ASSERT_OK(RunTask(StartRead(0)));
  EXPECT_EQ(drive.read_count(), read_count + 2);
  FlipBit(addresses_[0].segment, addresses_[0].offset);
  EXPECT_OK(RunTask(StartRead(0)));
  EXPECT_ERROR(EIO, RunTask(store->ReadData(addresses_[0], IoPriority::kBackground)));
  // An idle cache is emptied.
  simulator.RunFor(1min);
  EXPECT_ERROR(EIO, RunTask(StartRead(0)));
}

TEST_F(ReadTest, UnusedPrefetchedDataDoesNotEvictPopularData) {
  ASSERT_OK(RunTask(StartRead(0)));
  for (std::size_t index = 15; index < chunks_.size(); index += 10) {
    ASSERT_OK(RunTask(store->ReadData(addresses_[index], IoPriority::kSequential)));
    const std::uint64_t read_count = drive.read_count();
    ASSERT_OK(RunTask(StartRead(0)));
    EXPECT_EQ(drive.read_count(), read_count) << index;
  }
}

TEST_F(ReadTest, AReadWaitsWhileTheWholeCacheIsPinned) {
  std::vector<SharedBytes> pinned;
  while (pinned.size() < options.read_cache_size / kChunkSize) {
    pinned.push_back(*RunTask(StartRead(2 * pinned.size())));
  }
  Task<Result<SharedBytes>> read = StartRead(199);
  simulator.RunFor(1s);
  EXPECT_FALSE(read.is_done());
  pinned.pop_back();
  EXPECT_OK(RunTask(std::move(read)));
  Kill();
  EXPECT_EQ(AsString(pinned[0].view), AsString(MakeRequest(chunks_[0]).data.view));
}

TEST_F(ReadTest, CancelledReadsLeaveNoPins) {
  for (std::size_t index = 0; index < chunks_.size(); ++index) StartRead(index).Start();
  EXPECT_OK(VerifyAll(chunks_));
}

TEST_F(ReadTest, AFailedReadIsNotCached) {
  drive.options().read_error_probability = 1;
  EXPECT_ERROR(EIO, RunTask(StartRead(0)));
  drive.options().read_error_probability = 0;
  EXPECT_OK(RunTask(StartRead(0)));
}

TEST_F(StoreTest, AnAppendHoldsItsOwnerUntilTheWriteWhateverItsAddress) {
  for (const std::size_t offset : {0, 1}) {
    SharedBytes data = MakeData(1, 2 * kBlockSize);
    data.view = data.view.subspan(offset, kBlockSize);
    const std::weak_ptr owner = data.owner;
    store->Append({.record = MakeFragment(1, 1, {{0, kBlockSize}}), .data = std::move(data)});
    EXPECT_FALSE(owner.expired()) << "offset=" << offset;
    simulator.RunFor(1s);
    EXPECT_TRUE(owner.expired()) << "offset=" << offset;
  }
}

TEST(PrefetchTest, ARunOfManySmallBatchesStaysWithinTheBufferCountOfARead) {
  SimulatedStore server;
  server.options = {.chunk_size = kBlockSize, .disk_limits = server.options.disk_limits};
  ASSERT_OK(server.Restart());
  for (Version version = 0; version < 1500; ++version) {
    ASSERT_OK(server.Append(MakeFragment(1, version, {{100 * version, 100}})));
  }
  Task<> prefetch = server.store->Prefetch(1, kHome, {0, 100}, /*is_sequential=*/false);
  prefetch.Start();
  EXPECT_OK(server.Verify(MakeFragment(1, 1, {{100, 100}})));
}

TEST_F(ReadTest, PrefetchStopsAtTheEndOfTheLog) {
  for (const PutFragment& chunk : MakeChunks(2, 30)) {
    ASSERT_OK(Append(chunk));
    ASSERT_OK(Verify(chunk));
  }
}

}  // namespace
}  // namespace stripeflow::store_test
