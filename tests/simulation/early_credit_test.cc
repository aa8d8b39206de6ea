#include "simulation/cluster/protection_audit.h"
#include "simulation/scenario.h"

// Parity flows whose handshake overlaps that of their data. Times are virtual.
namespace stripeflow::simulation {
namespace {

constexpr std::uint32_t kServerCount = 6;
constexpr Duration kRoundTripTime = 4ms;
constexpr std::uint64_t kCallSize = 3 * kStripeSize;

class EarlyCreditTest : public testing::Test {
 protected:
  EarlyCreditTest() {
    // These connect to every server, and sample the commit latency.
    for (int index = 0; index < 4; ++index) scenario_.Write(file_, {0, kServerCount * kStripeSize});
  }

  std::uint64_t GetUsedBufferSize(const ServerNode& excluded) {
    std::uint64_t size = 0;
    for (const auto& server : scenario_.servers()) {
      if (server.get() != &excluded) size += server->GetStatus().writes.buffer_used_bytes;
    }
    return size;
  }

  Scenario scenario_{{.server_count = kServerCount,
                      .fabric = {.min_delay = kRoundTripTime / 2,
                                 .max_delay = kRoundTripTime / 2,
                                 .short_transfer_probability = 0},
                      .drive = {.min_latency = 50us, .max_latency = 50us}}};
  TrackedFile& file_ = scenario_.CreateFile();
};

TEST_F(EarlyCreditTest, ALoneWriteWithParityTakesThreeRoundTrips) {
  const Duration time = scenario_.MeasureTime([&] { scenario_.Write(file_, {kMiB, kCallSize}); });
  EXPECT_GE(time / 1us, 3 * kRoundTripTime / 1us);
  EXPECT_LT(time / 1us, 4 * kRoundTripTime / 1us);
  SF_EXPECT_OK(AuditProtection(scenario_));
}

TEST_F(EarlyCreditTest, AWriteThatWaitsForAPausedHomeReturnsTheHoldersBuffer) {
  ServerNode& home = scenario_.GetHome(file_, 0);
  home.SetPaused(true);
  const std::vector<Extent> extents = {{0, kCallSize}};
  const auto write = scenario_.Start(scenario_.client().Write(file_, extents, kLongTimeout));
  scenario_.RunFor(4 * kRoundTripTime);
  EXPECT_GT(GetUsedBufferSize(home), 0);
  scenario_.RunFor(65ms);
  EXPECT_EQ(GetUsedBufferSize(home), 0);  // I3
  EXPECT_FALSE(write->has_value());
  home.SetPaused(false);
  SF_EXPECT_OK(scenario_.Wait(write));
  SF_EXPECT_OK(AuditProtection(scenario_));
}

}  // namespace
}  // namespace stripeflow::simulation
