#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/crc32c.h"
#include "base/xor.h"

namespace stripeflow {
namespace {

struct Sample {
  std::uint16_t number = 0;
  std::vector<std::string> names;
  std::optional<bool> flag;
  std::variant<std::uint8_t, std::string> choice;
  bool operator==(const Sample&) const = default;
  SF_FIELDS(number, names, flag, choice)
};

Sample MakeSample() { return {0x0201, {"ab"}, true, std::string("c")}; }

TEST(CodecTest, EncodingIsStable) {
  using std::string_view_literals::operator""sv;
  const ByteVector encoded = Encode(MakeSample());
  EXPECT_EQ(AsString(encoded), "\1\2\1\0\0\0\2\0\0\0ab\1\1\1\1\0\0\0c"sv);
  EXPECT_EQ(*Decode<Sample>(encoded), MakeSample());
}

TEST(CodecTest, TruncatedOrExtendedInputIsRefused) {
  ByteVector encoded = Encode(MakeSample());
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_EQ(Decode<Sample>(std::span(encoded).first(size)).status().code(), EPROTO) << size;
  }
  encoded.emplace_back();
  EXPECT_FALSE(Decode<Sample>(encoded).ok());
}

TEST(CodecTest, CountBeyondTheInputIsRefused) {
  EXPECT_FALSE(Decode<std::vector<std::uint64_t>>(Encode(std::uint32_t{0xffffffff})).ok());
}

TEST(Crc32cTest, CombinesTheChecksumsOfTwoRanges) {
  ByteVector bytes(70'001);
  for (std::size_t index = 0; index < bytes.size(); ++index) bytes[index] = std::byte(index % 251);
  for (const std::size_t prefix_size : {0, 1, 4465, 65'536, 70'000, 70'001}) {
    const ByteView suffix = ByteView(bytes).subspan(prefix_size);
    EXPECT_EQ(CombineCrc32c(ComputeCrc32c(ByteView(bytes).first(prefix_size)),
                            ComputeCrc32c(suffix), suffix.size()),
              ComputeCrc32c(bytes));
  }
}

TEST(Crc32cTest, MatchesTheStandardCheckValueInOneOrTwoParts) {
  EXPECT_EQ(ComputeCrc32c(AsBytes("123456789")), 0xe3069283U);
  EXPECT_EQ(ComputeCrc32c(AsBytes("6789"), ComputeCrc32c(AsBytes("12345"))), 0xe3069283U);
}

TEST(XorTest, ChangesOnlyTheSourceLengthAtAnyAlignment) {
  const ByteVector source(200, std::byte{3});
  for (std::size_t size = 0; size < source.size(); ++size) {
    ByteVector target(210, std::byte{5});
    ByteVector expected = target;
    std::fill_n(expected.begin() + 1, size, std::byte{6});
    XorInto(std::span(target).subspan(1), std::span(source).last(size));
    EXPECT_EQ(target, expected);
  }
}

}  // namespace
}  // namespace stripeflow
