#include "simulation/scenario.h"

// The cost of a rebuild onto the survivors. Times are virtual.
namespace stripeflow::simulation {
namespace {

constexpr std::uint32_t kServerCount = 12;
constexpr std::uint64_t kDiskRate = 4 * kMiB;
constexpr std::uint32_t kUnitSize = 32 * kKiB;
constexpr std::uint64_t kRowSize = kServerCount * kUnitSize;
constexpr std::size_t kFileCount = 48;
constexpr std::size_t kWriteCountPerFile = 8;

ClusterConfig MakeConfig() {
  ClusterConfig config{.server_count = kServerCount,
                       .chunk_size = kUnitSize,
                       .rebuild_delay = 2 * kHeartbeatInterval,
                       .scan_page_size = 512,
                       .flows = {.write_pool_size = 2 * kMiB, .read_pool_size = 2 * kMiB}};
  config.store.capacity = 128 * kMiB;
  config.store.segment_size = 2 * kMiB;
  config.store.read_cache_size = 4 * kMiB;
  return config;
}

class ShardRebuildTest : public testing::Test {
 protected:
  // As in a checkpoint, the files are interleaved in every log.
  void WriteFiles(std::uint64_t write_size, std::size_t write_count = kWriteCountPerFile) {
    std::vector<TrackedFile*> files(kFileCount);
    for (std::size_t index = 0; index < kFileCount; ++index)
      files[index] = &CreateFile(fmt::format("/file-{}", index));
    for (std::size_t index = 0; index < write_count; ++index) {
      for (TrackedFile* file : files) scenario_.Write(*file, {index * write_size, write_size});
    }
    scenario_.RunFor(5s);
    for (const auto& server : scenario_.servers())
      server->drive().options().bytes_per_second = kDiskRate;
  }

  TrackedFile& CreateFile(const std::string& name) {
    return **scenario_.Run(scenario_.client().Create(name, kUnitSize, 0, kLongTimeout));
  }
  Duration WriteCheckpoint(const std::string& name, std::size_t client_index = 0) {
    TrackedFile& file = CreateFile(name);
    return scenario_.MeasureTime([&] { scenario_.Write(file, {0, 256 * kRowSize}, client_index); });
  }
  void StartRebuild() {
    const std::uint64_t initial_bytes = CountReadBytes();
    scenario_.servers()[0]->CutPower();
    ASSERT_TRUE(scenario_.RunUntil([&] { return CountReadBytes() > initial_bytes; }, 1min,
                                   "expected the start of the rebuild"));
  }
  ShardState GetShard() { return scenario_.GetView().FindServer(0)->shard; }
  void WaitForRebuild() {
    ASSERT_TRUE(
        scenario_.RunUntil([&] { return GetShard().is_rebuilt; }, 2min, "expected a rebuild"));
  }
  // A unit is not aligned in the log, so its read has one more block.
  void ExpectIdleRebuildAtTheDiskRate(double read_count_per_unit) {
    const std::uint64_t lost_bytes = scenario_.servers()[0]->GetStatus().space.used_bytes;
    const double max_read_bytes = 1.25 * read_count_per_unit * lost_bytes;
    const std::uint64_t initial_bytes = CountReadBytes();
    StartRebuild();
    const Duration duration = scenario_.MeasureTime([&] { WaitForRebuild(); });
    EXPECT_LT(CountReadBytes() - initial_bytes, max_read_bytes);
    // The end of the rebuild takes up to a heartbeat to appear in the view.
    EXPECT_LT(ToSeconds(duration - kHeartbeatInterval),
              1.1 * max_read_bytes / kDiskRate / (kServerCount - 1));
  }
  void ExpectWriteToKeepMostOfItsRate(std::size_t client_index, Duration max_delay) {
    WriteFiles(kRowSize);
    // The write must begin before the first copy ends, or the rebuild finds the cluster idle.
    const std::uint64_t initial_bytes = CountReadBytes();
    scenario_.servers()[0]->CutPower();
    ASSERT_TRUE(scenario_.simulator.RunUntil([&] { return CountReadBytes() > initial_bytes; }));
    const Duration rebuild_duration = WriteCheckpoint("/during", client_index) - max_delay;
    ASSERT_FALSE(GetShard().is_rebuilt);
    WaitForRebuild();
    const Duration idle_duration = WriteCheckpoint("/after");
    EXPECT_GT(idle_duration / 1ms, 0.9 * (rebuild_duration / 1ms));
  }
  std::uint64_t CountReadBytes() {
    std::uint64_t read_bytes = 0;
    for (ServerId id = 1; id < kServerCount; ++id)
      read_bytes += scenario_.servers()[id]->GetStatus().disk.read_bytes;
    return read_bytes;
  }

  Scenario scenario_{MakeConfig()};
};

// Each write has two groups of 6, so a delegate is found outside each.
TEST_F(ShardRebuildTest, SurvivorsReadOnlyTheGroupsOfTheLostDisk) {
  WriteFiles(kRowSize);
  ExpectIdleRebuildAtTheDiskRate(kServerCount / 2);
}

// The member that leaves a group is read twice more.
TEST_F(ShardRebuildTest, GroupsThatSpanAllServersAreNarrowedWithoutReadingThemAgain) {
  WriteFiles(kRowSize - kUnitSize);
  ExpectIdleRebuildAtTheDiskRate(kServerCount - 1 + 2);
}

TEST_F(ShardRebuildTest, WritesToNewFilesKeepMostOfTheirRate) {
  // This client's view has the failover, so it offers no parity to the absent spare.
  ExpectWriteToKeepMostOfItsRate(/*client_index=*/1, /*max_delay=*/0ms);
}

TEST_F(ShardRebuildTest, AClientThatHasMissedTheFailoverWaitsOnceForTheAbsentSpare) {
  ExpectWriteToKeepMostOfItsRate(/*client_index=*/0, /*max_delay=*/250ms);
}

TEST_F(ShardRebuildTest, RebuildAtTheIdleRateYieldsToAWriteThatStartsLater) {
  WriteFiles(kRowSize, 3 * kWriteCountPerFile);
  StartRebuild();
  scenario_.RunFor(200ms);
  WriteCheckpoint("/first");  // It competes with the copies that are in flight.
  const Duration rebuild_duration = WriteCheckpoint("/during");
  ASSERT_FALSE(GetShard().is_rebuilt);
  WaitForRebuild();
  EXPECT_GT(WriteCheckpoint("/after") / 1ms, 0.7 * (rebuild_duration / 1ms));
}

TEST_F(ShardRebuildTest, LightLoadAtMostHalvesTheRateOfARebuild) {
  WriteFiles(kRowSize, 3 * kWriteCountPerFile);
  const std::uint64_t lost_bytes = scenario_.servers()[0]->GetStatus().space.used_bytes;
  const double idle_seconds =
      1.25 * (kServerCount / 2.0) * lost_bytes / kDiskRate / (kServerCount - 1);
  StartRebuild();
  TrackedFile& file = CreateFile("/log");
  const Duration duration = scenario_.MeasureTime([&] {
    for (std::uint64_t offset = 0; !GetShard().is_rebuilt && offset < 2000 * kRowSize;
         offset += kRowSize) {
      std::vector<Extent> extents;
      for (std::uint64_t index = 0; index < kServerCount; ++index)
        extents.push_back({offset + index * kUnitSize, 100});
      SF_EXPECT_OK(scenario_.Run(scenario_.client().Write(file, extents, kLongTimeout)));
      scenario_.RunFor(50ms);
    }
  });
  ASSERT_TRUE(GetShard().is_rebuilt);
  const double rebuild_seconds = ToSeconds(duration - kHeartbeatInterval);
  EXPECT_LT(rebuild_seconds, 2 * idle_seconds);
}

TEST_F(ShardRebuildTest, RareReadsAtMostHalveTheRateOfARebuildOfSmallFiles) {
  TrackedFile* file = nullptr;
  for (std::size_t index = 0; index < 10 * kFileCount; ++index) {
    file = &CreateFile(fmt::format("/file-{}", index));
    scenario_.Write(*file, {0, kRowSize / 4});
  }
  scenario_.Write(*file, {0, kRowSize});
  // The round trips of the passes then limit the rebuild.
  scenario_.fabric().options().min_delay = scenario_.fabric().options().max_delay = 5ms;
  const auto measure_rebuild = [&](bool has_reader) {
    const auto run_until = [&](bool ShardState::*flag) {
      for (int count = 0; count < 400 && !(GetShard().*flag); ++count) {
        if (has_reader) scenario_.Read(*file, {0, kRowSize});
        scenario_.RunFor(100ms);
      }
    };
    scenario_.servers()[0]->CutPower();
    run_until(&ShardState::is_rebuild_due);
    const Duration duration = scenario_.MeasureTime([&] { run_until(&ShardState::is_rebuilt); });
    EXPECT_TRUE(GetShard().is_rebuilt);
    return duration / 1ms;
  };
  const std::int64_t idle_ms = measure_rebuild(/*has_reader=*/false);
  scenario_.RepairDisk(*scenario_.servers()[0], {});
  scenario_.RunFor(30s);
  const std::int64_t loaded_ms = measure_rebuild(/*has_reader=*/true);
  EXPECT_LT(loaded_ms, 2 * idle_ms);
}

}  // namespace
}  // namespace stripeflow::simulation
