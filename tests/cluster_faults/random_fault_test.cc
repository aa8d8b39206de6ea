#include <unistd.h>

#include <filesystem>

#include "cluster_faults/sanitizers.h"
#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

// Runs `stripeflow <prefix> check` with its own cluster, and expects no violation.
void ExpectCheckPasses(Arguments prefix, const Arguments& arguments, int server_count = 4) {
  const TemporaryDirectory directory;
  const std::string cluster_path = directory.GetPath("cluster");
  prefix.insert(prefix.end(), {"check", "--new-cluster", cluster_path, "--json", "--duration=25s",
                               "--servers=" + std::to_string(server_count), "--processes=4",
                               "--file-size=4MiB", "--fault-interval=1s", "--call-interval=10ms"});
  prefix.insert(prefix.end(), arguments.begin(), arguments.end());
  // The check sees a process that exits, but not a report in its log.
  const nlohmann::json report =
      ParseJsonOutput(RunStripeflow(prefix, {"TSAN_OPTIONS=halt_on_error=1"}));
  EXPECT_EQ(report["violation_count"], 0);
  EXPECT_GT(report["fault_count"], 0);
  EXPECT_GT(report["written_bytes"], 0);
  EXPECT_GT(report["checked_bytes"], 0);
  EXPECT_FALSE(std::filesystem::exists(cluster_path));
}

TEST(RandomFaultTest, WithParity) { ExpectCheckPasses({}, {"--seed=1"}); }

TEST(RandomFaultTest, WithoutParity) { ExpectCheckPasses({}, {"--seed=2", "--redundancy=none"}); }

TEST(RandomFaultTest, LostDisks) {
  ExpectCheckPasses({}, {"--seed=3", "--faults=empty-disk,roll-back-disk,kill-client"});
}

TEST(RandomFaultTest, LostFailureDomains) {
  ExpectCheckPasses(
      {}, {"--seed=13", "--failure-domains=3", "--faults=empty-domain,kill-domain,kill-client"});
}

TEST(RandomFaultTest, FlippedBitsAndDeletedIndexes) {
  ExpectCheckPasses({}, {"--seed=7", "--faults=flip-bits,delete-index,kill-client"});
}

TEST(RandomFaultTest, LogsAndIndexesThatDoNotMatch) {
  ExpectCheckPasses({}, {"--seed=11", "--faults=roll-back-log,roll-back-index,truncate-log"});
}

// Many clients overwrite one small file, so that any answer of the old process is outdated.
TEST(RandomFaultTest, ReplacedServers) {
  ExpectCheckPasses({}, {"--seed=9", "--faults=replace-server,pause-client", "--processes=12",
                         "--threads=1", "--shared-files=1", "--file-size=256KiB",
                         "--fault-interval=200ms", "--call-interval=50ms", "--lease-duration=2s"});
}

TEST(RandomFaultTest, OldEtcdDisks) {
  ExpectCheckPasses({}, {"--seed=12", "--faults=roll-back-etcd"});
}

TEST(RandomFaultTest, WritesRaceTruncates) {
  ExpectCheckPasses({}, {"--seed=8", "--faults=jitter", "--fault-interval=0s", "--call-mix=sizes",
                         "--shared-files=2", "--processes=8", "--call-interval=0s"});
}

TEST(RandomFaultTest, SequentialReadersThatArePaused) {
  ExpectCheckPasses({}, {"--seed=13", "--faults=pause-client,kill-server", "--call-mix=sequential",
                         "--fault-interval=200ms", "--file-size=1MiB", "--call-interval=5ms"});
}

TEST(RandomFaultTest, ShardsMove) {
  ExpectCheckPasses({}, {"--seed=11", "--faults=lose-servers,drain", "--lease-duration=2s"});
}

TEST(RandomFaultTest, TwoLostDomainsWithTwoParities) {
  ExpectCheckPasses({},
                    {"--seed=14", "--redundancy=parity2",
                     "--faults=lose-two-domains,empty-two-domains", "--lease-duration=2s"},
                    /*server_count=*/5);
}

TEST(RandomFaultTest, MigratedFiles) {
  ExpectCheckPasses(
      {}, {"--seed=10", "--faults=migrate-files", "--processes=8", "--threads=1",
           "--shared-files=4", "--file-size=256KiB", "--fault-interval=500ms", "--duration=10s"});
}

TEST(RandomFaultTest, PausedServerDelaysOnlyItsOwnCalls) {
  ExpectCheckPasses({}, {"--seed=4", "--faults=probe-isolation"});
}

class RandomFaultMountTest : public ::testing::Test {
 protected:
  void SetUp() override {
    if (::access("/dev/fuse", R_OK | W_OK) != 0) GTEST_SKIP() << "/dev/fuse is not accessible";
  }
};

TEST_F(RandomFaultMountTest, TwoMounts) { ExpectCheckPasses({}, {"--seed=5", "--mount-count=2"}); }

TEST_F(RandomFaultMountTest, TwoMountsWithThePreloadLibrary) {
  if (kIsSanitized) GTEST_SKIP() << "a sanitized library cannot be preloaded into etcd or cp";
  ExpectCheckPasses({"run", "--", STRIPEFLOW_EXECUTABLE}, {"--seed=6", "--mount-count=2"});
}

}  // namespace
}  // namespace stripeflow::test
