#include "redundancy/repair/repair_rounds.h"

#include <gtest/gtest.h>

namespace stripeflow {
namespace {

class RepairRoundsTest : public testing::Test {
 protected:
  RepairRoundsTest() {
    view_.settings.parity_count = 2;
    for (ServerId id = 0; id < 6; ++id) view_.servers.push_back({.id = id, .is_live = true});
    view_.servers[0].shard.acting_owner = 5;
  }

  // The indexes of the rounds of server 0 that take a file on `servers`.
  std::vector<std::size_t> FindRounds(std::vector<ServerId> servers) const {
    Layout layout;
    layout.redundancy = Redundancy::kParity;
    layout.servers = std::move(servers);
    const std::vector<LayoutFilter> rounds = ListRepairRounds(view_, 0);
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < rounds.size(); ++index) {
      if (rounds[index](layout)) indexes.push_back(index);
    }
    return indexes;
  }

  ClusterView view_;
};

TEST_F(RepairRoundsTest, FilesThatHaveLostTwoDomainsComeFirst) {
  view_.servers[1].shard.acting_owner = 4;
  view_.servers[2].is_degraded = true;
  EXPECT_EQ(FindRounds({0, 1, 3, 4}), std::vector<std::size_t>{0});
  EXPECT_EQ(FindRounds({0, 2, 3, 4}), std::vector<std::size_t>{0});
  EXPECT_EQ(FindRounds({0, 3, 4, 5}), std::vector<std::size_t>{1});
}

TEST_F(RepairRoundsTest, FilesAreListedOnceIfNoOtherDomainLacksRecords) {
  view_.servers[1].shard.acting_owner = 4;
  view_.servers[1].shard.is_rebuilt = true;
  EXPECT_EQ(ListRepairRounds(view_, 0).size(), 1);
  EXPECT_EQ(FindRounds({0, 1, 3, 4}), std::vector<std::size_t>{0});
}

}  // namespace
}  // namespace stripeflow
