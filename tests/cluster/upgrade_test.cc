#include <filesystem>

#include "cluster/cluster_monitor.h"
#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

namespace fs = std::filesystem;

// Starts this build on the etcd and server directories that a release left after a crash.
// sample/generate-sample-cluster describes them.
class UpgradeTest : public ::testing::TestWithParam<const char*> {
 protected:
  UpgradeTest() {
    cluster_.Down();
    for (const ProcessName name : {Etcd(0), Server(0), Server(1), Server(2), Server(3)}) {
      cluster_.WipeDisk(name);
    }
    EXPECT_TRUE(IsOk(RunCommand({"tar", "-xpf", sample_, "-C", cluster_.directory().path()})));
    cluster_.Up();
    cluster_.WaitUntilHealthy();
  }

  void ExpectFilesAreIntact() const {
    const std::string copy = cluster_.GetScratchPath("copy");
    fs::remove_all(copy);
    ASSERT_TRUE(IsOk(cluster_.Run({"cp", "-rp", "sf:/.", copy})));
    EXPECT_TRUE(IsOk(RunCommand({"diff", "-r", "--no-dereference", expected_, copy})));
    EXPECT_EQ(fs::status(copy + "/directory/replaced").permissions(), fs::perms{0640});
  }

  const std::string sample_ =
      fmt::format("{}/cluster-{}.tar.xz", STRIPEFLOW_SAMPLE_DIRECTORY, GetParam());
  const TestCluster cluster_{{"--servers", "4", "--capacity", "16MiB", "--lease-duration", "5s"}};
  const std::string expected_ = cluster_.directory().GetPath("expected");
};

TEST_P(UpgradeTest, FilesKeepTheirBytesAndTheirParity) {
  ExpectFilesAreIntact();
  cluster_.Stop(Server(1));
  cluster_.WipeDisk(Server(1));
  cluster_.Up();
  cluster_.WaitUntilHealthy();
  ExpectFilesAreIntact();

  const File file = GetValue(cluster_.Connect().Open("/truncated", {.can_write = true}));
  for (const std::uint64_t size : {50'000, 400'000}) {
    ASSERT_TRUE(IsOk(file.Truncate(size)));
    fs::resize_file(expected_ + "/truncated", size);
  }
  ExpectFilesAreIntact();
}

TEST_P(UpgradeTest, AnOldFileGetsASecondNameAndCountsForQuotas) {
  const Client client = cluster_.Connect();
  const FileAttributes file = GetValue(client.Stat("/overwritten"));
  const auto monitor = GetValue(ClusterMonitor::Create(cluster_.GetConfigPath()));
  const LinkRequest link{file.id, {.path = "/alias"}};
  EXPECT_EQ(GetValue(monitor->CallMeta(link, 1min)).other_link_count, 1);
  ASSERT_TRUE(IsOk(client.Unlink("/overwritten")));
  ASSERT_TRUE(IsOk(client.Rename("/alias", "/overwritten")));
  ExpectFilesAreIntact();
  EXPECT_GE(ParseJsonOutput(cluster_.Run({"quota", "list", "--json"}))["users"][0]["bytes"],
            file.size);
}

TEST_P(UpgradeTest, TheLockAndTheOrphanOfADeadMountAreReleased) {
  EXPECT_EQ(cluster_.GetStatus()["servers"][3]["is_draining"], true);
  const auto monitor = GetValue(ClusterMonitor::Create(cluster_.GetConfigPath()));
  const TestLockRequest lock{.file = GetValue(cluster_.Connect().Stat("/overwritten")).id,
                             .lock = {.kind = LockKind::kFlock, .mode = LockMode::kExclusive}};
  constexpr std::size_t kNamedFileCount = 5;
  // From this release on, an orphan outlasts the lease of its mount.
  const bool keeps_orphan = std::string_view(GetParam()) >= "0.4.0";
  EXPECT_TRUE(WaitUntil([&] {
    if (keeps_orphan && !IsOk(cluster_.Run({"reclaim", "--silent-mounts", "--delete"})))
      return false;
    return !GetValue(monitor->CallMeta(lock, 1min)).conflict &&
           GetValue(monitor->CallMeta(ListFilesRequest(), 1min)).files.size() == kNamedFileCount;
  }));
  EXPECT_TRUE(WaitUntil([&] {
    return ParseJsonOutput(cluster_.Run({"reclaim", "--json"}))["unknown_file_count"] == 0;
  }));
}

TEST_P(UpgradeTest, TheEtcdDataFromBeforeTheUpgradeCanBeRestored) {
  for (const ServerId id : {1, 2}) {
    cluster_.Stop(Server(id));
    cluster_.WipeDisk(Server(id));
    cluster_.Up();
    cluster_.WaitUntilHealthy();
  }
  cluster_.Down();
  cluster_.WipeDisk(Etcd(0));
  ASSERT_TRUE(
      IsOk(RunCommand({"tar", "-xpf", sample_, "-C", cluster_.directory().path(), "etcd-0"})));
  cluster_.Start(Etcd(0));
  cluster_.Start(Meta(0));
  ASSERT_TRUE(WaitUntil([&] { return bool{IsOk(cluster_.Run({"etcd", "accept-restore"}))}; }));
  cluster_.Up();
  cluster_.WaitUntilHealthy();
  ExpectFilesAreIntact();
}

INSTANTIATE_TEST_SUITE_P(Releases, UpgradeTest, ::testing::Values("0.1.0", "0.3.0", "0.4.0"));

}  // namespace
}  // namespace stripeflow::test
