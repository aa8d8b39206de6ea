#include "store/log/data_hasher.h"

#include <gtest/gtest.h>

#include <map>

#include "base/mix_bits.h"

namespace stripeflow::store_test {
namespace {

// The hashes are on disks, so every CPU must compute those of release 0.4.0.
TEST(DataHasherTest, ComputesTheStoredHashesOfWholeAndPartialBlocks) {
  const DataHasher hasher(0x1234'5678'9abc'def0);
  ByteVector bytes(64 * kKiB + 1);
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    bytes[index] = static_cast<std::byte>(MixBits(index));
  }
  const std::map<std::size_t, std::uint32_t> expected_hashes = {{1, 0xe41ad05c},
                                                                {4095, 0x6d2756c7},
                                                                {4096, 0xc54dbf9a},
                                                                {47008, 0x4f4e11e4},
                                                                {65536, 0x85a3357d}};
  for (const auto& [size, hash] : expected_hashes) {
    EXPECT_EQ(hasher.ComputeHash(ByteView(bytes).subspan(1, size)), hash) << "size=" << size;
  }
}

}  // namespace
}  // namespace stripeflow::store_test
