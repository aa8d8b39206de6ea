#include <barrier>
#include <thread>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

using NewMountTest = MountFixture;

// Concurrent size queries run on one event loop, so the read is the first call of each other loop.
TEST_F(NewMountTest, ConcurrentFirstReadsSucceed) {
  constexpr int kFileCount = 16;
  const std::string text = GenerateText(5000, 1);
  for (int index = 0; index < kFileCount; ++index)
    WriteWholeFile(GetPath(std::to_string(index)), text);
  for (int round = 0; round < 5; ++round) {
    const TestMount mount(cluster(), {"--threads", std::to_string(kFileCount)});
    std::barrier start(kFileCount);
    std::vector<std::jthread> readers;
    readers.reserve(kFileCount);
    for (int index = 0; index < kFileCount; ++index) {
      readers.emplace_back([&, path = mount.GetPath(std::to_string(index))] {
        start.arrive_and_wait();
        EXPECT_NO_THROW(EXPECT_EQ(ReadAt(OpenFile(path, O_RDONLY), 0, kMiB), text));
      });
    }
  }
}

}  // namespace
}  // namespace stripeflow::test
