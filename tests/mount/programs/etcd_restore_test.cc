#include <filesystem>

#include "cluster/configuration.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

class MountRestoreTest : public MountFixture {
 protected:
  void BackUpEtcd() {
    ASSERT_TRUE(IsOk(cluster().Run({"etcd", "backup", "--output-directory=" + GetBackupDirectory(),
                                    "--config=" + cluster().directory().GetPath("etcd-0.toml")})));
  }
  // Like the runbook. The mounts keep running.
  void RestoreEtcd() {
    cluster().Down();
    cluster().WipeDisk(Etcd(0));
    const std::string peer =
        "https://" + GetValue(ReadAddresses(cluster().directory())).etcd_peers.at(0);
    ASSERT_TRUE(IsOk(
        RunCommand({"etcdctl", "snapshot", "restore",
                    std::filesystem::directory_iterator(GetBackupDirectory())->path(),
                    "--data-dir=" + cluster().GetDataDirectory(Etcd(0)), "--name=etcd-0",
                    "--initial-advertise-peer-urls=" + peer, "--initial-cluster=etcd-0=" + peer})));
    cluster().Start(Etcd(0));
    cluster().Start(Meta(0));
    ASSERT_TRUE(WaitUntil([&] { return cluster().Run({"etcd", "accept-restore"}).ok(); }));
    cluster().Up();
    cluster().WaitUntilHealthy();
  }

 private:
  std::string GetBackupDirectory() { return cluster().GetScratchPath("backups"); }
};

TEST_F(MountRestoreTest, RunningMountsShowTheModesOfTheBackupAndLaterChanges) {
  ASSERT_EQ(::mkdir(GetPath("directory").c_str(), 0700), 0);
  const FileDescriptor file = OpenFile(GetPath("directory/file"), O_RDWR | O_CREAT, 0700);
  const auto set_modes = [&](mode_t mode) {
    for (const char* name : {"directory", "directory/file"})
      EXPECT_EQ(::chmod(GetSecondPath(name).c_str(), mode), 0);
  };
  const auto expect_modes = [&](mode_t expected) {
    EXPECT_EQ(GetAttributes(file).st_mode & ALLPERMS, expected);
    for (const char* name : {"directory", "directory/file"}) {
      for (const std::string& path : {GetPath(name), GetSecondPath(name)})
        EXPECT_EQ(GetAttributes(path).st_mode & ALLPERMS, expected) << path;
    }
  };
  BackUpEtcd();
  // The revisions that the mounts have seen then exceed those after the restore.
  for (int count = 0; count < 100; ++count) set_modes(count % 2 == 0 ? 0770 : 0777);
  WriteAt(file, 0, "text");
  expect_modes(0777);

  RestoreEtcd();
  expect_modes(0700);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("directory/file")), "text");
  set_modes(0750);
  expect_modes(0750);
}

}  // namespace
}  // namespace stripeflow::test
