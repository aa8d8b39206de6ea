#include <sys/stat.h>

#include <filesystem>

#include "cluster_meta/etcd_fixture.h"

namespace stripeflow::test {
namespace {

// The parameter tells whether the storage servers crash too.
class SingleEtcdMemberTest : public EtcdFixture, public testing::WithParamInterface<bool> {
 protected:
  SingleEtcdMemberTest() : EtcdFixture(1) {}

  // Creates a directory, kills `crashed_names`, and gives etcd its disk from before that change.
  void LoseChange(const std::vector<ProcessName>& crashed_names) {
    const std::string data_directory = cluster_.GetDataDirectory(Etcd(0));
    const std::string copy_path = cluster_.GetScratchPath("copy");
    cluster_.Pause(Etcd(0));
    ASSERT_TRUE(IsOk(RunCommand({"cp", "-a", data_directory, copy_path})));
    cluster_.Resume(Etcd(0));
    ASSERT_TRUE(IsOk(loop_->RunTask(ConnectToMeta()->Call(create_, GetDeadline()))));
    for (const ProcessName name : crashed_names) cluster_.Kill(name);
    cluster_.WipeDisk(Etcd(0));
    std::filesystem::rename(copy_path, data_directory);
  }

  // Looks the directory up until a service answers or names `reason` for its wait.
  Status WaitForLookup(const std::string& reason = "rolled back") {
    const auto meta = ConnectToMeta();
    Status status;
    EXPECT_TRUE(WaitUntil([&] {
      status = loop_->RunTask(meta->Call(LookupRequest{create_.path}, loop_->Now() + 1s)).status();
      return status.code() != ETIMEDOUT || status.message().find(reason) != std::string::npos;
    }));
    return status;
  }

  const CreateRequest create_{.path = {.path = "/new"}, .type = FileType::kDirectory};
};

TEST_P(SingleEtcdMemberTest, ADiskThatLacksOnlyTheLastChangeIsNotServed) {
  std::vector<ProcessName> crashed_names = {Meta(0), Etcd(0)};
  if (GetParam()) crashed_names.insert(crashed_names.end(), {Server(0), Server(1)});
  LoseChange(crashed_names);
  for (const ProcessName name : crashed_names) cluster_.Start(name);
  EXPECT_THAT(WaitForLookup().message(), testing::HasSubstr("etcd was rolled back"));
}

TEST_F(SingleEtcdMemberTest, EitherOfTwoServersNoticesALostChange) {
  LoseChange({Meta(0), Etcd(0), Server(0), Server(1)});
  for (const ProcessName name : {Etcd(0), Meta(0), Server(1)}) cluster_.Start(name);
  EXPECT_THAT(WaitForLookup().message(), testing::HasSubstr("etcd was rolled back"));
}

// Opening a FIFO without a reader blocks, like a write behind a disk's queue.
TEST_F(SingleEtcdMemberTest, AChangeThatOnlyTheWitnessDirectoriesHaveSavedIsNoticed) {
  const Arguments arguments = {"--witness-directory", cluster_.GetScratchPath("witness")};
  std::filesystem::create_directory(arguments[1]);
  const std::vector<ProcessName> servers = {Server(0), Server(1)};
  const auto get_path = [&](ProcessName name) {
    return cluster_.GetDataDirectory(name) + "/etcd_position";
  };
  for (const ProcessName name : servers) {
    cluster_.Stop(name);
    cluster_.Start(name, arguments);
  }
  ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/earlier"})));
  for (const ProcessName name : servers) {
    std::filesystem::create_hard_link(get_path(name), get_path(name) + ".old");
    ASSERT_EQ(::mkfifo((get_path(name) + ".fifo").c_str(), 0600), 0);
    std::filesystem::rename(get_path(name) + ".fifo", get_path(name));
  }
  LoseChange({Meta(0), Etcd(0), Server(0), Server(1)});
  for (const ProcessName name : servers) {
    std::filesystem::rename(get_path(name) + ".old", get_path(name));
    cluster_.Start(name, arguments);
  }
  for (const ProcessName name : {Etcd(0), Meta(0)}) cluster_.Start(name);
  EXPECT_THAT(WaitForLookup().message(), testing::HasSubstr("etcd was rolled back"));
}

TEST_F(SingleEtcdMemberTest, AChangeIsRefusedWhileItsWitnessesAreDown) {
  cluster_.Stop(Server(1));
  const Status status = loop_->RunTask(ConnectToMeta()->Call(create_, loop_->Now() + 2s)).status();
  EXPECT_EQ(status.code(), ETIMEDOUT);
  cluster_.Start(Server(1));
  EXPECT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/later"})));
}

TEST_F(SingleEtcdMemberTest, EmptyDisksDoNotBecomeANewCluster) {
  const Arguments create_cluster = {"meta", "create-cluster", "--config",
                                    cluster_.directory().GetConfigPath(Meta(0))};
  EXPECT_TRUE(FailsWith(cluster_.Run(create_cluster), "already holds a cluster"));
  cluster_.Down();
  for (const ProcessName name : {Etcd(0), Server(0), Server(1)}) cluster_.WipeDisk(name);
  for (const ProcessName name : {Etcd(0), Meta(0), Server(0), Server(1)}) cluster_.Start(name);
  EXPECT_EQ(WaitForLookup("has no permit").code(), ETIMEDOUT);
  ASSERT_TRUE(IsOk(cluster_.Run(create_cluster)));
  EXPECT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/new"})));
}

// The permit stands for one that was copied again to a replaced host.
TEST_F(SingleEtcdMemberTest, APermitNeedsEmptyDisksOnAllServers) {
  ASSERT_TRUE(IsOk(cluster_.Run({"mkdir", "sf:/new"})));
  cluster_.Down();
  ASSERT_TRUE(IsOk(PermitCreation(cluster_.directory(), /*server_count=*/2)));
  for (const ProcessName name : {Etcd(0), Server(0)}) cluster_.WipeDisk(name);
  for (const ProcessName name : {Etcd(0), Meta(0), Server(0)}) cluster_.Start(name);
  EXPECT_EQ(WaitForLookup("only 1 of its 2 storage servers").code(), ETIMEDOUT);
  cluster_.Start(Server(1));
  EXPECT_EQ(WaitForLookup("a storage server has the data of one").code(), ETIMEDOUT);
}

TEST_F(SingleEtcdMemberTest, AnEmptyDiskIsNeitherServedNorBackedUp) {
  const std::string data_directory = cluster_.GetDataDirectory(Etcd(0));
  const std::string unmounted_path = cluster_.GetScratchPath("unmounted");
  ASSERT_TRUE(IsOk(loop_->RunTask(ConnectToMeta()->Call(create_, GetDeadline()))));
  cluster_.Down();
  std::filesystem::rename(data_directory, unmounted_path);
  for (const ProcessName name : {Etcd(0), Meta(0), Server(0), Server(1)}) cluster_.Start(name);
  EXPECT_EQ(WaitForLookup("holds no cluster").code(), ETIMEDOUT);
  EXPECT_TRUE(FailsWith(
      cluster_.Run({"etcd", "backup", "--config", cluster_.directory().GetConfigPath(Etcd(0))}),
      "no storage server"));
  const nlohmann::json report = cluster_.GetStatus();
  EXPECT_EQ(report["is_protected"], false);
  EXPECT_THAT(report["error"].dump(), testing::HasSubstr("holds no cluster"));

  cluster_.Down();
  cluster_.WipeDisk(Etcd(0));
  std::filesystem::rename(unmounted_path, data_directory);
  cluster_.Up();
  EXPECT_TRUE(IsOk(WaitForLookup()));
}

// Two of three servers are rolled back with etcd, and confirm it. The third returns after its
// failover and later changes, which have raised every revision above those on its disk.
TEST(ReturningWitnessTest, ItRevealsALostChange) {
  const TestCluster cluster({"--servers", "3"});
  const std::vector<ProcessName> rolled_back_names = {Etcd(0), Server(1), Server(2)};
  const auto get_copy_path = [&](ProcessName name) {
    return cluster.GetDataDirectory(name) + ".copy";
  };
  cluster.Down();
  for (const ProcessName name : rolled_back_names)
    ASSERT_TRUE(
        IsOk(RunCommand({"cp", "-a", cluster.GetDataDirectory(name), get_copy_path(name)})));
  cluster.Up();
  ASSERT_TRUE(IsOk(cluster.Run({"mkdir", "sf:/lost"})));
  cluster.Down();
  for (const ProcessName name : rolled_back_names) {
    cluster.WipeDisk(name);
    std::filesystem::rename(get_copy_path(name), cluster.GetDataDirectory(name));
    cluster.Start(name);
  }
  cluster.Start(Meta(0));
  Arguments make_directories = {"mkdir"};
  for (int index = 0; index < 300; ++index)
    make_directories.push_back(fmt::format("sf:/{}", index));
  ASSERT_TRUE(IsOk(cluster.Run(make_directories)));
  ASSERT_TRUE(
      WaitUntil([&] { return cluster.GetStatus()["servers"][0]["state"] == "failed-over"; }));
  cluster.Start(Server(0));
  EXPECT_TRUE(WaitUntil(
      [&] { return cluster.ReadLog(Meta(0)).find("etcd was rolled back") != std::string::npos; }));
}

INSTANTIATE_TEST_SUITE_P(ServersCrash, SingleEtcdMemberTest, testing::Bool());

}  // namespace
}  // namespace stripeflow::test
