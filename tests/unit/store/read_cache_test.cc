#include "store/io/read_cache.h"

#include <gtest/gtest.h>

#include <set>

namespace stripeflow {
namespace {

TEST(ReadCacheTest, SlotsOfFreedSegmentsAreReusedBeforeMemoryIsAllocated) {
  constexpr std::uint32_t kSlotSize = 64 * kKiB;
  constexpr std::uint64_t kLiveGeneration = 1;
  ReadCache cache(kSlotSize, /*slot_count=*/1024, [](const ReadCache::Slot& slot) {
    return slot.start.generation != kLiveGeneration;
  });
  std::set<const std::byte*> buffers;
  for (std::uint64_t generation = kLiveGeneration; generation < 1000; ++generation) {
    ReadCache::Slot& slot = cache.Insert(/*segment=*/0, {generation, 0}, kSlotSize);
    buffers.insert(slot.bytes().data());
    cache.FinishLoading(slot, Status());
  }
  EXPECT_EQ(buffers.size(), kHugePageSize / kSlotSize);
  EXPECT_NE(cache.FindFirst({kLiveGeneration, 0}), nullptr);
}

}  // namespace
}  // namespace stripeflow
