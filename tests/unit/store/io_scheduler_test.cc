#include "store/io/io_scheduler.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"
#include "store/io/log_device.h"
#include "unit/store/quota_disk.h"

namespace stripeflow::store_test {
namespace {

constexpr DiskQuota kFlash = {.mib_per_second = 100};
constexpr DiskQuota kArray = {.mib_per_second = 100, .operations_per_second = 400};

class ScheduledDisk {
 public:
  explicit ScheduledDisk(DiskQuota quota, DiskLimits limits = {}, std::uint64_t seed = 1)
      : simulator_(seed), disk(loop_, quota), device(loop_, disk, limits) {
    device.EnableProbes([this] {
      ++probe_count;
      return [] { return std::uint64_t{0}; };
    });
    RunTask(device.Probe());
  }

  // Keeps 16 reads of `size` in progress.
  void ReadFor(Duration duration, std::size_t size) {
    const TimePoint end_time = loop_.Now() + duration;
    const auto read = [&](std::size_t /*index*/) -> Task<> {
      while (loop_.Now() < end_time) std::ignore = co_await device.ReadRange(0, size);
    };
    RunTask(ForEachConcurrently(16, 16, read));
  }
  // Alternates `read_count` concurrent reads with large writes, as the rewrite by file does.
  void CopyFor(Duration duration, std::size_t read_count) {
    const auto read = [&](std::size_t /*index*/) -> Task<> {
      std::ignore = co_await device.ReadRange(0, 64 * kKiB);
    };
    const ByteVector data(2 * kMiB);
    for (const TimePoint end_time = loop_.Now() + duration; loop_.Now() < end_time;) {
      RunTask(ForEachConcurrently(read_count, 16, read));
      for (int index = 0; index < 8; ++index) {
        device.Write(0, {{}, data}, [](const Status&) {});
        simulator_.RunFor(5ms);
      }
      ASSERT_TRUE(simulator_.RunUntil([&] { return device.scheduler().IsIdle(); }));
    }
  }
  const DiskModel& model() const { return device.scheduler().model(); }

 private:
  void RunTask(Task<> task) {
    task.Start();
    while (!task.is_done()) simulator_.RunFor(1ms);
  }

  simulator::Simulator simulator_;
  simulator::Process process_{simulator_, "host"};
  EventLoop& loop_ = process_.loop();

 public:
  QuotaDisk disk;
  LogDevice device;
  int probe_count = 0;
};

TEST(IoSchedulerTest, TheProbeFindsTheSameOperationRateEveryTime) {
  for (const double rate : {100, 400, 1600}) {
    for (std::uint64_t seed = 1; seed <= 5; ++seed) {
      const ScheduledDisk server({.operations_per_second = rate}, {}, seed);
      EXPECT_NEAR(server.model().GetOperationRate(Direction::kRead), rate, rate / 50);
    }
  }
}

TEST(IoSchedulerTest, SaturationShowsTheBandwidth) {
  for (const double rate : {25, 400}) {
    ScheduledDisk server({.mib_per_second = rate});
    server.ReadFor(3s, 64 * kKiB);
    EXPECT_NEAR(server.model().GetByteRate(Direction::kRead) / kMiB, rate, rate / 10);
    EXPECT_FALSE(server.device.scheduler().NeedsLargeReads());
    EXPECT_EQ(server.device.scheduler().GetSpareReadSize(), 0);
  }
}

TEST(IoSchedulerTest, ItFollowsALimitThatAppearsAndDisappears) {
  ScheduledDisk server(kFlash);
  server.ReadFor(2s, 64 * kKiB);
  server.disk.set_quota(kArray);
  server.ReadFor(1500ms, 64 * kKiB);
  EXPECT_TRUE(server.device.scheduler().NeedsLargeReads());
  EXPECT_NEAR(server.model().GetBalancedSize(Direction::kRead), 256 * kKiB, 32 * kKiB);
  server.disk.set_quota(kFlash);
  server.ReadFor(1500ms, 64 * kKiB);
  EXPECT_FALSE(server.device.scheduler().NeedsLargeReads());
}

TEST(IoSchedulerTest, AnArrayNeedsLargeReadsThroughoutACopy) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    ScheduledDisk server(kArray, {}, seed);
    for (int second = 0; second < 20; ++second) {
      server.CopyFor(1s, /*read_count=*/128);
      ASSERT_TRUE(server.device.scheduler().NeedsLargeReads()) << "seed=" << seed;
    }
  }
}

// Another user of the disk, such as the index, takes a part of the operations.
TEST(IoSchedulerTest, SmallTransfersDoNotShowThatAnArrayIsSlow) {
  DiskModel model({});
  model.RecordProbe(TimePoint(), 400);
  const LoadSample sample{.byte_rate = 100 * 64 * kKiB,
                          .operation_rate = 100,
                          .transfer_rate = 100,
                          .is_throttled = true,
                          .is_saturated = true};
  for (TimePoint now; now < TimePoint() + 1min; now += 300ms) {
    for (const Direction direction : {Direction::kRead, Direction::kWrite})
      model.RecordSample(now, direction, sample, /*was_delayed=*/false);
    ASSERT_TRUE(model.needs_large_reads());
  }
}

// A process that stalls during a probe then spends the quota of that time.
TEST(IoSchedulerTest, OneInflatedProbeDoesNotEndTheLargeReadsOfAnArray) {
  ScheduledDisk server(kArray);
  server.device.scheduler().RecordProbe(620);
  for (int step = 0; step < 20; ++step) {
    ASSERT_TRUE(server.device.scheduler().NeedsLargeReads()) << "step=" << step;
    server.ReadFor(1s, 64 * kKiB);
  }
}

TEST(IoSchedulerTest, LargeTransfersShowThatADiskIsTooSlowToNeedLargeReads) {
  ScheduledDisk server({.mib_per_second = 20, .operations_per_second = 400});
  server.CopyFor(10s, /*read_count=*/0);
  server.ReadFor(10s, 256 * kKiB);
  EXPECT_FALSE(server.device.scheduler().NeedsLargeReads());
}

TEST(IoSchedulerTest, ASteadyLoadIsRarelyProbed) {
  for (const DiskQuota quota : {kFlash, kArray}) {
    ScheduledDisk server(quota);
    server.ReadFor(1min, 64 * kKiB);
    EXPECT_LE(server.probe_count, 3);
  }
}

// Returns the time for which 300 commits of a lone writer waited before they started.
Duration MeasureCommitDelay(DiskLimits limits, const Function<Duration(int)>& get_latency) {
  simulator::Simulator simulator(1);
  simulator::Process process(simulator, "host");
  IoScheduler scheduler(process.loop(), limits);
  Duration total_delay{};
  for (int index = 0; index < 300; ++index) {
    CommitBacklog backlog;
    const TimePoint now = process.loop().Now();
    backlog.AddRecord(now, 64 * kKiB);
    const Duration delay = std::max(scheduler.GetCommitTime(backlog), now) - now;
    EXPECT_LE(delay, 5ms);
    total_delay += delay;
    simulator.RunFor(delay);
    const DiskCost write = scheduler.BeginWrite(64 * kKiB);
    const DiskCost flush = scheduler.BeginFlush();
    simulator.RunFor(get_latency(index));
    scheduler.FinishRequest(Direction::kWrite, write);
    scheduler.FinishRequest(Direction::kWrite, flush);
    scheduler.RecordCommit(64 * kKiB);
  }
  return total_delay;
}

TEST(IoSchedulerTest, ALoneWriterBelowTheLimitsNeverWaits) {
  const DiskLimits flash = {.operation_rate = 20'000};
  const DiskLimits array = {.operation_rate = 400};
  EXPECT_EQ(MeasureCommitDelay(flash, [](int) { return 2ms; }), 0s);
  EXPECT_EQ(MeasureCommitDelay(array, [](int) { return 20ms; }), 0s);
  const auto add_spikes = [](int index) { return index % 200 == 100 ? 40ms : 2ms; };
  EXPECT_EQ(MeasureCommitDelay(flash, add_spikes), 0s);
  const auto add_jitter = [](int index) { return 1ms + 1ms * (index * 7 % 4); };
  EXPECT_EQ(MeasureCommitDelay(flash, add_jitter), 0s);
}

TEST(IoSchedulerTest, ALoneWriterAboveTheOperationRateWaitsOnlyForAPauseInTheArrivals) {
  EXPECT_GT(MeasureCommitDelay({.operation_rate = 100}, [](int) { return 1ms; }), 0s);
}

TEST(IoSchedulerTest, ConfiguredLimitsAreNeitherProbedNorChanged) {
  ScheduledDisk server(kFlash, {.byte_rate = 50 * kMiB, .operation_rate = 200});
  server.ReadFor(20s, 64 * kKiB);
  EXPECT_EQ(server.probe_count, 0);
  EXPECT_EQ(server.model().GetBalancedSize(Direction::kRead), 256 * kKiB);
}

}  // namespace
}  // namespace stripeflow::store_test
