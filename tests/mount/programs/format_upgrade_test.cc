#include <atomic>
#include <filesystem>
#include <future>

#include "base/scope_exit.h"
#include "cluster/configuration.h"
#include "cluster/daemon.h"
#include "etcd/etcd_store.h"
#include "meta/active_format.h"
#include "meta_client/format_gate.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"
#include "net/latest_format.h"
#include "net/tcp_network.h"

namespace stripeflow::test {
namespace {

// Its parameter says whether the cluster and one mount start with the executable of the previous
// release. Otherwise all have the current one, before `upgrade-format`.
class FormatUpgradeTest : public ::testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    if (GetParam()) {
      const char* executable = std::getenv("STRIPEFLOW_PREVIOUS_EXECUTABLE");
      if (executable == nullptr) GTEST_SKIP() << "STRIPEFLOW_PREVIOUS_EXECUTABLE is not set";
      previous_executable_ = executable;
      cluster_.Down();
      std::filesystem::remove_all(cluster_.directory().path());
      ASSERT_TRUE(
          IsOk(RunCommand({executable, "cluster", "up", "--dir", cluster_.directory().path(),
                           "--servers", "4", "--capacity", "1GiB", "--failover-timeout", "1h"})));
    }
    etcd_ = GetValue(CreateEtcdStore(*loop_, GetValue(ReadAddresses(cluster_.directory())).etcd,
                                     cluster_.directory().GetPath("tls")));
    if (!GetParam()) {
      const Put put{meta::kActiveFormatKey, meta::EncodeValue(ActiveFormat{kWireFormatVersion})};
      EXPECT_TRUE(IsOk(loop_->RunTask(etcd_->Execute({.puts = {put}}))));
      cluster_.Down();
      cluster_.Up();
    }
    cluster_.WaitUntilHealthy();
  }

  // It replaces the mount's executable with the one that the cluster has started with.
  Arguments GetInitialLauncher() const {
    if (!GetParam()) return {};
    return {"sh", "-c", R"(shift && exec "$0" "$@")", previous_executable_};
  }

  void Restart(ProcessName name, const std::string& executable = STRIPEFLOW_EXECUTABLE) const {
    cluster_.Stop(name);
    ASSERT_TRUE(IsOk(Daemon(cluster_.directory(), name).Start(executable)));
    cluster_.WaitUntilHealthy();
  }

  // Write intents are of format version 9, and a mount stores them only while it is active.
  bool StoresWriteIntents(const TestMount& mount) {
    const FileDescriptor file = OpenFile(mount.GetPath("probe"));
    EXPECT_EQ(TryWriteAt(file, 0, "text"), 0);
    const KeyRange range = meta::Table{"/stripeflow/intent/"}.GetRange();
    return !GetValue(loop_->RunTask(meta::ReadRange(*etcd_, range))).entries.empty();
  }

  // Publishes a file through `writer`, checks it through `reader`, and removes it.
  void ReplaceCheckpoint(const TestMount& writer, const TestMount& reader, int round_index) const {
    const std::string expected = GenerateText(300'000 + round_index, round_index);
    std::filesystem::create_directories(writer.GetPath("run/step"));
    WriteWholeFile(writer.GetPath("run/step/new"), expected);
    std::filesystem::rename(writer.GetPath("run/step/new"), writer.GetPath("run/step/checkpoint"));
    EXPECT_TRUE(ReadWholeFile(reader.GetPath("run/step/checkpoint")) == expected);
    EXPECT_TRUE(IsOk(cluster_.Run({"rm", "-r", "sf:/run/step"})));
    EXPECT_FALSE(std::filesystem::exists(reader.GetPath("run/step/checkpoint")));
  }

  const TestCluster cluster_{{"--servers", "4"}};
  const std::unique_ptr<EpollLoop> loop_ = GetValue(EpollLoop::Create());
  std::unique_ptr<KeyValueStore> etcd_;
  std::string previous_executable_;
};

TEST_P(FormatUpgradeTest, RunningMountsSwitchToTheLatestFormatBesideAVerifiedLoad) {
  const TestMount first(cluster_, {}, GetInitialLauncher());
  const TestMount second(cluster_, {});
  const TestMount buffered(cluster_, {"--write-behind"});
  const std::string old_text = GenerateText(kMiB, 1);
  WriteWholeFile(first.GetPath("old"), old_text);
  std::atomic<bool> is_done = false;
  std::atomic<int> check_count = 0;
  std::atomic<int> checkpoint_count = 0;
  const auto checks = std::async(std::launch::async, [&] {
    for (; !is_done; ++check_count) {
      EXPECT_TRUE(IsOk(cluster_.Run({"check", "--mounts", first.path() + "," + second.path(),
                                     "--call-mix", check_count % 2 == 0 ? "sizes" : "data",
                                     "--processes", "2", "--shared-files", "2", "--file-size",
                                     "1MiB", "--duration", "2s", "--call-interval", "5ms"})));
    }
  });
  auto checkpoints = std::async(std::launch::async, [&] {
    for (; !is_done; ++checkpoint_count) ReplaceCheckpoint(buffered, second, checkpoint_count);
  });
  const ScopeExit stop_load([&] { is_done = true; });
  const auto wait_for_load = [&] {
    return WaitUntil(
        [&, min_check_count = check_count + 2, min_count = checkpoint_count + 2] {
          return check_count >= min_check_count && checkpoint_count >= min_count;
        },
        5min);
  };

  EXPECT_TRUE(wait_for_load());
  if (GetParam()) {
    for (const ProcessName name : {Meta(0), Server(0), Server(1)}) Restart(name);
    EXPECT_TRUE(wait_for_load());
    EXPECT_FALSE(cluster_.Run({"upgrade-format"}).ok());
    Restart(Server(0), previous_executable_);
    EXPECT_TRUE(wait_for_load());
    for (const ProcessName name : {Server(0), Server(2), Server(3)}) Restart(name);
    EXPECT_TRUE(wait_for_load());
  }
  EXPECT_FALSE(StoresWriteIntents(buffered));
  // A server of a loaded host can miss the status query.
  ASSERT_TRUE(WaitUntil([&] { return cluster_.Run({"upgrade-format"}).ok(); }));
  const TimePoint refresh_time = loop_->Now() + FormatGate::kRefreshInterval;
  EXPECT_TRUE(
      WaitUntil([&] { return StoresWriteIntents(buffered) && loop_->Now() > refresh_time; }));
  EXPECT_TRUE(wait_for_load());
  is_done = true;
  checkpoints.get();
  for (const TestMount* mount : {&first, &second})
    EXPECT_TRUE(ReadWholeFile(mount->GetPath("old")) == old_text);
}

INSTANTIATE_TEST_SUITE_P(HasPreviousRelease, FormatUpgradeTest, ::testing::Bool());

}  // namespace
}  // namespace stripeflow::test
