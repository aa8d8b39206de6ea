#include "base/text_file.h"
#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

TEST(FailingDiskTest, FailureAfterAReturnHasTheExitStatusThatPreventsARestart) {
  const TestCluster cluster({"--servers", "4"});
  const File file = GetValue(cluster.Connect().Open("/file", {.can_write = true, .creates = true}));
  const std::string trigger_path = cluster.GetScratchPath("trigger");
  const ByteVector data(kMiB);
  cluster.Stop(Server(1));
  ASSERT_TRUE(
      WaitUntil([&] { return cluster.GetStatus()["servers"][1]["state"] == "failed-over"; }));
  Subprocess server(
      {STRIPEFLOW_EXECUTABLE, "server", "--config", cluster.directory().GetConfigPath(Server(1))},
      {"LD_PRELOAD=" FAILING_FLUSH_LIBRARY, "FAILING_FLUSH_TRIGGER=" + trigger_path,
       "ASAN_OPTIONS=verify_asan_link_order=0"});
  cluster.WaitUntilHealthy();
  ASSERT_TRUE(IsOk(WriteTextFile(trigger_path, "")));
  EXPECT_TRUE(IsOk(file.Write(0, data)));
  const CommandResult result = server.Wait();
  EXPECT_EQ(result.exit_status, 3) << result;
}

}  // namespace
}  // namespace stripeflow::test
