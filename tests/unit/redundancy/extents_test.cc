#include "redundancy/extents.h"

#include <gmock/gmock.h>

namespace stripeflow {
namespace {

using ::testing::ElementsAre;

TEST(CoverExtentsTest, JoinsOverlappingAndAdjacentExtents) {
  EXPECT_THAT(CoverExtents({{20, 5}, {0, 10}, {2, 3}, {10, 1}}),
              ElementsAre(Extent{0, 11}, Extent{20, 5}));
}

TEST(CoverExtentsTest, FillsTheShortestGapsToMeetTheLimit) {
  const std::vector<Extent> extents = {{0, 1}, {1000, 1}, {1010, 1}, {kMaxFileSize - 1, 1}};
  EXPECT_THAT(CoverExtents(extents, 3),
              ElementsAre(Extent{0, 1}, Extent{1000, 11}, extents.back()));
  EXPECT_THAT(CoverExtents(extents, 1), ElementsAre(Extent{0, kMaxFileSize}));
}

TEST(SubtractExtentsTest, RemovesPartsOfSeveralExtents) {
  EXPECT_THAT(SubtractExtents({{0, 10}, {20, 10}, {40, 5}}, {{2, 1}, {8, 15}, {35, 2}}),
              ElementsAre(Extent{0, 2}, Extent{3, 5}, Extent{23, 7}, Extent{40, 5}));
}

}  // namespace
}  // namespace stripeflow
