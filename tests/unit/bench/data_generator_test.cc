#include "bench/data_generator.h"

#include <gtest/gtest.h>

#include <set>

namespace stripeflow {
namespace {

ByteVector Generate(std::uint64_t seed, std::uint64_t offset, std::size_t size) {
  ByteVector bytes(size);
  DataGenerator(seed).Fill(offset, bytes);
  return bytes;
}

TEST(DataGeneratorTest, BytesDependOnlyOnSeedAndOffset) {
  const ByteVector whole = Generate(1, 0, 20000);
  EXPECT_EQ(Generate(1, 4001, 9000), ByteVector(&whole[4001], &whole[13001]));
  EXPECT_NE(Generate(2, 0, 20000), whole);
}

TEST(DataGeneratorTest, FindsAnyChangedBit) {
  const DataGenerator generator(1);
  ByteVector bytes = Generate(1, 4000, 5000);
  ASSERT_EQ(generator.FindMismatch(4000, bytes), std::nullopt);
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    bytes[index] ^= std::byte{0x10};
    ASSERT_EQ(generator.FindMismatch(4000, bytes), index);
    bytes[index] ^= std::byte{0x10};
  }
}

TEST(DataGeneratorTest, NoWordRepeats) {
  const ByteVector bytes = Generate(1, 0, kMiB);
  std::set<std::string_view> words;
  for (std::size_t offset = 0; offset < bytes.size(); offset += 8) {
    ASSERT_TRUE(words.insert(AsString(bytes).substr(offset, 8)).second);
  }
}

}  // namespace
}  // namespace stripeflow
