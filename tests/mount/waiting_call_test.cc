#include <fcntl.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

class WaitingCallTest : public MountFixture {
 protected:
  Arguments GetClusterArguments() const override {
    return {"--servers", "2", "--redundancy", "none", "--lease-duration", "60s"};
  }
  Arguments GetMountArguments() const override { return {"--threads", "1"}; }

  // Returns how often the first mount's event loops have slept.
  std::int64_t CountLoopSleeps() {
    std::int64_t count = 0;
    for (const auto& thread :
         std::filesystem::directory_iterator(fmt::format("/proc/{}/task", first_mount().pid()))) {
      std::ifstream status(thread.path() / "status");
      std::string line;
      if (!std::getline(status, line) || !line.ends_with("sf-fuse-shard")) continue;
      while (std::getline(status, line)) {
        if (line.starts_with("voluntary_ctxt_switches"))
          count += std::stoll(line.substr(line.find(':') + 1));
      }
    }
    return count;
  }
};

// Each call checks for signals 20 times a second.
TEST_F(WaitingCallTest, CallsShareTheWakeUpsOfTheirEventLoop) {
  constexpr int kCallCount = 40;
  std::vector<FileDescriptor> files;
  for (int index = 0; index < kCallCount; ++index) {
    files.emplace_back(::open(GetPath(std::to_string(index)).c_str(), O_WRONLY | O_CREAT, 0600));
    ASSERT_EQ(::pwrite(files.back().get(), "old", 3, 0), 3);
  }
  cluster().Pause(Server(0));
  cluster().Pause(Server(1));
  std::vector<std::jthread> writers;
  for (const FileDescriptor& file : files) {
    writers.emplace_back([&file] { EXPECT_EQ(::pwrite(file.get(), "new", 3, 0), 3); });
    std::this_thread::sleep_for(1ms);
  }
  const auto start_time = std::chrono::steady_clock::now();
  const std::int64_t initial_count = CountLoopSleeps();
  std::this_thread::sleep_for(2s);
  const std::int64_t sleep_count = CountLoopSleeps() - initial_count;
  const std::int64_t poll_count = (std::chrono::steady_clock::now() - start_time) / 50ms;
  EXPECT_LT(sleep_count, poll_count * 5);
  cluster().Resume(Server(0));
  cluster().Resume(Server(1));
}

}  // namespace
}  // namespace stripeflow::test
