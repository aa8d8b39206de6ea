#include <filesystem>
#include <fstream>

#include "base/text_file.h"
#include "flush_recorder/file_state.h"
#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

namespace fs = std::filesystem;
using ::testing::IsEmpty;

// A power loss may undo each change of a file or a directory that no fsync of it has followed.
class LocalDurabilityTest : public ::testing::Test {
 protected:
  LocalDurabilityTest() { fs::create_directory(output_directory_); }

  // Runs in `output_directory_`. In `script`, `stripeflow` is the executable under test.
  CommandResult RunScript(const std::string& script) const {
    const std::string prefix = R"(stripeflow() { LD_PRELOAD=$LIBRARY "$0" "$@"; }; cd "$1"; )";
    return RunCommand({"bash", "-ec", prefix + script, STRIPEFLOW_EXECUTABLE, output_directory_},
                      {"LIBRARY=" FLUSH_RECORDER_LIBRARY, "FLUSH_LOG=" + log_path_,
                       "ASAN_OPTIONS=verify_asan_link_order=0"});
  }

  bool IsFlushed(const std::string& path) const {
    return GetValue(ReadTextFile(log_path_)).find(DescribeFileState(path)) != std::string::npos;
  }

  std::vector<std::string> ListUnflushedPaths() const {
    std::vector<std::string> paths = {output_directory_};
    for (const auto& entry : fs::recursive_directory_iterator(output_directory_)) {
      if (!entry.is_symlink()) paths.push_back(entry.path());
    }
    std::erase_if(paths, [&](const std::string& path) { return IsFlushed(path); });
    return paths;
  }

  const TemporaryDirectory root_;
  const std::string output_directory_ = root_.GetPath("output");
  const std::string log_path_ = root_.GetPath("flush_log");
};

TEST_F(LocalDurabilityTest, CpFlushesItsTargets) {
  fs::create_directories(root_.GetPath("tree/inner/empty"));
  fs::create_directory(root_.GetPath("tree/links"));
  fs::create_symlink("missing", root_.GetPath("tree/links/link"));
  std::ofstream(root_.GetPath("tree/inner/file")) << "text";
  for (const char* arguments : {"../tree/inner/file file", "-p ../tree/inner/file file",
                                "- piped < file", "-r ../tree tree", "-rp ../tree/. tree"}) {
    ASSERT_TRUE(IsOk(RunScript(std::string("stripeflow cp ") + arguments)));
    EXPECT_THAT(ListUnflushedPaths(), IsEmpty()) << arguments;
  }
  ASSERT_TRUE(IsOk(RunScript("stripeflow cp file - > redirected")));
  EXPECT_TRUE(IsFlushed(output_directory_ + "/redirected"));
}

TEST_F(LocalDurabilityTest, CpWritesIntoADirectoryWithoutReadPermission) {
  const std::string wrapper =
      ::geteuid() == 0 ? "setpriv --bounding-set=-dac_override,-dac_read_search" : "";
  EXPECT_TRUE(IsOk(RunScript(fmt::format(
      R"(echo text > file; mkdir -m 300 drop; {} "$0" cp file drop/; chmod 700 drop
         cmp file drop/file)",
      wrapper))));
}

TEST_F(LocalDurabilityTest, ClusterInitFlushesItsDirectory) {
  ASSERT_TRUE(
      IsOk(RunScript("stripeflow cluster init --dir site/cluster --capacity 1GiB "
                     "--meta-hosts 127.0.0.1 --server-hosts 127.0.0.1,127.0.0.1")));
  EXPECT_THAT(ListUnflushedPaths(), IsEmpty());
}

TEST_F(LocalDurabilityTest, EtcdBackupFlushesANewOutputDirectory) {
  const TestCluster cluster({"--servers", "1"});
  ASSERT_TRUE(IsOk(RunScript("stripeflow etcd backup --output-directory backups --config " +
                             cluster.directory().GetConfigPath(Etcd(0)))));
  // etcdctl flushes the snapshot itself.
  EXPECT_TRUE(IsFlushed(output_directory_));
  EXPECT_TRUE(IsFlushed(output_directory_ + "/backups"));
}

TEST_F(LocalDurabilityTest, AServerFlushesTheParentsOfItsDataDirectory) {
  const TestCluster cluster({"--servers", "1"});
  const Subprocess server(
      {STRIPEFLOW_EXECUTABLE, "server", "--config", cluster.directory().GetConfigPath(Server(0)),
       "--id", "1", "--listen", "127.0.0.1:0", "--data-directory", output_directory_ + "/a/b/data"},
      {"LD_PRELOAD=" FLUSH_RECORDER_LIBRARY, "FLUSH_LOG=" + log_path_,
       "ASAN_OPTIONS=verify_asan_link_order=0"});
  ASSERT_TRUE(WaitUntil([&] { return cluster.GetStatus()["servers"].size() == 2; }));
  for (const char* suffix : {"", "/a", "/a/b"}) {
    EXPECT_TRUE(IsFlushed(output_directory_ + suffix)) << suffix;
  }
}

}  // namespace
}  // namespace stripeflow::test
