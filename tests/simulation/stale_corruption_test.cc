#include "simulation/scenario.h"

namespace stripeflow::simulation {
namespace {

constexpr Extent kRange = {0, 48 * kStripeSize};

class StaleCorruptionTest : public testing::Test {
 protected:
  StaleCorruptionTest() {
    scenario_.Write(file_, kRange);
    scenario_.RunFor(5s);
  }

  Scenario scenario_{ClusterConfig()};
  TrackedFile& file_ = scenario_.CreateFile();
  ServerNode& server_ = *scenario_.servers()[0];
};

// An incomplete replay of the log has the same effect as this rollback.
TEST_F(StaleCorruptionTest, RepairsThatARollbackUndoesAreRepeatedBeforeTheServerIsHealthy) {
  scenario_.FlipBitOfEachRecord(server_);
  const simulator::DriveContents corrupt_contents = server_.drive().contents();
  SF_EXPECT_OK(scenario_.Run(scenario_.Scrub(scenario_.simulator.Now() + kLongTimeout)));
  scenario_.RunFor(5s);
  scenario_.RepairDisk(server_, corrupt_contents);
  scenario_.RepairDisk(*scenario_.servers()[1], {});
  EXPECT_EQ(scenario_.Read(file_, kRange).size(), kRange.size);
}

TEST_F(StaleCorruptionTest, EmptyDiskIsNotScrubbedAfterItsRebuild) {
  scenario_.RepairDisk(server_, {});
  const ServerStatus status = server_.GetStatus();
  EXPECT_LT(status.disk.read_bytes, status.rebuild.rebuilt_bytes);
}

}  // namespace
}  // namespace stripeflow::simulation
