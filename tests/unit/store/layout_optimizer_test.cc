#include "store/space/file_runs.h"
#include "unit/store/simulated_store.h"

namespace stripeflow::store_test {
namespace {

constexpr DiskLimits kArrayLimits = {.byte_rate = 100 * kMiB, .operation_rate = 400};
constexpr FileId kFileCount = 6;
constexpr std::size_t kChunkCount = 2 * kRunSize / kChunkSize;

// Files that were written in turn, a chunk at a time, with a parity group for each round.
class InterleavedStore : public SimulatedStore {
 public:
  explicit InterleavedStore(DiskLimits limits = kArrayLimits, std::uint64_t seed = 1,
                            std::uint64_t capacity = 32 * kMiB)
      : SimulatedStore(seed) {
    options = {.capacity = capacity,
               .chunk_size = kChunkSize,
               .segment_size = 1 * kMiB,
               .read_cache_size = 4 * kMiB,
               .disk_limits = limits,
               .rewrite_idle_time = 2s};
    drive.options().bytes_per_second = 100 * kMiB;
    EXPECT_OK(Restart());
    for (FileId file = 1; file <= kFileCount; ++file)
      files.push_back(MakeChunks(file, kChunkCount));
    for (std::size_t index = 0; index < kChunkCount; ++index) {
      std::vector<Record> round = {
          groups.emplace_back(MakeGroup(1, index + 1, kChunkSize, {1, 2}))};
      for (const std::vector<PutFragment>& chunks : files) round.emplace_back(chunks[index]);
      EXPECT_OK(AppendAll(round));
    }
  }

  std::size_t CountScatteredRuns() {
    std::size_t count = 0;
    for (FileId file = 1; file <= kFileCount; ++file) {
      const auto fragments = *RunTask(store->ListFragments(file, {}, kChunkCount));
      for (const std::uint64_t offset : {std::uint64_t{0}, kRunSize}) {
        count += IsScattered(FindRun(fragments, offset)) ? 1 : 0;
      }
    }
    return count;
  }
  void ExpectAllRecords() {
    for (const std::vector<PutFragment>& chunks : files) EXPECT_OK(VerifyAll(chunks));
    for (const PutGroup& group : groups) EXPECT_OK(RunTask(VerifyGroup(*store, group)));
  }
  std::uint64_t GetMovedSize() const { return store->GetStatistics().cleaned_bytes; }

  std::vector<std::vector<PutFragment>> files;
  std::vector<PutGroup> groups;
};

constexpr std::uint64_t kDataSize = kFileCount * kChunkCount * kChunkSize;

TEST(LayoutOptimizerTest, AnIdleArrayIsRewrittenOnceAndItsRunsTakeOneRead) {
  InterleavedStore server;
  EXPECT_EQ(server.CountScatteredRuns(), 2 * kFileCount);
  const std::uint64_t used_size = server.store->GetStatistics().used_bytes;
  server.simulator.RunFor(1min);
  EXPECT_EQ(server.CountScatteredRuns(), 0);
  EXPECT_LE(server.GetMovedSize(), kDataSize + server.groups.size() * kChunkSize);
  EXPECT_EQ(server.store->GetStatistics().used_bytes, used_size);

  ASSERT_OK(server.Restart());
  const std::uint64_t read_count = server.drive.read_count();
  server.simulator.RunFor(1min);
  EXPECT_EQ(server.GetMovedSize(), 0);
  EXPECT_EQ(server.drive.read_count(), read_count);

  for (const PutFragment& chunk : server.files[2]) {
    Task<> prefetch = server.store->Prefetch(chunk.file, kHome, chunk.entry.fragment.extents[0],
                                             /*is_sequential=*/true);
    prefetch.Start();
    ASSERT_TRUE(server.simulator.RunUntil([&] { return prefetch.is_done(); }));
    ASSERT_OK(server.Verify(chunk));
  }
  // A run can cross the end of a segment.
  EXPECT_LE(server.drive.read_count() - read_count, 3);
  server.ExpectAllRecords();
}

TEST(LayoutOptimizerTest, TheRemainingSizeFallsAndIsZeroOnlyAtTheEnd) {
  InterleavedStore server;
  std::uint64_t remaining_size = server.store->GetStatistics().rewrite_remaining_bytes;
  EXPECT_GE(remaining_size, kDataSize - server.options.segment_size);
  std::size_t step_count = 0;
  ASSERT_TRUE(server.simulator.RunUntil([&] {
    const std::uint64_t size = server.store->GetStatistics().rewrite_remaining_bytes;
    if (size < std::exchange(remaining_size, size)) ++step_count;
    return size == 0;
  }));
  EXPECT_GE(step_count, 3);
  EXPECT_EQ(server.CountScatteredRuns(), 0);
  server.simulator.RunFor(1min);
  EXPECT_EQ(server.store->GetStatistics().rewrite_remaining_bytes, 0);
}

TEST(LayoutOptimizerTest, TheRemainingSizeOutlastsAFallOfTheEstimatedBandwidth) {
  InterleavedStore server({.operation_rate = 400});
  server.drive.options().bytes_per_second = 200 * kKiB;
  ASSERT_TRUE(server.simulator.RunUntil(
      [&] { return server.store->GetStatistics().rewrite_remaining_bytes == 0; }));
  EXPECT_EQ(server.CountScatteredRuns(), 0);
}

TEST(LayoutOptimizerTest, ARestartedServerWaitsLongerForTheReaders) {
  InterleavedStore server;
  ASSERT_OK(server.Restart());
  server.simulator.RunFor(5 * server.options.rewrite_idle_time);
  EXPECT_EQ(server.GetMovedSize(), 0);
  server.simulator.RunFor(1min);
  EXPECT_EQ(server.CountScatteredRuns(), 0);
}

TEST(LayoutOptimizerTest, FlashIsNotRewritten) {
  for (const DiskLimits limits : {DiskLimits{}, DiskLimits{100 * kMiB, 20'000}}) {
    InterleavedStore server(limits);
    const std::uint64_t written_size = server.store->GetStatistics().written_bytes;
    server.simulator.RunFor(5min);
    EXPECT_LT(server.store->GetStatistics().written_bytes, written_size + 4 * kBlockSize);
    EXPECT_EQ(server.store->GetStatistics().rewrite_remaining_bytes, 0);
  }
}

TEST(LayoutOptimizerTest, ALimitThatAppearsAfterTheCheckpointIsFound) {
  InterleavedStore server(DiskLimits{});
  server.drive.options().min_latency = server.drive.options().max_latency = 20ms;
  server.simulator.RunFor(1min);
  EXPECT_EQ(server.CountScatteredRuns(), 0);
}

TEST(LayoutOptimizerTest, ALimitThatReadsRevealAfterIdleTimeOnFlashStartsTheRewrite) {
  InterleavedStore server(DiskLimits{});
  server.simulator.RunFor(1min);
  ASSERT_EQ(server.GetMovedSize(), 0);
  server.drive.options().min_latency = server.drive.options().max_latency = 20ms;
  const DataAddress address = server.GetAddress(server.files[0][0]);
  const auto read = [&](std::size_t /*index*/) -> Task<> {
    const Result<SharedBytes> data =
        co_await server.store->ReadData(address, IoPriority::kBackground);
    EXPECT_OK(data);
  };
  server.RunTask(ForEachConcurrently(1000, 4, read));
  ASSERT_TRUE(server.store->NeedsPrefetch());
  server.simulator.RunFor(1min);
  EXPECT_EQ(server.CountScatteredRuns(), 0);
  EXPECT_EQ(server.store->GetStatistics().rewrite_remaining_bytes, 0);
}

TEST(LayoutOptimizerTest, ItYieldsToWritesAtOnceAndResumesLater) {
  InterleavedStore server;
  ASSERT_TRUE(server.simulator.RunUntil([&] { return server.GetMovedSize() > 0; }));
  const std::uint64_t moved_size = server.GetMovedSize();
  ASSERT_LT(moved_size, kDataSize / 2);
  for (const PutFragment& chunk : MakeChunks(/*file=*/100, 10)) {
    const TimePoint start_time = server.simulator.Now();
    ASSERT_OK(server.Append(chunk));
    EXPECT_LT(server.simulator.Now() - start_time, 50ms);
    server.simulator.RunFor(1s);
  }
  EXPECT_EQ(server.GetMovedSize(), moved_size);
  server.simulator.RunFor(1min);
  EXPECT_EQ(server.CountScatteredRuns(), 0);
}

TEST(LayoutOptimizerTest, APowerLossAtAnyStepLosesNothing) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    // The log has too few segments for two copies of the data.
    InterleavedStore server(kArrayLimits, seed, /*capacity=*/10 * kMiB);
    for (int crash_count = 0; crash_count < 6; ++crash_count) {
      const std::uint64_t read_count = server.drive.read_count();
      ASSERT_TRUE(
          server.simulator.RunUntil([&] { return server.drive.read_count() > read_count; }));
      server.simulator.RunFor(server.simulator.random().GenerateBetween(0ms, 60ms));
      ASSERT_NE(server.store->GetStatistics().rewrite_remaining_bytes, 0);
      server.LosePower();
      ASSERT_OK(server.Restart());
      EXPECT_FALSE(server.store->HasLostRecords());
      server.ExpectAllRecords();
    }
  }
}

TEST(LayoutOptimizerTest, ItDoesNotBringBackWhatIsFreedOrDeletedMeanwhile) {
  InterleavedStore server;
  const std::uint64_t read_count = server.drive.read_count();
  ASSERT_TRUE(
      server.simulator.RunUntil([&] { return server.drive.read_count() > read_count + 6; }));
  const PutFragment freed = server.files[1][3];
  server.files[1].erase(server.files[1].begin() + 3);
  server.files.pop_back();
  ASSERT_OK(server.AppendAll<Record>(
      {FreeFragment{freed.file, freed.entry.fragment.GetKey()}, MakeDeletion(kFileCount)}));
  server.simulator.RunFor(1min);
  EXPECT_ERROR(ENOENT, server.Verify(freed));
  EXPECT_ERROR(ENOENT, server.Verify(MakeChunks(kFileCount, 1)[0]));
  server.ExpectAllRecords();
}

}  // namespace
}  // namespace stripeflow::store_test
