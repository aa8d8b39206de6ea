#include <filesystem>

#include "base/text_file.h"
#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

namespace fs = std::filesystem;

class BackupTest : public ::testing::Test {
 protected:
  // `script` runs after each etcdctl, with the path of its snapshot in $path.
  std::unique_ptr<Subprocess> StartBackup(const std::string& script, const char* keep_count = "8") {
    const std::string search_path = std::getenv("PATH");
    const std::string wrapper_directory =
        cluster_.GetScratchPath(fmt::format("wrapper{}", wrapper_count_++));
    fs::create_directory(wrapper_directory);
    EXPECT_TRUE(IsOk(WriteTextFile(
        wrapper_directory + "/etcdctl",
        fmt::format("#!/bin/bash\nset -e\nPATH='{}'\npath=${{*: -1}}\netcdctl \"$@\"\n{}\n",
                    search_path, script),
        0755)));
    return std::make_unique<Subprocess>(
        Arguments{"env", "PATH=" + wrapper_directory, STRIPEFLOW_EXECUTABLE, "etcd", "backup",
                  "--keep", keep_count, "--output-directory", directory_, "--config",
                  cluster_.directory().GetConfigPath(Etcd(0))});
  }
  std::vector<fs::path> ListFiles() const {
    return {fs::directory_iterator(directory_), fs::directory_iterator()};
  }
  CommandResult Restore(const fs::path& path) const {
    return RunCommand({"etcdctl", "snapshot", "restore", path, "--data-dir",
                       cluster_.GetScratchPath(path.stem())});
  }

  const TestCluster cluster_{{"--servers", "1"}};
  const std::string directory_ = cluster_.GetScratchPath("backups");
  int wrapper_count_ = 0;
};

TEST_F(BackupTest, ConcurrentBackupsEachSaveTheirOwnSnapshot) {
  std::vector<std::unique_ptr<Subprocess>> backups(6);
  for (auto& backup : backups) backup = StartBackup("");
  for (const auto& backup : backups) EXPECT_TRUE(IsOk(backup->Wait()));
  EXPECT_EQ(ListFiles().size(), backups.size());
  for (const fs::path& path : ListFiles()) EXPECT_TRUE(IsOk(Restore(path)));
}

TEST_F(BackupTest, TheRotationSparesARunningBackup) {
  const std::string marker_path = cluster_.GetScratchPath("waiting");
  const auto slow_backup = StartBackup(
      fmt::format("touch '{0}'; while [[ -e '{0}' ]]; do sleep 0.05; done", marker_path), "2");
  ASSERT_TRUE(WaitUntil([&] { return fs::exists(marker_path); }));
  EXPECT_TRUE(IsOk(StartBackup("", "1")->Wait()));
  fs::remove(marker_path);
  EXPECT_TRUE(IsOk(slow_backup->Wait()));
  EXPECT_EQ(ListFiles().size(), 2);
}

TEST_F(BackupTest, ACorruptSnapshotDisplacesNoIntactOne) {
  ASSERT_TRUE(IsOk(StartBackup("", "1")->Wait()));
  const std::vector<fs::path> paths = ListFiles();
  for (const char* script : {R"(echo corrupt | dd of="$path" bs=1 seek=5000 conv=notrunc)",
                             R"(truncate --size=-32 "$path")", R"(truncate --size=0 "$path")"}) {
    EXPECT_TRUE(FailsWith(StartBackup(script, "1")->Wait(), "SHA-256")) << script;
    ASSERT_EQ(ListFiles(), paths);
  }
  EXPECT_TRUE(IsOk(Restore(paths.front())));
}

}  // namespace
}  // namespace stripeflow::test
