#include "bench/phase_report.h"

#include <gmock/gmock.h>

#include "bench/shared_state.h"

namespace stripeflow {
namespace {

using ::testing::ElementsAre;

TEST(LatencyHistogramTest, QuantilesAreUpperBoundsWithinTheResolution) {
  LatencyHistogram histogram;
  for (int value = 1; value <= 1000; ++value) histogram.Record(value * 1ms);
  EXPECT_GE(histogram.GetQuantile(0.5), 500ms);
  EXPECT_LE(histogram.GetQuantile(0.5), 516ms);
  EXPECT_GE(histogram.GetQuantile(0.99), 990ms);
  EXPECT_EQ(histogram.GetQuantile(1), 1s);
  histogram.Record(Duration::max());
  EXPECT_EQ(histogram.GetQuantile(1), Duration::max());
}

TEST(PhaseReportTest, ALaterHostExtendsTheElapsedTime) {
  const PhaseReport host{.totals = {.byte_count = 30},
                         .first_open_ns = 1,
                         .rank_finish_ns = {15, 21},
                         .timeline = {10, 20}};
  PhaseReport combined;
  combined.Merge(host, Duration(0), Duration(10));
  combined.Merge(host, Duration(9), Duration(10));
  EXPECT_EQ(combined.totals.byte_count, 60U);
  EXPECT_EQ(combined.GetElapsedTime(), Duration(29));
  EXPECT_THAT(combined.timeline, ElementsAre(10, 30, 20));
}

TEST(SharedStateTest, SpreadsACallOverItsIntervals) {
  const auto state = std::make_unique<SharedState>();
  state->sample_interval = 1s;
  state->RecordCall(TimePoint(500ms), TimePoint(3s), 1000);
  const std::vector<std::uint64_t> samples(state->timeline.begin(), state->timeline.begin() + 4);
  EXPECT_THAT(samples, ElementsAre(200, 400, 400, 0));
}

}  // namespace
}  // namespace stripeflow
