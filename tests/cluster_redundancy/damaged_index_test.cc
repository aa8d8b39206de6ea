#include <filesystem>
#include <fstream>

#include "cluster_redundancy/disk_faults.h"
#include "cluster_redundancy/modeled_file.h"

namespace stripeflow::test {
namespace {

constexpr std::uint64_t kCapacity = 32 * kMiB;

// Stops the server and flips a bit in the middle of each table file of its index.
void DamageIndex(const TestCluster& cluster, std::uint32_t server) {
  cluster.Stop(Server(server));
  const std::filesystem::path directory = cluster.GetDataDirectory(Server(server));
  for (const auto& entry : std::filesystem::directory_iterator(directory / "index")) {
    if (entry.path().extension() == ".sst") FlipFileBit(entry.path(), entry.file_size() / 2);
  }
}

// Writes and deletes more than the disks hold, so that every server reuses segments.
void ReuseSegments(const TestCluster& cluster) {
  const Client client = cluster.Connect();
  for (int round = 0; round < 6; ++round) {
    ModeledFile(client, "/temporary", round).Write(0, kCapacity / 2);
    ASSERT_TRUE(client.Remove("/temporary").ok());
    ASSERT_TRUE(WaitUntil([&] { return SumServerField(cluster, "used_bytes") == 0; }));
  }
}

TEST(DamagedIndexTest, ARunningServerRebuildsItFromTheLogWithoutParity) {
  const TestCluster cluster(GetClusterArguments(1, "none"));
  ModeledFile file(cluster.Connect(), "/file", 1);
  // Enough entries for blocks that only a read of the file reaches.
  file.Write(0, 128 * kMiB);
  DamageIndex(cluster, 0);
  cluster.Up();
  EXPECT_TRUE(file.Verify(cluster.Connect()));
  EXPECT_EQ(SumServerField(cluster, "incarnation"), 3);
}

TEST(DamagedIndexTest, AfterSegmentsWereReusedTheServerCatchesUpFromParity) {
  const TestCluster cluster(GetClusterArguments(3, "parity", kCapacity));
  ReuseSegments(cluster);
  ModeledFile file(cluster.Connect(), "/file", 1);
  file.Write(0, 4 * kMiB);
  DamageIndex(cluster, 0);
  cluster.Up();
  EXPECT_TRUE(file.Verify(cluster.Connect()));
  cluster.WaitUntilHealthy();
  EmptyDisks(cluster, {1});
  EXPECT_TRUE(file.Verify(cluster.Connect()));
}

}  // namespace
}  // namespace stripeflow::test
