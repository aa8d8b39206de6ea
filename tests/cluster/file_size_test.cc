#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

constexpr OpenOptions kCreate = {.can_write = true, .creates = true};

ByteVector ReadRange(const File& file, std::uint64_t offset, std::size_t size) {
  ByteVector bytes(size, std::byte{0xee});
  bytes.resize(GetValue(file.Read(offset, bytes)));
  return bytes;
}

TEST(FileAttributesTest, StatAndLsNameTheRedundancyOfTheCluster) {
  for (const std::string redundancy : {"none", "parity", "parity2"}) {
    const TestCluster cluster({"--servers", "4", "--redundancy", redundancy});
    ASSERT_TRUE(IsOk(cluster.Connect().Open("/file", kCreate)));
    EXPECT_EQ(ParseJsonOutput(cluster.Run({"stat", "sf:/file", "--json"}))["redundancy"],
              redundancy);
    EXPECT_EQ(ParseJsonOutput(cluster.Run({"ls", "--json"}))["entries"][0]["redundancy"],
              redundancy);
    EXPECT_THAT(cluster.Run({"stat", "sf:/file"}).output,
                ::testing::HasSubstr(" " + redundancy + "\n"));
  }
}

class FileSizeTest : public ::testing::TestWithParam<const char*> {};

TEST_P(FileSizeTest, SparseFilesHaveExactSizesAndZeroHolesAcrossRestarts) {
  const TestCluster cluster({"--servers", "3", "--redundancy", GetParam()});
  const std::array<std::uint64_t, 5> offsets = {1, 65535, (1ULL << 32) - 7, (1ULL << 32) + 12345,
                                                (1ULL << 45) + 1};
  const ByteVector data = GenerateBytes(200'003, 1);
  const Client writer = cluster.Connect();
  for (const std::uint64_t offset : offsets) {
    const File file = GetValue(writer.Open(fmt::format("/{}", offset), kCreate));
    ASSERT_TRUE(IsOk(file.Write(offset + kGiB, {})));
    EXPECT_EQ(GetValue(file.GetSize()), 0U);
    ASSERT_TRUE(IsOk(file.Write(offset, data)));
    ASSERT_TRUE(IsOk(file.Write(offset + kGiB, {})));
  }
  for (std::uint32_t id = 0; id < 3; ++id) cluster.Kill(Server(id));
  cluster.Up();

  const Client reader = cluster.Connect();
  for (const std::uint64_t offset : offsets) {
    SCOPED_TRACE(offset);
    const std::string path = fmt::format("/{}", offset);
    EXPECT_EQ(ParseJsonOutput(cluster.Run({"stat", "sf:" + path, "--json"}))["size"],
              offset + data.size());
    const File file = GetValue(reader.Open(path));
    const std::uint64_t hole_size = std::min<std::uint64_t>(offset, 300'000);
    ByteVector expected(hole_size);
    EXPECT_TRUE(ReadRange(file, 0, hole_size) == expected);
    expected.insert(expected.end(), data.begin(), data.end());
    EXPECT_TRUE(ReadRange(file, offset - hole_size, kMiB) == expected);
    EXPECT_TRUE(ReadRange(file, offset + data.size(), 1).empty());
  }
}

INSTANTIATE_TEST_SUITE_P(Redundancy, FileSizeTest, ::testing::Values("parity", "none"),
                         [](const auto& test) { return std::string(test.param); });

}  // namespace
}  // namespace stripeflow::test
