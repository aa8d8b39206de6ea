#include "protocol/parity_code.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/cluster_settings.h"

namespace stripeflow {
namespace {

// Members of sizes on both sides of the vector widths, with which ISA-L changes its algorithm.
std::vector<ByteVector> GenerateMembers() {
  std::mt19937 random(1);
  std::vector<ByteVector> members;
  for (std::size_t index = 0; index < kMaxGroupMemberCount; ++index) {
    ByteVector& member = members.emplace_back(1 + index * index / 2 + index);
    for (std::byte& value : member) value = static_cast<std::byte>(random());
  }
  return members;
}

ByteVector EncodeRow(const std::vector<ByteVector>& members, std::size_t row,
                     std::initializer_list<std::size_t> indexes) {
  ByteVector parity(members.back().size());
  for (const std::size_t index : indexes) AddToParityRow(parity, row, index, members[index]);
  return parity;
}

ByteVector PadMember(const std::vector<ByteVector>& members, std::size_t index) {
  ByteVector data = members[index];
  data.resize(members.back().size());
  return data;
}

// The stored format: Horner's rule with the polynomial 0x11d, as in RAID 6.
TEST(ParityCodeTest, SecondRowMatchesTheDefinition) {
  const std::vector<ByteVector> members = GenerateMembers();
  ByteVector expected(members.back().size());
  ByteVector actual(expected.size());
  for (std::size_t index = members.size(); index-- > 0;) {
    AddToParityRow(actual, 1, index, members[index]);
    const ByteVector data = PadMember(members, index);
    for (std::size_t offset = 0; offset < data.size(); ++offset) {
      const bool has_carry = (expected[offset] & std::byte{0x80}) != std::byte{0};
      expected[offset] =
          (expected[offset] << 1) ^ (has_carry ? std::byte{0x1d} : std::byte{0}) ^ data[offset];
    }
  }
  EXPECT_EQ(actual, expected);
}

TEST(ParityCodeTest, EitherRowRecoversOneMember) {
  const std::vector<ByteVector> members = GenerateMembers();
  for (std::size_t row = 0; row < kMaxParityCount; ++row) {
    for (std::size_t index = 0; index < members.size(); ++index) {
      EXPECT_EQ(SolveOneErasure(EncodeRow(members, row, {index}), row, index),
                PadMember(members, index));
    }
  }
}

TEST(ParityCodeTest, BothRowsRecoverAnyTwoMembers) {
  const std::vector<ByteVector> members = GenerateMembers();
  for (std::size_t first = 0; first < members.size(); ++first) {
    for (std::size_t second = 0; second < members.size(); ++second) {
      if (first == second) continue;
      EXPECT_EQ(SolveTwoErasures(EncodeRow(members, 0, {first, second}),
                                 EncodeRow(members, 1, {first, second}), first, second),
                PadMember(members, first));
    }
  }
}

TEST(ParityCodeTest, SecondHolderHintIsEncodedOnlyIfSet) {
  Fragment fragment{.home = 1, .extents = {{0, 10}}, .holder_hint = 2};
  EXPECT_EQ(Encode(fragment).size(), 48);
  fragment.second_holder_hint = 3;
  EXPECT_EQ(*Decode<Fragment>(Encode(fragment)), fragment);
  fragment.planned_group = PlannedGroup{4, 5, 6};
  EXPECT_EQ(*Decode<Fragment>(Encode(fragment)), fragment);
}

struct SettingsOfEtcdFormat6 {
  std::uint64_t cluster_id = 1;
  std::uint8_t redundancy = 0;
  std::uint32_t chunk_size = 4096;
  std::uint32_t version_lifetime_ms = 2;
  std::uint32_t lease_duration_ms = 3;
  SF_FIELDS(cluster_id, redundancy, chunk_size, version_lifetime_ms, lease_duration_ms)
};

TEST(ParityCodeTest, SettingsKeepTheirEncoding) {
  const std::vector<std::string_view> names = {"none", "parity", "parity2"};
  for (std::size_t value = 0; value < names.size(); ++value) {
    const ByteVector stored =
        Encode(SettingsOfEtcdFormat6{.redundancy = static_cast<std::uint8_t>(value)});
    const Result<ClusterSettings> settings = Decode<ClusterSettings>(stored);
    ASSERT_TRUE(settings.ok());
    EXPECT_EQ(settings->GetRedundancyName(), names[value]);
    EXPECT_EQ(settings->parity_count, value == 2 ? 2 : 1);
    EXPECT_EQ(Encode(*settings), stored);
  }
  EXPECT_FALSE(Decode<ClusterSettings>(Encode(SettingsOfEtcdFormat6{.redundancy = 3})).ok());
}

}  // namespace
}  // namespace stripeflow
