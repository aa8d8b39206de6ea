#include <future>

#include "cluster/claim_publisher.h"
#include "cluster/drain.h"
#include "cluster/file_mover.h"
#include "support/test_cluster.h"
#include "tools/file_tree.h"

namespace stripeflow::test {
namespace {

constexpr OpenOptions kCreate{.can_write = true, .creates = true};

// The files of its two servers have too few failure domains once there is a third.
class CopySpaceTest : public ::testing::Test {
 protected:
  void AddServer() const { cluster_.Up({"--servers", "3"}); }

  // Returns the contents.
  ByteVector WriteRecords(const std::string& path, std::size_t record_size, std::size_t stride,
                          std::size_t record_count) const {
    ByteVector contents((record_count - 1) * stride + record_size);
    std::vector<WriteExtent> extents;
    for (std::size_t index = 0; index < record_count; ++index) {
      const MutableByteView record = MutableByteView(contents).subspan(index * stride, record_size);
      std::ranges::copy(GenerateBytes(record_size, index), record.begin());
      extents.push_back({index * stride, record});
    }
    EXPECT_TRUE(IsOk(GetValue(client_.Open(path, kCreate)).WriteExtents(extents)));
    return contents;
  }
  ByteVector ReadFile(const std::string& path) const {
    const File file = GetValue(client_.Open(path));
    ByteVector contents(GetValue(file.GetSize()));
    EXPECT_EQ(GetValue(file.Read(0, contents)), contents.size());
    return contents;
  }
  std::uint64_t QueryDataSize(const std::string& path) const {
    const ClusterView view = monitor_->TakeSnapshot(1min).view;
    const ListedFile file{.id = GetValue(client_.Stat(path)).id, .path = path};
    return GetValue(QueryFileSizes(*monitor_, *files_, view, file)).data_size;
  }

  const TestCluster cluster_{{"--servers", "2"}};
  const Client client_ = cluster_.Connect();
  const std::unique_ptr<ClusterMonitor> monitor_ =
      GetValue(ClusterMonitor::Create(cluster_.GetConfigPath()));
  const std::unique_ptr<FileSystem> files_ =
      GetValue(ConnectClusterFileSystem({.config_path = cluster_.GetConfigPath()}));
};

TEST_F(CopySpaceTest, CpAndRebalanceKeepHolesOfAnySize) {
  const std::map<std::string, ByteVector> files = {
      {"/large", WriteRecords("/large", 64 * kKiB, kMiB - 1, 12)},
      {"/small", WriteRecords("/small", 700, 4001, 2000)}};
  std::map<std::string, std::uint64_t> limits;
  for (const auto& [path, contents] : files) {
    limits[path] = QueryDataSize(path) * 11 / 10;
    ASSERT_LT(limits[path], contents.size() / 4);
  }
  AddServer();
  ASSERT_TRUE(IsOk(cluster_.Run({"rebalance"})));
  for (const auto& [path, contents] : files) {
    SCOPED_TRACE(path);
    EXPECT_EQ(GetValue(client_.Stat(path)).servers.size(), 3);
    EXPECT_LE(QueryDataSize(path), limits[path]);
    ASSERT_TRUE(IsOk(cluster_.Run({"cp", "sf:" + path, "sf:/copy"})));
    EXPECT_LE(QueryDataSize("/copy"), limits[path]);
    EXPECT_TRUE(ReadFile("/copy") == contents);
  }
}

TEST_F(CopySpaceTest, HolesSurviveARoundTripThroughALocalFile) {
  const ByteVector contents = WriteRecords("/file", 8 * kKiB, 128 * kKiB, 40);
  const std::string local_path = cluster_.GetScratchPath("file");
  ASSERT_TRUE(IsOk(cluster_.Run({"cp", "sf:/file", local_path})));
  ASSERT_TRUE(IsOk(cluster_.Run({"cp", local_path, "sf:/copy"})));
  EXPECT_EQ(QueryDataSize("/copy"), QueryDataSize("/file"));
  EXPECT_TRUE(ReadFile("/copy") == contents);
}

TEST_F(CopySpaceTest, ShortRunsOfWrittenZerosStayDataBesideAHole) {
  ByteVector contents = GenerateBytes(kMiB, 1);
  std::fill_n(contents.begin() + 1000, 100 * kKiB, std::byte{0});
  const File file = GetValue(client_.Open("/file", kCreate));
  for (const std::uint64_t offset : {std::uint64_t{0}, kMiB + 4 * kKiB})
    ASSERT_TRUE(IsOk(file.Write(offset, contents)));
  ASSERT_TRUE(IsOk(cluster_.Run({"cp", "sf:/file", "sf:/copy"})));
  EXPECT_EQ(QueryDataSize("/copy"), 2 * kMiB);
}

TEST_F(CopySpaceTest, ADrainWidensAFileWhoseSizeExceedsTheFreeSpace) {
  AddServer();
  const File file = GetValue(client_.Open("/file", kCreate));
  ASSERT_TRUE(IsOk(file.Write(0, GenerateBytes(kMiB, 1))));
  ASSERT_TRUE(IsOk(file.Extend(2 * kGiB)));
  // The file of a killed cp never moves.
  WriteRecords("/" + MakeTemporaryName(), kMiB, 0, 1);
  cluster_.Up({"--servers", "4"});
  EXPECT_TRUE(IsOk(cluster_.Run({"server", "drain", "--id", "2", "--migrate"})));
  EXPECT_THAT(GetValue(client_.Stat("/file")).servers, ::testing::UnorderedElementsAre(0, 1, 3));
}

TEST(WideningTest, AFileWithTwoParitiesNeedsFiveDomains) {
  ClusterView view{.settings = {.redundancy = Redundancy::kParity}};
  view.settings.parity_count = 2;
  for (ServerId id = 0; id < 6; ++id) view.servers.push_back({.id = id, .is_live = true});
  EXPECT_TRUE(NeedsMoreDomains(view, {.servers = {0, 1, 2, 3}, .redundancy = Redundancy::kParity}));
  EXPECT_FALSE(
      NeedsMoreDomains(view, {.servers = {0, 1, 2, 3, 4}, .redundancy = Redundancy::kParity}));
}

TEST_F(CopySpaceTest, AMoveWaitsUntilTheSpaceOfEarlierOnesIsFreed) {
  for (const char* path : {"/first", "/second"}) WriteRecords(path, 3 * kMiB, 0, 1);
  AddServer();
  const std::vector<ListedFile> files = GetValue(ListFilesOfServer(*monitor_, 0));
  ClaimPublisher claims(*monitor_);
  ASSERT_TRUE(IsOk(claims.PublishClaim({files.at(0).id, files.at(1).id})));
  const FileClaim claim = GetValue(claims.FetchClaim());
  // With its parity, one copy takes 1.5 MiB of each server.
  ClusterSnapshot snapshot = monitor_->TakeSnapshot(1min);
  for (ServerSnapshot& server : snapshot.servers) server.status->space.available_bytes = 4 * kMiB;
  FileMover mover(*files_, /*target_deviation=*/1);
  mover.ResetBalance(snapshot);
  mover.UpdateState(snapshot, claim);

  ASSERT_EQ(GetValue(mover.MoveFile(*monitor_, files[0])), MoveOutcome::kMoved);
  auto outcome = std::async(std::launch::async, [&] {
    return GetValue(
        mover.MoveFile(*GetValue(ClusterMonitor::Create(cluster_.GetConfigPath())), files[1]));
  });
  EXPECT_EQ(outcome.wait_for(2s), std::future_status::timeout);
  EXPECT_TRUE(WaitUntil([&] {
    mover.UpdateState(snapshot, claim);
    return outcome.wait_for(0s) == std::future_status::ready;
  }));
  mover.CancelMoves();
  EXPECT_EQ(outcome.get(), MoveOutcome::kMoved);
}

}  // namespace
}  // namespace stripeflow::test
