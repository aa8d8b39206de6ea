// Synchronous striped writers against the log writers of several servers, in virtual time.

#include <gtest/gtest.h>

#include <deque>

#include "base/task_group.h"
#include "simulator/simulator.h"
#include "store/log/log_writer.h"
#include "store/log/superblock_writer.h"
#include "unit/store/quota_disk.h"

namespace stripeflow::store_test {
namespace {

constexpr std::uint64_t kStripeSize = 64 * kKiB;
constexpr std::size_t kServerCount = 8;
constexpr DiskQuota kFlash = {.mib_per_second = 100};
constexpr DiskQuota kArray = {.mib_per_second = 100, .operations_per_second = 400};

class Server final : LogWriter::Listener {
 public:
  Server(EventLoop& loop, DiskQuota quota)
      : loop_(loop),
        disk_(loop, quota),
        device_(loop, disk_),
        segments_({}, kGeometry.segment_size, {}, {}),
        superblock_(loop, device_, {}, nullptr),
        writer_(loop, device_, kGeometry, segments_, {}, *this) {
    segments_.AddSegments(1024);
    device_.EnableProbes([] { return [] { return std::uint64_t{0}; }; });
  }

  Task<Status> Start() {
    co_await device_.Probe();
    co_return Status();
  }

  // Commits `size` bytes of data, and raises `durable_end` to `mark_end`.
  Task<Status> Append(std::uint32_t size, std::uint64_t mark_end) {
    PutFragment record;
    record.entry.fragment.extents.push_back({0, size});
    const Promise<Status> done(loop_);
    writer_.Append({.entry = {record, size, /*is_aligned=*/size == kStripeSize},
                    .encoded_size = 128,
                    .data = {ByteView(data_).first(size), nullptr},
                    .ticket = {[this, done, mark_end](const Result<Commit>&) {
                      durable_end = std::max(durable_end, mark_end);
                      done.Set({});
                    }}});
    return done.Wait();
  }

  StoreStatistics GetStatistics() const {
    StoreStatistics statistics;
    device_.ReportStatistics(statistics);
    return statistics;
  }

  std::uint64_t journal_commit_count() const { return disk_.journal_commit_count(); }

  std::uint64_t durable_end = 0;

 private:
  static constexpr LogGeometry kGeometry = {.segment_size = 8 * kMiB};

  void HandleFlushed(FlushedBatches flushed) override {
    superblock_.RecordProgress(flushed.batches.back().header.position());
    for (const AppendTicket& ticket : flushed.tickets) ticket.on_commit(Commit());
  }
  void HandleSpaceDemand() override {}
  void HandleFailure(const Status& status) override { ADD_FAILURE() << status.message(); }

  EventLoop& loop_;
  const ByteVector data_ = ByteVector(kStripeSize);
  QuotaDisk disk_;
  LogDevice device_;
  SegmentTable segments_;
  SuperblockWriter superblock_;
  LogWriter writer_;
};

struct Workload {
  std::uint64_t writer_count = 64;
  std::uint64_t call_size = 47008;
  std::uint64_t total_size = 1 * kGiB;
  Duration min_network_time = 500us;
};

struct Outcome {
  double mib_per_second = 0;
  double write_amplification = 0;
  double mean_commit_size = 0;
};

// The writers interleave their calls in one file.
class StripedJob {
 public:
  StripedJob(DiskQuota quota, Workload workload, std::uint64_t seed = 1)
      : simulator_(seed), workload_(workload) {
    while (servers_.size() < kServerCount) servers_.emplace_back(loop_, quota);
  }

  Outcome Run() {
    for (Server& server : servers_) EXPECT_TRUE(simulator_.RunTask(server.Start()).ok());
    simulator_.RunFor(1s);
    const TimePoint start = loop_.Now();
    TaskGroup writers(loop_);
    for (std::uint64_t rank = 0; rank < workload_.writer_count; ++rank) {
      writers.Spawn(RunWriter(rank));
    }
    EXPECT_TRUE(simulator_.RunTask(writers.Wait()).ok());
    double written_size = 0;
    double flush_count = 0;
    for (const Server& server : servers_) {
      written_size += server.GetStatistics().written_bytes;
      flush_count += server.GetStatistics().flush_count;
    }
    const auto size = static_cast<double>(workload_.total_size);
    return {size / kMiB / std::chrono::duration<double>(loop_.Now() - start).count(),
            written_size / size, written_size / flush_count};
  }

 private:
  Server& GetHome(std::uint64_t offset) { return servers_[offset / kStripeSize % kServerCount]; }

  // The time of the messages and wake-ups around a commit.
  Task<> WaitForNetwork() {
    const Duration min_time = workload_.min_network_time;
    return SleepFor(loop_, min_time + 1us * (loop_.GenerateRandom() % (2 * min_time / 1us)));
  }

  Task<Status> RunWriter(std::uint64_t rank) {
    const std::uint64_t size = workload_.call_size;
    co_await SleepFor(loop_, 1us * (loop_.GenerateRandom() % 20'000));
    for (std::uint64_t offset = rank * size; offset < workload_.total_size;
         offset += workload_.writer_count * size) {
      SF_CO_RETURN_IF_ERROR(co_await WriteRange(offset, offset + size));
    }
    co_return Status();
  }

  Task<Status> WriteRange(std::uint64_t begin, std::uint64_t end) {
    co_await WaitForNetwork();
    TaskGroup appends(loop_);
    for (std::uint64_t offset = begin, size = 0; offset < end; offset += size) {
      size = std::min(end - offset, kStripeSize - offset % kStripeSize);
      appends.Spawn(GetHome(offset).Append(size, size == end - begin ? end : 0));
    }
    SF_CO_RETURN_IF_ERROR(co_await appends.Wait());
    Server& home = GetHome(end - 1);
    if (home.durable_end >= end) co_return Status();
    co_await WaitForNetwork();
    co_return co_await home.Append(0, end);
  }

  simulator::Simulator simulator_;
  simulator::Process process_{simulator_, "host"};
  EventLoop& loop_ = process_.loop();
  const Workload workload_;
  std::deque<Server> servers_;
};

TEST(StripedWriterTest, SmallCallsOnArraysApproachHalfOfTheBandwidth) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    const Outcome outcome = StripedJob(kArray, {}, seed).Run();
    EXPECT_GT(outcome.mib_per_second, 310) << "seed=" << seed;
    // One server that writes no zeros would slow all writers.
    EXPECT_GT(outcome.write_amplification, 1.9) << "seed=" << seed;
  }
}

TEST(StripedWriterTest, SmallCallsOnFlashWriteNoZeros) {
  const Outcome outcome = StripedJob(kFlash, {}).Run();
  EXPECT_GT(outcome.mib_per_second, 700);
  EXPECT_LT(outcome.write_amplification, 1.03);
}

TEST(StripedWriterTest, SmallCallsLoseLittleWhereBandwidthIsTheLimit) {
  const Outcome outcome = StripedJob({.mib_per_second = 25}, {}).Run();
  EXPECT_GT(outcome.mib_per_second, 175);
  EXPECT_LT(outcome.write_amplification, 1.05);
}

TEST(StripedWriterTest, CommitsAreLargerWhileTheirOverheadMakesTheDiskStall) {
  const Outcome outcome =
      StripedJob({.mib_per_second = 50, .flush_size = 40 * kKiB},
                 {.writer_count = 500, .total_size = 2 * kGiB, .min_network_time = 12ms})
          .Run();
  EXPECT_GT(outcome.mean_commit_size, 300 * kKiB);
  EXPECT_GT(outcome.mib_per_second, 340);
}

TEST(StripedWriterTest, TinyCommitsRarelyCommitTheJournal) {
  simulator::Simulator simulator(1);
  simulator::Process process(simulator, "host");
  Server server(process.loop(), kFlash);
  for (int index = 0; index < 1000; ++index)
    ASSERT_TRUE(simulator.RunTask(server.Append(5000, 0)).ok());
  EXPECT_LT(server.journal_commit_count(), 100);
  // A commit has two blocks, and one of the journal has four.
  EXPECT_LT(server.GetStatistics().written_bytes / kBlockSize + 4 * server.journal_commit_count(),
            4500);
}

TEST(StripedWriterTest, LargeCallsUseTheWholeBandwidth) {
  for (const DiskQuota quota : {kFlash, kArray}) {
    const Outcome outcome = StripedJob(quota, {.call_size = kMiB, .total_size = 2 * kGiB}).Run();
    EXPECT_GT(outcome.mib_per_second, 790);
    EXPECT_LT(outcome.write_amplification, 1.01);
  }
}

}  // namespace
}  // namespace stripeflow::store_test
