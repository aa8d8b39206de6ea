#include "mount/support/mount_fixture.h"

#include <unistd.h>

#include <sstream>

#include "base/text_file.h"

namespace stripeflow::test {

bool IsMounted(const std::string& path) {
  return GetValue(ReadTextFile("/proc/self/mounts")).find(' ' + path + ' ') != std::string::npos;
}

TestMount::TestMount(const TestCluster& cluster, const Arguments& arguments,
                     const Arguments& launcher) {
  Arguments command = launcher;
  command.insert(command.end(),
                 {STRIPEFLOW_EXECUTABLE, "mount", "--foreground", "--threads", "2", path()});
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

std::uint64_t TestMount::GetTransferredSize() const {
  std::istringstream fields(GetValue(ReadTextFile(fmt::format("/proc/{}/io", process_->pid()))));
  std::string name;
  std::uint64_t read_size = 0;
  std::uint64_t written_size = 0;
  fields >> name >> read_size >> name >> written_size;
  return read_size + written_size;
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
  cluster_.emplace(GetClusterArguments());
  first_mount_.emplace(*cluster_, GetMountArguments(), GetMountLauncher());
  second_mount_.emplace(*cluster_, Arguments());
}

}  // namespace stripeflow::test
