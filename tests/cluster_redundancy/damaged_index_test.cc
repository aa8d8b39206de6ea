#include "cluster_redundancy/disk_faults.h"
#include "cluster_redundancy/modeled_file.h"
#include "support/index_damage.h"

namespace stripeflow::test {
namespace {

constexpr std::uint64_t kCapacity = 32 * kMiB;

void RestartWithDamagedIndex(const TestCluster& cluster,
                             std::initializer_list<std::size_t> offset_divisors = {2}) {
  cluster.Stop(Server(0));
  for (const std::size_t divisor : offset_divisors)
    DamageIndexFiles(cluster.GetDataDirectory(Server(0)), ".sst", divisor);
  cluster.Up();
}

bool IsServingWithNewIndex(const TestCluster& cluster) {
  const std::string log = cluster.ReadLog(Server(0));
  return log.find("serving on", log.find("replacing the index")) != std::string::npos;
}

// Writes and deletes more than the disks hold, so that every server reuses segments.
void ReuseSegments(const TestCluster& cluster) {
  const Client client = cluster.Connect();
  for (int round = 0; round < 6; ++round) {
    ModeledFile(client, "/temporary", round).Write(0, kCapacity / 2);
    ASSERT_TRUE(client.Unlink("/temporary").ok());
    ASSERT_TRUE(WaitUntil([&] { return SumServerField(cluster, "used_bytes") == 0; }));
  }
}

TEST(DamagedIndexTest, ARunningServerRebuildsItFromTheLogWithoutParity) {
  const TestCluster cluster(GetClusterArguments(1, "none"));
  ModeledFile file(cluster.Connect(), "/file", 1);
  // Enough entries for blocks that only a read of the file reaches.
  file.Write(0, 128 * kMiB);
  RestartWithDamagedIndex(cluster);
  EXPECT_TRUE(file.Verify(cluster.Connect()));
  EXPECT_EQ(SumServerField(cluster, "incarnation"), 3);
}

TEST(DamagedIndexTest, AfterSegmentsWereReusedTheServerCatchesUpFromParity) {
  const TestCluster cluster(GetClusterArguments(3, "parity", kCapacity));
  ReuseSegments(cluster);
  ModeledFile file(cluster.Connect(), "/file", 1);
  file.Write(0, 4 * kMiB);
  // A single bit may be in a block that has only entries of the deleted files.
  RestartWithDamagedIndex(cluster, {2, 3, 4, 6, 10, 30, 1000});
  // A read can bypass a slow server, which is then healthy until it finds the damage.
  ASSERT_TRUE(WaitUntil([&] {
    EXPECT_TRUE(file.Verify(cluster.Connect()));
    return IsServingWithNewIndex(cluster);
  }));
  cluster.WaitUntilHealthy();
  EmptyDisks(cluster, {1});
  EXPECT_TRUE(file.Verify(cluster.Connect()));
}

}  // namespace
}  // namespace stripeflow::test
