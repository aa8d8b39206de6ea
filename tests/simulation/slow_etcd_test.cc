#include <gtest/gtest-spi.h>

#include "simulation/scenario.h"
#include "support/known_failure.h"

// Times are virtual, so these tests can bound them on any machine.
namespace stripeflow::simulation {
namespace {

constexpr Extent kContents = {0, 8 * kStripeSize};

class SlowEtcdScenarioTest : public testing::Test {
 protected:
  SlowEtcdScenarioTest() { scenario_.Write(file_, kContents); }

  // A transaction then takes from one to two times `latency`.
  void SetEtcdLatency(Duration latency) {
    for (const auto& meta : scenario_.metas())
      meta->etcd_options() = {.min_latency = latency, .max_latency = latency};
  }

  void ExpectOpenFileToWorkFor(Duration duration) {
    const TimePoint end_time = scenario_.simulator.Now() + duration;
    while (scenario_.simulator.Now() < end_time) {
      const Duration call_time = scenario_.MeasureTime([&] {
        scenario_.Write(file_, kContents);
        scenario_.Read(file_, kContents);
      });
      EXPECT_LT(call_time / 1ms, 500);
      if (call_time >= 500ms) return;
      scenario_.RunFor(200ms);
    }
  }

  // Truncates a file that has no data, and that the history does not know, again and again.
  Task<> TruncateRepeatedly(FileInfo file) {
    MetaClient& meta = scenario_.control_meta();
    TruncateRequest request{.file = file.id};
    for (const ServerId server : file.layout.servers)
      request.versions.push_back(MakeStamp(1, server));
    while (true) {
      const Result<TruncateReply> reply = co_await meta.Call(request, TimePoint::max());
      if (!reply.ok() || !reply->is_committed) break;
      request.expected_revision = reply->last_truncate.revision;
      ++truncate_count_;
    }
    ADD_FAILURE() << "the truncate of file=" << file.id << " has failed";
  }

  void StartTruncates(std::size_t rank_count, TaskScope& ranks) {
    std::vector<Task<Result<CreateReply>>> creates;
    while (creates.size() < rank_count) {
      const CreateRequest request{.path = {.path = fmt::format("/rank-{}", creates.size())}};
      creates.push_back(scenario_.control_meta().Call(request, TimePoint::max()));
    }
    for (const Result<CreateReply>& reply : scenario_.Run(WhenAll(std::move(creates))))
      ranks.Spawn(TruncateRepeatedly(reply->file));
  }

  Scenario scenario_{{.meta_count = 3, .lease_duration = 10s, .failover_timeout = 3s}};
  TrackedFile& file_ = scenario_.CreateFile();
  std::size_t truncate_count_ = 0;
};

TEST_F(SlowEtcdScenarioTest, OpenFileWorksWhileTransactionsTakeSeconds) {
  scenario_.RunFor(3s);
  SetEtcdLatency(1s);
  ExpectOpenFileToWorkFor(2min);
}

TEST_F(SlowEtcdScenarioTest, OpenFileWorksWhileTransactionsTakeAThirdOfALease) {
  SetEtcdLatency(3s);
  scenario_.RunFor(30s);
  const Duration call_time = scenario_.MeasureTime([&] {
    for (int count = 0; count < 10; ++count) {
      std::ignore = scenario_.Run(scenario_.client().Write(file_, {kContents}, 5s));
      scenario_.RunFor(1s);
    }
  });
  const std::int64_t wait_ms = (call_time - 10s) / 1ms;
  EXPECT_LT(wait_ms, 1000);
}

// etcd gives up a transaction after 7 s. The test ends before the first barrier extends the log.
TEST_F(SlowEtcdScenarioTest, LeasesLastWhileTransactionsTakeSevenSecondsAndTheEventLogIsIdle) {
  scenario_.RunFor(3s);
  SetEtcdLatency(3500ms);
  ExpectOpenFileToWorkFor(45s);
}

// A known issue: the servers apply many of the barriers later than a lease.
TEST_F(SlowEtcdScenarioTest, OpenFileWorksAcrossABarrierWhileTransactionsTakeSevenSeconds) {
  scenario_.RunFor(3s);
  SetEtcdLatency(3500ms);
  EXPECT_NONFATAL_FAILURE(ExpectOpenFileToWorkFor(20min), "call_time");
}

// I29: late renewals overlap, but their rate does not grow with the delay or its duration.
TEST_F(SlowEtcdScenarioTest, LateRenewalsOfALeaseKeepAFixedRate) {
  constexpr Duration kDuration = 1min;
  const auto count_renewals = [&] {
    std::uint64_t count = 0;
    for (const auto& meta : scenario_.metas()) count -= meta->lease_write_count();
    scenario_.RunFor(kDuration);
    for (const auto& meta : scenario_.metas()) count += meta->lease_write_count();
    return count / scenario_.servers().size();
  };
  const std::uint64_t interval_count = kDuration / kHeartbeatInterval;
  EXPECT_LE(count_renewals(), interval_count + 1);
  for (const Duration latency : {500ms, 1000ms, 2000ms, 3500ms}) {
    SetEtcdLatency(latency);
    // One heartbeat and one extension for each interval.
    EXPECT_LE(count_renewals(), 2 * interval_count) << "latency_ms=" << latency / 1ms;
  }
  SetEtcdLatency(1ms);
  scenario_.RunFor(20s);
  EXPECT_LE(count_renewals(), interval_count + 1);
}

TEST_F(SlowEtcdScenarioTest, OpenFileWorksBesideTruncatesWhileTransactionsTakeSeconds) {
  TaskScope ranks;
  StartTruncates(20, ranks);
  SetEtcdLatency(1500ms);
  ExpectOpenFileToWorkFor(2min);
  EXPECT_GT(truncate_count_, 100);
}

// A known issue. A server must learn of each event within a lease, which takes three transactions.
TEST_F(SlowEtcdScenarioTest, OpenFileWorksBesideTruncatesWhileTransactionsTakeHalfALease) {
  TaskScope ranks;
  StartTruncates(20, ranks);
  SetEtcdLatency(3500ms);
  EXPECT_NONFATAL_FAILURE(ExpectOpenFileToWorkFor(2min), "call_time");
}

TEST_F(SlowEtcdScenarioTest, OpenFileWorksDuringABurstOfTruncates) {
  TaskScope ranks;
  StartTruncates(1000, ranks);
  SetEtcdLatency(200ms);
  ExpectOpenFileToWorkFor(25s);
  EXPECT_GT(truncate_count_, 10'000);
}

// A known issue: the services limit their operations, although this etcd has no limit.
TEST_F(SlowEtcdScenarioTest, RateOfTruncatesGrowsWithTheRanks) {
  constexpr std::size_t kRankCount = 1000;
  TaskScope ranks;
  StartTruncates(kRankCount, ranks);
  SetEtcdLatency(500ms);
  scenario_.RunFor(10s);
  truncate_count_ = 0;
  scenario_.RunFor(20s);
  // Each of 10 ranks makes 17 in that time.
  test::ExpectKnownFailure(truncate_count_ > 8 * kRankCount, /*failure=*/false, /*success=*/true);
}

}  // namespace
}  // namespace stripeflow::simulation
