#include "cluster_redundancy/disk_faults.h"
#include "cluster_redundancy/modeled_file.h"

namespace stripeflow::test {
namespace {

using ::testing::IsEmpty;

class LostDiskTest : public ::testing::Test {
 protected:
  // Checks the files, then again after the loss of another disk, which needs the new parity.
  void VerifyAcrossSecondLoss(RandomLoad& load, std::uint32_t second_server) {
    load.WaitForOperations(60);
    load.Stop();
    EXPECT_TRUE(load.Verify(cluster_.Connect()));
    cluster_.WaitUntilHealthy();
    EmptyDisks(cluster_, {second_server});
    EXPECT_TRUE(load.Verify(cluster_.Connect()));
    cluster_.WaitUntilHealthy();
    EXPECT_TRUE(load.Verify(cluster_.Connect()));
    EXPECT_THAT(ListDamagedPaths(cluster_), IsEmpty());
  }

  TestCluster cluster_{GetClusterArguments(5)};
  Client client_ = cluster_.Connect();
};

TEST_F(LostDiskTest, RebuildsDiskEmptiedUnderLoadAndThenSecondDisk) {
  RandomLoad load(client_, 6, 8 * kMiB);
  load.WaitForOperations(200);
  EmptyDisks(cluster_, {1});
  VerifyAcrossSecondLoss(load, 3);
  EXPECT_GT(SumServerField(cluster_, "rebuilt_bytes"), 0);
}

TEST_F(LostDiskTest, RebuildsDiskRolledBackUnderLoadAndThenSecondDisk) {
  RandomLoad load(client_, 6, 8 * kMiB);
  load.WaitForOperations(200);
  const std::string copy_path = CopyDisk(cluster_, 2);
  load.WaitForOperations(400);
  RollBackDisk(cluster_, 2, copy_path);
  VerifyAcrossSecondLoss(load, 0);
}

// Without the metadata service only the peers get the position, so to etcd it looks like a crash.
TEST_F(LostDiskTest, RestoresDataAndParityAfterRollbackThatLooksLikeCrash) {
  ModeledFile file(client_, "/file", 1);
  file.Write(0, 4 * kMiB);
  const std::string copy_path = CopyDisk(cluster_, 2);
  cluster_.Kill(Meta(0));
  file.Write(2 * kMiB, 6 * kMiB);
  RollBackDisk(cluster_, 2, copy_path);
  cluster_.Up();
  EXPECT_TRUE(file.Verify(client_));
  cluster_.WaitUntilHealthy();
  EXPECT_GT(SumServerField(cluster_, "rebuilt_bytes"), 0);
  EmptyDisks(cluster_, {4});
  EXPECT_TRUE(file.Verify(client_));
}

TEST_F(LostDiskTest, RebuildsAfterCrashOfEveryServerWithOneEmptyDisk) {
  RandomLoad load(client_, 6, 8 * kMiB);
  load.WaitForOperations(200);
  for (const std::uint32_t server : {0, 1, 2, 3}) cluster_.Kill(Server(server));
  EmptyDisks(cluster_, {4});
  VerifyAcrossSecondLoss(load, 1);
}

TEST_F(LostDiskTest, ResumesAfterCrashInMidRebuild) {
  ModeledFile file(client_, "/file", 1);
  file.Write(0, 64 * kMiB);
  const std::vector<std::uint32_t> servers = GetValue(client_.Stat("/file")).servers;
  cluster_.Kill(Server(servers[1]));
  cluster_.WipeDisk(Server(servers[1]));
  // A scan of the other peers adds entries, and the paused one keeps the repair from finishing.
  cluster_.Pause(Server(servers[2]));
  cluster_.Start(Server(servers[1]), {"replace", "--accept-data-loss"});
  ASSERT_TRUE(WaitUntil([&] { return SumServerField(cluster_, "rebuild_remaining_bytes") > 0; }));
  cluster_.Kill(Server(servers[1]));
  cluster_.Resume(Server(servers[2]));
  // Client traffic slows the rebuild down, so that the second crash interrupts it.
  RandomLoad load(client_, 2, 4 * kMiB);
  cluster_.Start(Server(servers[1]));
  ASSERT_TRUE(WaitUntil([&] { return SumServerField(cluster_, "rebuilt_bytes") > 0; }, 2min, 1ms));
  cluster_.Kill(Server(servers[1]));
  cluster_.Up();
  EXPECT_TRUE(file.Verify(client_));
  VerifyAcrossSecondLoss(load, servers[0]);
  EXPECT_TRUE(file.Verify(client_));
}

TEST_F(LostDiskTest, ReplacedServerThatWakesAnswersNothing) {
  ModeledFile file(client_, "/file", 1);
  file.Write(0, 4 * kMiB);
  ASSERT_TRUE(file.Verify(client_));
  cluster_.Pause(Server(1));
  const auto replacement = cluster_.Spawn(
      {"server", "replace", "--config", cluster_.directory().GetConfigPath(Server(1)),
       "--data-directory", cluster_.GetScratchPath("replacement"), "--listen", "127.0.0.1:0"});
  ASSERT_TRUE(WaitUntil([&] { return SumServerField(cluster_, "rebuilt_bytes") > 0; }));
  const Client writer = cluster_.Connect();
  const ByteVector data = GenerateBytes(4 * kMiB, 2);
  ASSERT_TRUE(IsOk(GetValue(writer.Open("/file", {.can_write = true})).Write(0, data)));

  // The first client is still connected to the old process, which has the old bytes.
  ByteVector actual(data.size());
  const Operation read = file.file().ReadAsync({{0, actual}});
  cluster_.Resume(Server(1));
  ASSERT_TRUE(IsOk(read.Wait()));
  EXPECT_TRUE(actual == data);
  EXPECT_TRUE(WaitUntil([&] { return !cluster_.FindPid(Server(1)); }));
  EXPECT_TRUE(replacement->IsRunning());
}

TEST_F(LostDiskTest, RestartedServerServesFilesThatAvoidStoppedPeer) {
  cluster_.Kill(Server(4));
  ASSERT_TRUE(WaitUntil([&] {
    const File probe = GetValue(client_.Open("/probe", {.creates = true}));
    const std::size_t server_count = GetValue(client_.Stat("/probe")).servers.size();
    return client_.Unlink("/probe").ok() && server_count == 4;
  }));
  ModeledFile file(client_, "/file", 1);
  file.Write(0, 4 * kMiB);
  cluster_.Kill(Server(1));
  cluster_.WipeDisk(Server(1));
  cluster_.Start(Server(1));
  EXPECT_TRUE(file.Verify(client_));
  EXPECT_EQ(cluster_.GetStatus()["servers"][1]["state"], "catching-up");
}

TEST(TwoServerTest, MirrorSurvivesLossOfEachDiskInTurn) {
  const TestCluster cluster(GetClusterArguments(2));
  const Client client = cluster.Connect();
  ModeledFile file(client, "/file", 1);
  for (const std::uint32_t server : {0, 1}) {
    for (int count = 0; count < 50; ++count) file.ApplyRandomOperation(4 * kMiB);
    EmptyDisks(cluster, {server});
    EXPECT_TRUE(file.Verify(client));
    cluster.WaitUntilHealthy();
  }
}

}  // namespace
}  // namespace stripeflow::test
