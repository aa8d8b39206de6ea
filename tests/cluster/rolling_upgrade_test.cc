#include <atomic>
#include <future>

#include "base/scope_exit.h"
#include "cluster/daemon.h"
#include "net/latest_format.h"
#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

using ::testing::HasSubstr;

constexpr std::uint32_t kServerCount = 4;
constexpr const char* kOld = STRIPEFLOW_EXECUTABLE;
constexpr const char* kNew = STRIPEFLOW_NEXT_EXECUTABLE;
const Arguments kCheckpoint = {"bench", "--processes", "2", "--total-size", "8MiB"};

class RollingUpgradeTest : public ::testing::Test {
 protected:
  void Restart(ProcessName name, const char* executable) {
    if (cluster_.FindPid(name)) cluster_.Stop(name);
    ASSERT_TRUE(Daemon(cluster_.directory(), name).Start(executable).ok());
  }
  void RestartAndWait(ProcessName name, const char* executable) {
    Restart(name, executable);
    cluster_.WaitUntilHealthy();
  }
  CommandResult RunNew(Arguments arguments) {
    arguments.insert(arguments.begin(), kNew);
    return RunCommand(arguments, {cluster_.GetConfigVariable()});
  }
  // The view can change at any time, and a server of a loaded host can miss its status.
  nlohmann::json WaitForFormats(const Arguments& arguments) {
    CommandResult result;
    EXPECT_TRUE(WaitUntil([&] { return (result = RunNew(arguments)).ok(); })) << result;
    return nlohmann::json::parse(result.output);
  }
  void ExpectRefusalOfOldRelease(ProcessName name) {
    Restart(name, kOld);
    EXPECT_TRUE(WaitUntil([&] { return !cluster_.FindPid(name); }));
    EXPECT_THAT(cluster_.ReadLog(name), HasSubstr("the cluster has active_format_version="));
  }

  const TestCluster cluster_{{"--servers", std::to_string(kServerCount)}};
};

TEST_F(RollingUpgradeTest, JobsOfTheOldReleaseRunThroughAnUpgradeAndARollback) {
  std::atomic<bool> is_done = false;
  auto jobs = std::async(std::launch::async, [&] {
    do {
      EXPECT_TRUE(IsOk(cluster_.Run(kCheckpoint)));
    } while (!is_done);
  });
  const ScopeExit stop_jobs([&] { is_done = true; });

  RestartAndWait(Meta(0), kNew);
  RestartAndWait(Server(0), kNew);
  EXPECT_TRUE(IsOk(RunNew(kCheckpoint)));
  const nlohmann::json mixed = WaitForFormats({"upgrade-format", "--dry-run", "--json"});
  EXPECT_EQ(mixed["common_format_version"], kLatestFormatVersion);
  EXPECT_EQ(mixed["outdated_processes"], (Arguments{"server-1", "server-2", "server-3"}));
  EXPECT_FALSE(RunNew({"upgrade-format"}).ok());
  RestartAndWait(Server(0), kOld);

  for (std::uint32_t id = 0; id < kServerCount; ++id) RestartAndWait(Server(id), kNew);
  EXPECT_EQ(WaitForFormats({"upgrade-format", "--dry-run", "--json"})["active_format_version"],
            kLatestFormatVersion);
  WaitForFormats({"upgrade-format", "--json"});
  EXPECT_EQ(WaitForFormats({"upgrade-format", "--dry-run", "--json"})["active_format_version"],
            kLatestFormatVersion + 1);
  EXPECT_TRUE(IsOk(cluster_.Run(kCheckpoint)));
  is_done = true;
  jobs.get();

  ExpectRefusalOfOldRelease(Server(0));
  EXPECT_THAT(RunNew({"upgrade-format"}).error_output, HasSubstr("server-0 is unknown"));
  ExpectRefusalOfOldRelease(Meta(0));
}

}  // namespace
}  // namespace stripeflow::test
