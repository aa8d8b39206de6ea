// No write becomes durable while its file's parity server is paused.

#include <filesystem>
#include <future>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

class WriteBehindAttributeTest : public WriteBehindFixture {
 protected:
  Arguments GetMountArguments() const override { return {"--stripe-count", "1"}; }

  // Returns the state that the command prints.
  static bool RunWriteBehindCommand(Arguments arguments) {
    arguments.insert(arguments.begin(), {"write-behind", "--json"});
    return ParseJsonOutput(RunStripeflow(arguments)).at("write_behind");
  }
  // Whether a write of the first mount returns within `timeout`, without the parity server.
  bool IsBuffered(const std::string& name, Duration timeout, int flags = 0) {
    const FileDescriptor file = OpenFile(GetPath(name), O_RDWR | O_CREAT | flags);
    const ProcessName server = FindParityServer(name);
    cluster().Pause(server);
    auto write = std::async(std::launch::async, [&] { WriteAt(file, 0, "text"); });
    const bool has_returned = write.wait_for(timeout) == std::future_status::ready;
    cluster().Resume(server);
    return has_returned;
  }
};

TEST_F(WriteBehindAttributeTest, NewFilesAndDirectoriesInheritIt) {
  std::filesystem::create_directory(GetPath("run"));
  WriteWholeFile(GetPath("run/old"), "");
  EXPECT_FALSE(RunWriteBehindCommand({GetPath("run")}));
  EXPECT_TRUE(RunWriteBehindCommand({GetSecondPath("run"), "--enable"}));
  std::filesystem::create_directory(GetPath("run/sub"));
  EXPECT_TRUE(IsBuffered("run/sub/file", 1min));
  EXPECT_TRUE(IsBuffered("run/sub/file", 1min));
  EXPECT_TRUE(RunWriteBehindCommand({GetSecondPath("run/sub/file")}));
  EXPECT_FALSE(IsBuffered("run/sub/file", 200ms, O_DSYNC));
  EXPECT_FALSE(IsBuffered("run/old", 200ms));
  EXPECT_FALSE(RunWriteBehindCommand({GetSecondPath("run/sub/file"), "--disable"}));
  EXPECT_FALSE(IsBuffered("run/sub/file", 200ms));
}

}  // namespace
}  // namespace stripeflow::test
