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

TEST(CallSequenceTest, VariableTransfersAndSkewedFilesCoverEachByteOnce) {
  std::mt19937 random(2);
  const auto draw = [&](std::uint32_t maximum) -> std::uint32_t { return 1 + random() % maximum; };
  for (int round = 0; round < 600; ++round) {
    // Some rounds exceed the period of the sizes.
    const std::uint64_t total_size = draw(round % 100 == 0 ? 200'000 : 500);
    const Workload writers{static_cast<Pattern>(round % 3),
                           draw(12),
                           5 + draw(20),
                           total_size,
                           draw(5),
                           round % 2 == 0};
    const Workload readers{writers.pattern, draw(12),    5 + draw(50),
                           total_size,      draw(6) - 1, writers.skews_files};
    const Checkpoint checkpoint{writers, random()};
    const ByteMap written = MapBytes(checkpoint, writers);
    ASSERT_EQ(written.size(), total_size);
    ASSERT_EQ(MapBytes(checkpoint, readers), written);
  }
}

TEST(CallSequenceTest, VariableTransfersAreLogUniform) {
  Workload workload{.pattern = Pattern::kShared, .rank_count = 1, .total_size = 16 * kGiB};
  ASSERT_TRUE(workload.ParseTransferSize("1KiB..1 MiB").ok());
  CallSequence calls({workload}, workload, 0);
  double count = 0;
  double small_count = 0;
  for (; const auto call = calls.TakeNext(); ++count) small_count += call->size < 32 * kKiB ? 1 : 0;
  EXPECT_NEAR(small_count / count, 0.5, 0.04);
}

TEST(CallSequenceTest, SkewedFilesHaveZipfSizes) {
  const Workload workload{Pattern::kFilePerProcess, 99, 1, 20'000, 0, /*skews_files=*/true};
  std::map<std::uint32_t, int> sizes;
  for (const auto& [position, offset] : MapBytes({workload}, workload)) ++sizes[position.first];
  ASSERT_EQ(sizes.size(), 99U);
  EXPECT_NEAR(sizes[0], 3000, 20);
  EXPECT_NEAR(sizes[9], 412, 5);
  EXPECT_NEAR(sizes[98], 44, 2);
}

TEST(WorkloadTest, RefusesMalformedTransferSizes) {
  for (const char* text : {"", "0", "0..1", "2..1", "1..", "..1", "1..2..3"}) {
    EXPECT_FALSE(Workload().ParseTransferSize(text).ok()) << text;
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
