#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <random>

#include "client/extent_list.h"
#include "client/scattered_bytes.h"
#include "client/share.h"

// Property tests: each compares the result with a model that handles one byte at a time.
namespace stripeflow::client {
namespace {

constexpr int kSeedCount = 500;
constexpr std::size_t kMaxExtentSize = 300;

// Maps each file offset to the address of its byte.
using ByteMap = std::map<std::uint64_t, const std::byte*>;

class RandomCall {
 public:
  explicit RandomCall(std::uint64_t seed) : random_(seed), memory_(32 * kMaxExtentSize) {}

  std::uint64_t Draw(std::uint64_t minimum, std::uint64_t maximum) {
    return std::uniform_int_distribution(minimum, maximum)(random_);
  }

  // The extents overlap in the file and have separate memory.
  template <typename ExtentType>
  std::vector<ExtentType> DrawExtents(std::uint64_t base_offset) {
    std::vector<ExtentType> extents(Draw(0, 32));
    for (std::size_t index = 0; index < extents.size(); ++index) {
      const std::size_t size = Draw(0, 1) == 0 ? Draw(0, 8) : Draw(0, kMaxExtentSize);
      extents[index] = {base_offset + Draw(0, 2000),
                        std::span(memory_).subspan(index * kMaxExtentSize, size)};
    }
    return extents;
  }

  Layout DrawLayout() {
    Layout layout{.stripe_size = static_cast<std::uint32_t>(Draw(1, 200)),
                  .stripe_count = static_cast<std::uint32_t>(Draw(1, 9))};
    layout.servers.resize(layout.stripe_count);
    std::iota(layout.servers.begin(), layout.servers.end(), 100);
    return layout;
  }

 private:
  std::mt19937_64 random_;
  ByteVector memory_;
};

ByteMap MapBytes(const std::vector<WriteExtent>& extents) {
  ByteMap bytes;
  for (const WriteExtent& extent : extents) {
    for (std::size_t index = 0; index < extent.data.size(); ++index) {
      bytes[extent.offset + index] = &extent.data[index];
    }
  }
  return bytes;
}

template <typename ExtentType>
void ExpectNormalized(const std::vector<ExtentType>& extents) {
  std::uint64_t previous_end = 0;
  for (const ExtentType& extent : extents) {
    EXPECT_FALSE(extent.data.empty());
    EXPECT_GE(extent.offset, previous_end);
    previous_end = GetEnd(extent);
  }
}

// Adds the bytes of `part` to `bytes`, through the layout's own mapping.
void AddPart(const Layout& layout, std::uint32_t stripe_index, const SharePart<ByteView>& part,
             ByteMap& bytes) {
  std::vector<const std::byte*> addresses;
  for (const ByteView buffer : part.buffers) {
    for (const std::byte& byte : buffer) addresses.push_back(&byte);
  }
  ASSERT_EQ(addresses.size(), part.size);
  std::size_t index = 0;
  for (const Extent& extent : part.extents) {
    for (std::uint64_t offset = extent.offset; offset < extent.end(); ++offset) {
      const std::uint64_t file_offset = layout.ToFileOffset(stripe_index, offset);
      EXPECT_TRUE(bytes.emplace(file_offset, addresses.at(index++)).second);
    }
  }
  EXPECT_EQ(index, part.size);
}

TEST(NormalizeWriteExtentsTest, LaterExtentWins) {
  for (int seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    RandomCall call(seed);
    const auto extents = call.DrawExtents<WriteExtent>(0);
    const auto normalized = *NormalizeWriteExtents(extents);
    ExpectNormalized(normalized);
    ASSERT_EQ(MapBytes(normalized), MapBytes(extents));
  }
}

TEST(NormalizeWriteExtentsTest, RejectsBytesPastTheMaximumFileSize) {
  const ByteVector data(2);
  EXPECT_TRUE(NormalizeWriteExtents({{kMaxFileSize - 2, data}}).ok());
  EXPECT_EQ(NormalizeWriteExtents({{kMaxFileSize - 1, data}}).status().code(), EFBIG);
  EXPECT_EQ(NormalizeWriteExtents({{UINT64_MAX, data}}).status().code(), EFBIG);
}

TEST(DoExtentsOverlapTest, FindsExactlyTheCommonBytes) {
  for (int seed = 0; seed < kSeedCount; ++seed) {
    RandomCall call(seed);
    auto left = *NormalizeWriteExtents(call.DrawExtents<WriteExtent>(0));
    const auto right = *NormalizeWriteExtents(call.DrawExtents<WriteExtent>(0));
    left.resize(std::min<std::size_t>(left.size(), 3));
    const ByteMap right_bytes = MapBytes(right);
    const bool expected = std::ranges::any_of(
        MapBytes(left), [&](const auto& entry) { return right_bytes.contains(entry.first); });
    ASSERT_EQ(DoExtentsOverlap(left, right), expected) << "seed=" << seed;
  }
}

TEST(NormalizeReadExtentsTest, FillsEveryByteBelowTheSizeAndNoOther) {
  const auto get_value = [](std::uint64_t offset) { return std::byte(1 + offset % 251); };
  for (int seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    RandomCall call(seed);
    const auto extents = call.DrawExtents<ReadExtent>(0);
    const std::uint64_t file_size = call.Draw(0, 2500);
    const NormalizedRead read = NormalizeReadExtents(extents, file_size);
    ExpectNormalized(read.extents);
    for (const ReadExtent& extent : read.extents) {
      std::uint64_t offset = extent.offset;
      for (std::byte& byte : extent.data) byte = get_value(offset++);
    }
    for (const ReadExtent& extent : read.extents) read.CopyOverlaps(extent.data, extent.data);

    std::uint64_t expected_count = 0;
    for (const ReadExtent& extent : extents) {
      for (std::uint64_t offset = extent.offset; offset < GetEnd(extent); ++offset) {
        expected_count += offset < file_size ? 1 : 0;
        ASSERT_EQ(extent.data[offset - extent.offset],
                  offset < file_size ? get_value(offset) : std::byte{0});
      }
    }
    ASSERT_EQ(read.byte_count, expected_count);
  }
}

TEST(GetReadEndTest, IgnoresEmptyExtentsAndDoesNotOverflow) {
  ByteVector data(10);
  EXPECT_EQ(GetReadEnd({{500, {}}, {7, data}}), 17U);
  EXPECT_EQ(GetReadEnd({{kMaxFileSize - 1, data}, {UINT64_MAX, data}}), kMaxFileSize);
}

TEST(ShareTest, PartsCoverEachByteOnceWithinTheLimits) {
  const std::uint64_t base_offsets[] = {0, 1ULL << 45, kMaxFileSize - 2000 - kMaxExtentSize};
  for (int seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    RandomCall call(seed);
    const Layout layout = call.DrawLayout();
    const auto extents =
        *NormalizeWriteExtents(call.DrawExtents<WriteExtent>(base_offsets[seed % 3]));
    const std::size_t max_size = call.Draw(1, 400);
    const std::size_t max_extent_count = call.Draw(1, 4);
    ByteMap bytes;
    for (auto& share : Share<WriteExtent>::Split(layout, extents)) {
      ASSERT_GT(share.remaining_size(), 0U);
      while (share.remaining_size() > 0) {
        const SharePart<ByteView> part = share.Take(max_size, max_extent_count);
        ASSERT_LE(part.size, max_size);
        ASSERT_LE(part.extents.size(), max_extent_count);
        ASSERT_TRUE(part.size == max_size || part.extents.size() == max_extent_count ||
                    share.remaining_size() == 0);
        AddPart(layout, share.stripe_index(), part, bytes);
      }
    }
    ASSERT_EQ(bytes, MapBytes(extents));
  }
}

TEST(ShareTest, ContiguousCallHasOneLocalExtentForEachHome) {
  const Layout layout{.stripe_size = 100, .stripe_count = 3, .servers = {7, 8, 9}};
  const ByteVector data(900);
  const std::vector<WriteExtent> extents = {{150, data}};
  auto shares = Share<WriteExtent>::Split(layout, extents);
  ASSERT_EQ(shares.size(), 3U);
  EXPECT_EQ(shares[0].home(), 8U);
  EXPECT_EQ(shares[0].Take(1000, 1).extents, (std::vector<Extent>{{50, 300}}));
  EXPECT_EQ(shares[0].remaining_size(), 0U);
}

TEST(ScatterBufferTest, RangeHasTheBytesOfTheConcatenation) {
  ByteVector memory(100);
  const MutableByteView view(memory);
  const ScatterBuffer buffer({view.subspan(50, 10), view.subspan(0, 1), view.subspan(20, 30)});
  EXPECT_EQ(buffer.size(), 41U);
  EXPECT_TRUE(buffer.GetRange(41, 0).empty());
  const auto range = buffer.GetRange(8, 6);
  ASSERT_EQ(range.size(), 3U);
  EXPECT_EQ(std::pair(range[0].data(), range[0].size()), std::pair(&memory[58], 2UL));
  EXPECT_EQ(std::pair(range[1].data(), range[1].size()), std::pair(&memory[0], 1UL));
  EXPECT_EQ(std::pair(range[2].data(), range[2].size()), std::pair(&memory[20], 3UL));
}

}  // namespace
}  // namespace stripeflow::client
