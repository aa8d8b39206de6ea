#include "bench/workload.h"

#include <gtest/gtest.h>

#include <map>

namespace stripeflow {
namespace {

// Maps (file index, file offset) to the checkpoint offset, for each byte that the ranks access.
using ByteMap = std::map<std::pair<std::uint32_t, std::uint64_t>, std::uint64_t>;

ByteMap MapBytes(const Checkpoint& checkpoint, const Workload& workload) {
  ByteMap bytes;
  for (std::uint32_t rank = 0; rank < workload.rank_count; ++rank) {
    CallSequence calls(checkpoint, workload, rank);
    while (const std::optional<FileCall> call = calls.TakeNext()) {
      EXPECT_GT(call->size, 0U);
      EXPECT_LE(call->size, workload.transfer_size);
      for (std::uint64_t index = 0; index < call->size; ++index) {
        EXPECT_TRUE(bytes
                        .insert({{call->file_index, call->file_offset + index},
                                 call->checkpoint_offset + index})
                        .second);
      }
    }
  }
  return bytes;
}

TEST(CallSequenceTest, AnyReadersVisitEachWrittenByteOnce) {
  std::mt19937 random(1);
  const auto draw = [&](std::uint32_t maximum) -> std::uint32_t { return 1 + random() % maximum; };
  for (int round = 0; round < 600; ++round) {
    const Workload writers{static_cast<Pattern>(round % 3), draw(12), draw(20), draw(200)};
    const Workload readers{writers.pattern, draw(12), draw(50), writers.total_size};
    const ByteMap written = MapBytes({writers}, writers);
    ASSERT_EQ(written.size(), writers.total_size);
    ASSERT_EQ(MapBytes({writers}, readers), written);
  }
}

TEST(CallSequenceTest, StridedRanksInterleave) {
  const Workload workload{Pattern::kStrided, 4, 10, 95};
  CallSequence calls({workload}, workload, 1);
  std::vector<std::pair<std::uint64_t, std::uint64_t>> ranges;
  while (const auto call = calls.TakeNext()) ranges.emplace_back(call->file_offset, call->size);
  EXPECT_EQ(ranges, (decltype(ranges){{10, 10}, {50, 10}, {90, 5}}));
}

TEST(CallSequenceTest, SkewedReadsPreferTheFirstTransfers) {
  const Workload workload{Pattern::kShared, 1, 1, 10000};
  CallSequence calls({workload}, workload, 0, /*is_skewed=*/true);
  int hot_count = 0;
  while (const auto call = calls.TakeNext()) {
    ASSERT_LT(call->file_offset, workload.total_size);
    hot_count += call->file_offset < 100 ? 1 : 0;
  }
  // The first 1% of the transfers get half of the calls, with a standard deviation of 50.
  EXPECT_NEAR(hot_count, 5000, 1000);
}

}  // namespace
}  // namespace stripeflow
