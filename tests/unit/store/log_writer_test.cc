#include "unit/store/simulated_store.h"

namespace stripeflow::store_test {
namespace {

constexpr StoreOptions kLargeSegmentOptions = {
    .capacity = 1 * kGiB, .chunk_size = kChunkSize, .segment_size = 8 * kMiB};

// The writer starts by overlapping writes with a commit. For some seeds those finish first, so the
// commit covers them too. Its duration then ends the overlapping, and shrinks the next commit.
TEST(LogWriterTest, ContinuesAfterASlowCommitThatCoveredLaterBatches) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SimulatedStore server(seed);
    server.options = kLargeSegmentOptions;
    ASSERT_OK(server.Restart());
    server.drive.options() = {.min_latency = 100ms, .max_latency = 1s};
    const std::uint64_t write_count = server.drive.write_count();
    server.store->Append(MakeRequest(MakeChunks(/*file=*/1, /*count=*/1)[0]));
    ASSERT_TRUE(
        server.simulator.RunUntil([&] { return server.drive.write_count() > write_count; }));
    ASSERT_OK(server.AppendAll(MakeChunks(/*file=*/2, kMiB / kChunkSize)));

    Task<Result<Commit>> append = AppendRecord(server.loop(), *server.store, MakeMark(2, kMiB));
    append.Start();
    ASSERT_TRUE(server.simulator.RunUntil([&] { return append.is_done(); })) << "seed=" << seed;
  }
}

TEST(LogWriterTest, RecordsWaitForOthersUntilTheEarliestEndOfTheirDelays) {
  SimulatedStore server;
  server.options = kLargeSegmentOptions;
  server.drive.options() = {.max_latency = 1ms};
  ASSERT_OK(server.Restart());
  FileId file = 0;
  // The records arrive 10 ms apart. Returns the time until all have committed, in one batch.
  const auto measure_commit_time = [&](const std::vector<Duration>& delays) {
    const TimePoint start_time = server.loop().Now();
    std::vector<LogPosition> positions;
    for (const Duration delay : delays) {
      AppendRequest request = MakeRequest(MakeChunks(++file, /*count=*/1)[0]);
      request.max_commit_delay = delay;
      request.on_commit = [&](Result<Commit> commit) { positions.push_back(commit->position); };
      server.store->Append(std::move(request));
      server.simulator.RunFor(10ms);
    }
    EXPECT_TRUE(server.simulator.RunUntil([&] { return positions.size() == delays.size(); }));
    EXPECT_EQ(positions.front(), positions.back());
    return (server.loop().Now() - start_time) / 100ms * 100ms;
  };
  EXPECT_EQ(measure_commit_time({300ms, 900ms, 900ms}), 300ms);
  EXPECT_EQ(measure_commit_time({900ms, 200ms}), 200ms);
  EXPECT_EQ(measure_commit_time({900ms, 900ms, 0ms}), 0ms);
  EXPECT_EQ(measure_commit_time({100ms}), 100ms);
}

TEST(LogWriterTest, LargeBatchesOfSmallRecordsStayWithinTheBufferLimitOfAWrite) {
  SimulatedStore server;
  server.options = kLargeSegmentOptions;
  server.drive.options() = {.max_latency = 20us, .bytes_per_second = 1100 * kMiB};
  ASSERT_OK(server.Restart());
  std::vector<PutFragment> blocks;
  for (std::uint64_t offset = 0; offset < 96 * kMiB; offset += kBlockSize) {
    blocks.push_back(MakeFragment(/*file=*/1, /*version=*/1, {{offset, kBlockSize}}));
  }
  ASSERT_OK(server.AppendAll(blocks));
  EXPECT_OK(server.Verify(blocks.back()));
}

}  // namespace
}  // namespace stripeflow::store_test
