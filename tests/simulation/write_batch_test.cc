#include "simulation/cluster/protection_audit.h"
#include "simulation/scenario.h"

// Concurrent small writes of one client to one file. Times are virtual.
namespace stripeflow::simulation {
namespace {

constexpr std::uint64_t kServerCount = 8;
constexpr std::uint64_t kWriterCount = 64;
constexpr std::uint64_t kCallSize = 2938;  // As 47,008 bytes are to 64 KiB.

class BatchWriters {
 public:
  explicit BatchWriters(std::uint64_t seed = 1)
      : scenario_({.server_count = kServerCount, .drive = {.min_latency = 1ms, .max_latency = 3ms}},
                  seed) {}

  Task<Status> WriteSeries(std::uint64_t offset, std::uint64_t stride, int count) {
    for (int index = 0; index < count; ++index, offset += stride) {
      const std::vector<Extent> extents = {{offset, kCallSize}};
      SF_CO_RETURN_IF_ERROR(co_await scenario_.client().Write(file_, extents, kLongTimeout));
    }
    co_return Status();
  }
  // Returns the time until all have returned. `get_offset` gives each writer's first offset.
  Duration RunWriters(const Function<std::uint64_t(std::uint64_t)>& get_offset,
                      std::uint64_t stride) {
    return scenario_.MeasureTime([&] {
      std::vector<std::shared_ptr<std::optional<Status>>> writers;
      for (std::uint64_t rank = 0; rank < kWriterCount; ++rank) {
        writers.push_back(scenario_.Start(WriteSeries(get_offset(rank), stride, 10)));
      }
      for (const auto& writer : writers) SF_EXPECT_OK(scenario_.Wait(writer));
    });
  }
  void RunStridedWriters() {
    RunWriters([](std::uint64_t rank) { return rank * kCallSize; }, kWriterCount * kCallSize);
  }
  void ExpectEachDiskCanBeLost() {
    SF_EXPECT_OK(AuditProtection(scenario_));
    for (const auto& server : scenario_.servers()) {
      scenario_.RepairDisk(*server, {});
      const std::uint64_t size = scenario_.GetSize(file_, 1);
      EXPECT_EQ(scenario_.Read(file_, {0, size}, 1).size(), size);
    }
  }

  Scenario scenario_;
  TrackedFile& file_ = scenario_.CreateFile();
};

class WriteBatchTest : public testing::Test, public BatchWriters {};

// The ratio of one run has a mean of 25% and varies by over a point, so the tighter limit
// applies to the sum of many.
TEST(WriteBatchParityTest, StridedWritesShareTheirParity) {
  std::uint64_t parity_byte_count = 0;
  std::uint64_t written_byte_count = 0;
  for (std::uint64_t seed = 1; seed <= 256; ++seed) {
    BatchWriters writers(seed);
    writers.RunStridedWriters();
    const auto& statistics = writers.scenario_.client().statistics();
    EXPECT_LT(statistics.parity_byte_count, statistics.written_byte_count * 35 / 100) << seed;
    parity_byte_count += statistics.parity_byte_count;
    written_byte_count += statistics.written_byte_count;
    if (seed == 1) writers.ExpectEachDiskCanBeLost();
  }
  // Alone, each needs 82%.
  EXPECT_LT(parity_byte_count, written_byte_count * 27 / 100);
}

// The ranks take turns at one slow CPU before each write.
TEST(WritePacingTest, QueuedWritesShareTheirSegments) {
  constexpr int kRoundCount = 20;
  Scenario scenario({.server_count = kServerCount,
                     .fabric = {.short_transfer_probability = 0},
                     .drive = {.min_latency = 8ms, .max_latency = 12ms}});
  TrackedFile& file = scenario.CreateFile();
  EventLoop& loop = scenario.client().loop();
  TimePoint cpu_idle_time;
  const auto run_rank = [&](std::uint64_t rank) -> Task<Status> {
    for (int round = 0; round < kRoundCount; ++round) {
      cpu_idle_time = std::max(cpu_idle_time, loop.Now()) + 500us;
      co_await SleepUntil(loop, cpu_idle_time);
      const std::vector<Extent> extents = {{(round * kWriterCount + rank) * kCallSize, kCallSize}};
      SF_CO_RETURN_IF_ERROR(co_await scenario.client().Write(file, extents, kLongTimeout));
    }
    co_return Status();
  };
  std::vector<std::shared_ptr<std::optional<Status>>> ranks;
  for (std::uint64_t rank = 0; rank < kWriterCount; ++rank)
    ranks.push_back(scenario.Start(run_rank(rank)));
  for (const auto& rank : ranks) SF_EXPECT_OK(scenario.Wait(rank));
  std::uint64_t segment_count = 0;
  for (const auto& server : scenario.servers())
    segment_count += scenario.fabric().GetReceivedSegmentCount(server->host());
  // Alone, the requests and data of a write take 3.4 segments.
  EXPECT_LT(segment_count, 3 * kRoundCount * kWriterCount);
  SF_EXPECT_OK(AuditProtection(scenario));
}

TEST_F(WriteBatchTest, WritesThatWaitForAPausedServerDelayNoOthers) {
  constexpr std::uint64_t kRowSize = kServerCount * kStripeSize;
  const auto run_writers = [&](std::uint64_t first_row) {
    const auto get_offset = [&](std::uint64_t rank) {
      return (first_row + rank) * kRowSize + (1 + rank % (kServerCount - 1)) * kStripeSize;
    };
    return RunWriters(get_offset, kWriterCount * kRowSize);
  };
  const Duration healthy_time = run_writers(0);
  ServerNode& paused = scenario_.GetHome(file_, 0);
  paused.SetPaused(true);
  std::vector<std::shared_ptr<std::optional<Status>>> blocked;
  for (std::uint64_t row = 0; row < kWriterCount; ++row) {
    blocked.push_back(scenario_.Start(WriteSeries(row * kRowSize, 0, 1)));
  }
  run_writers(1000);  // The client finds that the server is no holder.
  EXPECT_LT(run_writers(2000) / 1us, healthy_time * 13 / 10 / 1us);
  paused.SetPaused(false);
  for (const auto& write : blocked) SF_EXPECT_OK(scenario_.Wait(write));
  SF_EXPECT_OK(AuditProtection(scenario_));
}

TEST_F(WriteBatchTest, WritesThatTimeOutLeaveTheOthersProtected) {
  std::vector<std::shared_ptr<std::optional<Status>>> writes;
  for (std::uint64_t index = 0; index < 200; ++index) {
    const std::vector<Extent> extents = {{(1000 + index) * kCallSize, kCallSize}};
    writes.push_back(
        scenario_.Start(scenario_.client().Write(file_, extents, (1 + index) * 200us)));
  }
  RunStridedWriters();
  for (const auto& write : writes) std::ignore = scenario_.Wait(write);
  ExpectEachDiskCanBeLost();
}

}  // namespace
}  // namespace stripeflow::simulation
