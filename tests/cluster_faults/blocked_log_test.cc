#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <csignal>

#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

class BlockedLogTest : public ::testing::TestWithParam<Role> {};

TEST_P(BlockedLogTest, AProcessServesAndStopsBesideAFullPipeAndLogsOnceItIsRead) {
  const TestCluster cluster({"--servers", "2"});
  const ProcessName name{GetParam(), 0};
  cluster.Stop(name);
  const std::string path = cluster.GetScratchPath("log");
  ASSERT_EQ(::mkfifo(path.c_str(), 0600), 0);
  const FileDescriptor pipe(::open(path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  const std::string filler(::fcntl(pipe.get(), F_GETPIPE_SZ), ' ');
  ASSERT_EQ(::write(pipe.get(), filler.data(), filler.size()), filler.size());
  Subprocess process({"sh", "-c", R"(exec "$@" 2>"$0")", path, STRIPEFLOW_EXECUTABLE,
                      GetRoleName(name.role), "--config", cluster.directory().GetConfigPath(name)});
  cluster.WaitUntilHealthy();
  const File file = GetValue(cluster.Connect().Open("/file", {.can_write = true, .creates = true}));
  ASSERT_TRUE(IsOk(file.Write(0, GenerateBytes(4 * kMiB, 1))));

  std::string log;
  EXPECT_TRUE(WaitUntil([&] {
    std::array<char, 64 * kKiB> text{};
    log.append(text.data(), std::max<ssize_t>(::read(pipe.get(), text.data(), text.size()), 0));
    return log.find("metrics on") != std::string::npos;
  }));

  while (::write(pipe.get(), " ", 1) == 1) {
  }
  // Each of the two logs the loss of the other.
  const ProcessName other = name.role == Role::kServer ? Meta(0) : Server(0);
  cluster.Kill(other);
  cluster.Start(other);
  cluster.WaitUntilHealthy();
  process.SendSignal(SIGTERM);
  EXPECT_EQ(process.Wait(1min).exit_status, 0);
}

INSTANTIATE_TEST_SUITE_P(Process, BlockedLogTest, ::testing::Values(Role::kServer, Role::kMeta),
                         [](const auto& parameter) { return GetRoleName(parameter.param); });

}  // namespace
}  // namespace stripeflow::test
