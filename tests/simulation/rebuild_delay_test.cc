#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

class RebuildDelayTest : public testing::Test {
 protected:
  void SetUp() override {
    scenario_.servers()[0]->Kill();
    const auto is_acting = [&] { return scenario_.GetView().FindServer(0)->IsActing(); };
    ASSERT_TRUE(scenario_.RunUntil(is_acting, 1min, "expected a failover"));
  }
  bool IsRebuildDue() { return scenario_.GetView().FindServer(0)->shard.is_rebuild_due; }
  void ExpectUnchangedDelay(Duration clock_offset) {
    for (const auto& meta : scenario_.metas()) meta->SetClockOffset(clock_offset);
    scenario_.RunFor(145s);
    EXPECT_FALSE(IsRebuildDue());
    scenario_.RunFor(10s);
    EXPECT_TRUE(IsRebuildDue());
  }

  Scenario scenario_{{.rebuild_delay = 150s}};
};

TEST_F(RebuildDelayTest, ABackwardClockStepDoesNotExtendIt) { ExpectUnchangedDelay(-60min); }

TEST_F(RebuildDelayTest, AForwardClockStepDoesNotShortenIt) { ExpectUnchangedDelay(60min); }

TEST_F(RebuildDelayTest, ItEndsAlthoughNoMetadataServiceRunsForThatLong) {
  for (int count = 0; count < 3; ++count) {
    EXPECT_FALSE(IsRebuildDue());
    for (const auto& meta : scenario_.metas()) {
      meta->Kill();
      meta->Start();
    }
    scenario_.RunFor(70s);
  }
  EXPECT_TRUE(IsRebuildDue());
}

}  // namespace
}  // namespace stripeflow::simulation
