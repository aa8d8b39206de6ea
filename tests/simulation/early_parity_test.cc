#include "simulation/cluster/protection_audit.h"
#include "simulation/scenario.h"

// Parity requests that precede the acknowledgements of their data. Times are virtual.
namespace stripeflow::simulation {
namespace {

constexpr std::uint32_t kServerCount = 6;
constexpr Duration kRoundTripTime = 4ms;
constexpr Extent kExtent{0, 3 * kStripeSize};

class EarlyParityTest : public testing::Test {
 protected:
  EarlyParityTest() {
    // These connect to every server, and sample the latencies.
    scenario_.Write(file_, {0, kServerCount * kStripeSize});
    for (int index = 0; index < 30; ++index) scenario_.Write(file_, kExtent);
  }

  Duration MeasureMeanWriteTime() {
    constexpr int kWriteCount = 20;
    const Duration time = scenario_.MeasureTime([&] {
      for (int index = 0; index < kWriteCount; ++index) scenario_.Write(file_, kExtent);
    });
    return time / kWriteCount;
  }

  std::uint64_t GetUsedBufferSize(const ServerNode& excluded) {
    std::uint64_t size = 0;
    for (const auto& server : scenario_.servers()) {
      if (server.get() != &excluded) size += server->GetStatus().writes.buffer_used_bytes;
    }
    return size;
  }

  // The disks vary a little, so that the client leaves a margin.
  Scenario scenario_{{.server_count = kServerCount,
                      .fabric = {.min_delay = kRoundTripTime / 2,
                                 .max_delay = kRoundTripTime / 2,
                                 .short_transfer_probability = 0},
                      .drive = {.min_latency = 20us, .max_latency = 100us}}};
  TrackedFile& file_ = scenario_.CreateFile();
};

TEST_F(EarlyParityTest, ALoneWriterNeedsFewerThanFiveRoundTripsForEachWrite) {
  EXPECT_LT(MeasureMeanWriteTime() / 1us, kRoundTripTime * 5 / 1us);
  SF_EXPECT_OK(AuditProtection(scenario_));
}

TEST_F(EarlyParityTest, ACreditThatPrecedesTheDataIsReturnedAtOnce) {
  ServerNode& home = scenario_.GetHome(file_, 0);
  home.SetPaused(true);
  const std::uint64_t parity_size = scenario_.client().statistics().parity_byte_count;
  const std::vector<Extent> extents = {kExtent};
  const auto write = scenario_.Start(scenario_.client().Write(file_, extents, kLongTimeout));
  // The other homes have finished, and the holder's credit or its cancellation is under way.
  scenario_.RunFor(kRoundTripTime * 9 / 4);
  EXPECT_GT(GetUsedBufferSize(home), 0);
  scenario_.RunFor(kRoundTripTime);
  EXPECT_EQ(GetUsedBufferSize(home), 0);  // I3
  EXPECT_EQ(scenario_.client().statistics().parity_byte_count, parity_size);
  home.SetPaused(false);
  SF_EXPECT_OK(scenario_.Wait(write));
  SF_EXPECT_OK(AuditProtection(scenario_));
}

}  // namespace
}  // namespace stripeflow::simulation
