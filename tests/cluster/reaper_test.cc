#include "support/reaper.h"

#include <sys/wait.h>

#include <csignal>
#include <filesystem>

#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

TEST(ReaperTest, AKilledTestLeavesNoProcessAndNoFile) {
  const std::string root = std::filesystem::temp_directory_path();
  const pid_t child = ::fork();
  if (child == 0) {
    StartReaper();
    const TestCluster cluster({"--servers", "1"});
    ::raise(SIGKILL);
  }
  int status = 0;
  ASSERT_EQ(::waitpid(child, &status, 0), child);
  ASSERT_EQ(WTERMSIG(status), SIGKILL);
  EXPECT_TRUE(WaitUntil([&] { return std::filesystem::is_empty(root); }));
  EXPECT_THAT(RunCommand({"ps", "-eww", "-o", "args"}).output,
              ::testing::Not(::testing::ContainsRegex(root + "/.*/cluster/")));
}

}  // namespace
}  // namespace stripeflow::test
