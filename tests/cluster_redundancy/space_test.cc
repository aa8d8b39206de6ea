#include "cluster_redundancy/disk_faults.h"
#include "cluster_redundancy/modeled_file.h"

namespace stripeflow::test {
namespace {

constexpr int kServerCount = 5;
constexpr std::uint64_t kCapacity = 128 * kMiB;
constexpr std::size_t kFileSize = 16 * kMiB;
// Tombstones and variables.
constexpr std::size_t kMaxEmptySize = 64 * kKiB;

// The parameters are the redundancy and the largest write.
class SpaceTest : public ::testing::TestWithParam<std::tuple<std::string, std::size_t>> {
 protected:
  static bool HasParity() { return std::get<0>(GetParam()) == "parity"; }
  static std::uint64_t AddParity(std::uint64_t size) {
    return HasParity() ? size + size / (kServerCount - 1) : size;
  }
  ::testing::AssertionResult WaitUntilUsedSizeIsBelow(double limit) const {
    std::uint64_t used_size = 0;
    if (WaitUntil([&] { return (used_size = SumServerField(cluster_, "used_bytes")) < limit; })) {
      return ::testing::AssertionSuccess();
    }
    return ::testing::AssertionFailure() << "used_bytes=" << used_size << " exceeds " << limit;
  }

  TestCluster cluster_{GetClusterArguments(kServerCount, std::get<0>(GetParam()), kCapacity)};
};

TEST_P(SpaceTest, SettlesAfterOverwritesTruncateAndDeletion) {
  const Client client = cluster_.Connect();
  ModeledFile file(client, "/file", 1);
  file.Write(0, kFileSize);
  std::mt19937_64 random(2);
  for (int round = 0; round < 20; ++round) {
    for (int count = 0; count < 64; ++count) {
      const std::size_t size = 1 + random() % std::get<1>(GetParam());
      file.Write(random() % (kFileSize - size), size);
    }
  }
  EXPECT_TRUE(WaitUntilUsedSizeIsBelow(1.3 * AddParity(kFileSize)));
  EXPECT_TRUE(file.Verify(client));

  file.Truncate(kFileSize / 4 + 1);
  EXPECT_TRUE(WaitUntilUsedSizeIsBelow(1.3 * AddParity(kFileSize / 4)));
  if (HasParity()) EmptyDisks(cluster_, {2});
  EXPECT_TRUE(file.Verify(client));

  ASSERT_TRUE(IsOk(client.Unlink("/file")));
  EXPECT_TRUE(WaitUntilUsedSizeIsBelow(kMaxEmptySize));
}

TEST_P(SpaceTest, RewritingWithoutPauseNeverFillsTheDisks) {
  const File file =
      GetValue(cluster_.Connect().Open("/file", {.can_write = true, .creates = true}));
  const ByteVector data = GenerateBytes(kFileSize + 1, 1);
  for (std::uint64_t size = 0; size < 2 * kServerCount * kCapacity; size += data.size()) {
    ASSERT_TRUE(IsOk(file.Write(size / data.size() % 3 * std::get<1>(GetParam()), data))) << size;
  }
}

INSTANTIATE_TEST_SUITE_P(, SpaceTest,
                         ::testing::Combine(::testing::Values("parity", "none"),
                                            ::testing::Values(32 * kKiB, 512 * kKiB)));

}  // namespace
}  // namespace stripeflow::test
