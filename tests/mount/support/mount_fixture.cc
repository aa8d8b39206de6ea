#include "mount/support/mount_fixture.h"

#include <linux/capability.h>
#include <unistd.h>

#include "base/text_file.h"

namespace stripeflow::test {

bool IsMounted(const std::string& path) {
  return GetValue(ReadTextFile("/proc/self/mounts")).find(' ' + path + ' ') != std::string::npos;
}

bool SupportsAsyncIo() {
  const std::string status = GetValue(ReadTextFile("/proc/self/status"));
  const auto capabilities = std::stoull(status.substr(status.find("CapEff:") + 7), nullptr, 16);
  return (capabilities >> CAP_SYS_PTRACE & 1) != 0 && ReadTextFile("/proc/self/stack").ok();
}

bool UsesAsyncIo() { return std::getenv("STRIPEFLOW_TEST_ASYNC_IO") != nullptr; }

TestMount::TestMount(const TestCluster& cluster, const Arguments& arguments,
                     const Arguments& launcher) {
  Arguments command = launcher;
  command.insert(command.end(), {STRIPEFLOW_EXECUTABLE, "mount", "--foreground", path()});
  if (std::ranges::count(arguments, "--threads") == 0)
    command.insert(command.end(), {"--threads", "2"});
  if (UsesAsyncIo() && launcher.empty() && std::ranges::count(arguments, "--no-async-io") == 0)
    command.emplace_back("--async-io");
  command.insert(command.end(), arguments.begin(), arguments.end());
  process_ = std::make_unique<Subprocess>(command, Arguments{cluster.GetConfigVariable()});
  WaitUntil([this] { return IsMounted(path()) || !process_->IsRunning(); }, 1min, 5ms);
  if (!IsMounted(path())) throw std::runtime_error(process_->Wait(1s).error_output);
}

TestMount::~TestMount() {
  if (!is_killed_) {
    Resume();
    process_->SendSignal(SIGTERM);
    const CommandResult result = process_->Wait(1min);
    EXPECT_TRUE(IsOk(result));
    if (::testing::Test::HasFailure()) std::cerr << "log of the mount:\n" << result.error_output;
  }
  if (IsMounted(path())) {
    EXPECT_TRUE(IsOk(RunCommand({"fusermount3", "-u", "-z", path()})));
  }
}

void TestMount::Pause() {
  process_->SendSignal(SIGSTOP);
  WaitUntilStopped(process_->pid());
}

void TestMount::Kill() {
  is_killed_ = true;
  process_->SendSignal(SIGKILL);
  process_->Wait();
}

void MountFixture::SetUp() {
  if (::access("/dev/fuse", R_OK | W_OK) != 0) GTEST_SKIP() << "/dev/fuse is not accessible";
  if (UsesAsyncIo() && !SupportsAsyncIo()) GTEST_SKIP() << "--async-io needs root";
  cluster_.emplace(GetClusterArguments());
  first_mount_.emplace(*cluster_, GetMountArguments(), GetMountLauncher());
  second_mount_.emplace(*cluster_, Arguments());
}

}  // namespace stripeflow::test
