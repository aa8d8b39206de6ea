#include "protocol/file_state.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace stripeflow {
namespace {

// Runs writes and truncates one after another, then merges their updates in a random order.
TEST(FileStateTest, AnyMergeOrderGivesTheSequentialSizeAndVisibility) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    std::vector<FileState> updates;
    std::uint64_t expected_size = 0;
    std::vector<std::uint64_t> expected_visible_ends = {kMaxFileSize};
    Version mark_version = 0;
    for (Version version = 1; version < 20; ++version) {
      const std::uint64_t end = random() % 100;
      if (random() % 3 == 0) {
        const Truncate truncate{
            static_cast<Revision>(version), end, {{0, version, end}, {1, version, 0}}};
        updates.push_back({.truncates = {truncate}});
        for (auto& visible_end : expected_visible_ends) visible_end = std::min(visible_end, end);
        expected_size = end;
        mark_version = version;
      } else {
        updates.push_back({.marks = {{static_cast<ServerId>(random() % 2), mark_version, end}}});
        expected_size = std::max(expected_size, end);
      }
      expected_visible_ends.push_back(kMaxFileSize);
    }
    std::shuffle(updates.begin(), updates.end(), random);
    FileState state;
    for (const FileState& update : updates) state.Merge(update);

    ASSERT_EQ(state.GetSize(), expected_size) << seed;
    for (Version version = 0; version < expected_visible_ends.size(); ++version) {
      ASSERT_EQ(state.GetVisibleEnd(0, version), expected_visible_ends[version]) << seed;
    }
    for (const FileState& update : updates) ASSERT_FALSE(state.Merge(update)) << seed;
  }
}

TEST(FileStateTest, AnyMergeOrderKeepsOnlyTheLastTruncateThatHidesNothing) {
  std::vector<Truncate> truncates = {{1, 50},           {2, 60, {}, true}, {3, 40},
                                     {4, 40, {}, true}, {5, 70},           {6, 70, {}, true}};
  const std::vector<Truncate> expected = {truncates[2], truncates[4], truncates[5]};
  do {
    FileState state;
    for (const Truncate& truncate : truncates) state.Merge({.truncates = {truncate}});
    ASSERT_EQ(state.truncates, expected);
    ASSERT_FALSE(state.Merge({.truncates = truncates}));
  } while (std::ranges::next_permutation(truncates, {}, &Truncate::revision).found);
}

TEST(FileStateTest, LossMarksOfOneHomeMergeIntoTheirBounds) {
  FileState state{.loss_marks = {{1, 7, 100, 100}}};
  EXPECT_TRUE(state.Merge({.loss_marks = {{1, 5, 300, 300}, {0, 9, 0, 0}}}));
  EXPECT_FALSE(state.Merge({.loss_marks = {{1, 6, 200, 200}}}));
  EXPECT_EQ(state.loss_marks, (std::vector<LossMark>{{0, 9, 0, 0}, {1, 7, 100, 300}}));
}

TEST(FileStateTest, DeletionIsFinal) {
  FileState state{.marks = {{0, 1, 10}}};
  EXPECT_TRUE(state.Merge({.is_deleted = true}));
  EXPECT_FALSE(state.Merge({.marks = {{0, 2, 20}}}));
  EXPECT_EQ(state, FileState{.is_deleted = true});
}

TEST(FileStateTest, LaterTruncateEndsSizeDamage) {
  FileState state{.truncates = {{1, 5, {{0, 3, 5}}}}, .damage_marks = {{0, 4}}};
  EXPECT_TRUE(state.IsSizeDamaged(0));
  state.Merge({.truncates = {{2, 9, {{0, 6, 9}}}}});
  EXPECT_FALSE(state.IsSizeDamaged(0));
}

}  // namespace
}  // namespace stripeflow
