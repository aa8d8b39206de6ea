#include <sys/mman.h>
#include <sys/sendfile.h>

#include <filesystem>
#include <fstream>
#include <iterator>
#include <set>
#include <sstream>

#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

// A stat that waits for a paused server keeps the first mount's size queries on one event loop.
class SharedSizeQueryTest : public MountFixture {
 protected:
  static constexpr std::size_t kFileCount = 24;

  Arguments GetClusterArguments() const override {
    return {"--servers", "4", "--redundancy", "none", "--lease-duration", "60s"};
  }
  Arguments GetMountArguments() const override { return {"--threads", "8"}; }

  // Calls `check` with the names of files that have 3 bytes, and do not use the paused server.
  void RunDuringWaitingStat(const std::function<void(const std::vector<std::string>&)>& check) {
    const Client client = cluster().Connect();
    std::vector<std::string> names;
    std::string blocked_name;
    for (std::size_t index = 0; names.size() < kFileCount || blocked_name.empty(); ++index) {
      const std::string name = std::to_string(index);
      auto file = GetValue(
          client.Open("/" + name, {.can_write = true, .creates = true, .stripe_count = 1}));
      ASSERT_TRUE(IsOk(file.Write(0, AsBytes("old"))));
      if (std::ranges::count(GetValue(client.Stat("/" + name)).servers, 0) != 0) {
        blocked_name = name;
      } else {
        names.push_back(name);
      }
    }
    const nlohmann::json status = cluster().GetStatus();
    for (const auto& server : status["servers"]) addresses_.push_back(server["address"]);
    cluster().Pause(Server(0));
    const std::size_t initial_count = CountConnections(0);
    ChildProcess stat([&] { return GetAttributes(GetPath(blocked_name)).st_size == 3 ? 0 : 1; });
    EXPECT_TRUE(WaitUntil([&] { return CountConnections(0) > initial_count; }));
    check(names);
    cluster().Resume(Server(0));
    EXPECT_EQ(stat.Wait(), 0);
  }

  // Of the first mount to `server`.
  std::size_t CountConnections(std::uint32_t server) {
    const std::string& address = addresses_.at(server);
    const std::string port =
        fmt::format(":{:04X}", std::stoi(address.substr(address.rfind(':') + 1)));
    std::set<std::string> sockets;
    std::error_code error;
    for (const auto& entry :
         std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", first_mount().pid())))
      sockets.insert(std::filesystem::read_symlink(entry, error));
    std::size_t count = 0;
    std::ifstream table("/proc/net/tcp");
    for (std::string line; std::getline(table, line);) {
      std::istringstream stream(line);
      const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
      if (fields[2].ends_with(port)) count += sockets.erase("socket:[" + fields[9] + "]");
    }
    return count;
  }

 private:
  std::vector<std::string> addresses_;  // By server id.
};

TEST_F(SharedSizeQueryTest, ConcurrentQueriesUseTheConnectionsOfOneEventLoop) {
  RunDuringWaitingStat([&](const std::vector<std::string>& names) {
    const auto count_connections = [&] {
      return CountConnections(1) + CountConnections(2) + CountConnections(3);
    };
    const std::size_t initial_count = count_connections();
    for (const std::string& name : names) EXPECT_EQ(GetAttributes(GetPath(name)).st_size, 3);
    EXPECT_LE(count_connections(), initial_count + 3);
  });
}

TEST_F(SharedSizeQueryTest, TheKernelLearnsOfAnExtensionThatAnotherEventLoopWatches) {
  RunDuringWaitingStat([&](const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      const FileDescriptor file = OpenFile(GetPath(name), O_RDONLY);
      // A cached last page ends the inode's inflation.
      const FileDescriptor copy(::memfd_create("copy", MFD_CLOEXEC));
      ASSERT_EQ(::sendfile(copy.get(), file.get(), nullptr, 9), 3);
      WriteAt(OpenFile(GetSecondPath(name)), kMiB, "new");
      struct statx cached {};
      ASSERT_EQ(::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &cached),
                0);
      EXPECT_GE(cached.stx_size, kMiB + 3) << name;
      EXPECT_EQ(ReadAt(file, kMiB, 9), "new") << name;
    }
  });
}

TEST_F(SharedSizeQueryTest, AMountSeesItsOwnChangesUnderTheLeaseOfAnotherEventLoop) {
  RunDuringWaitingStat([&](const std::vector<std::string>& names) {
    for (std::size_t index = 0; index < names.size(); ++index) {
      const FileDescriptor file = OpenFile(GetPath(names[index]), O_RDWR | O_APPEND);
      ASSERT_GE(index % 2 == 0 ? ::write(file.get(), "new", 3) : ::ftruncate(file.get(), 1), 0);
      EXPECT_EQ(ReadAt(file, 0, 9), index % 2 == 0 ? "oldnew" : "o");
      EXPECT_EQ(GetAttributes(file).st_size, index % 2 == 0 ? 6 : 1);
    }
  });
}

}  // namespace
}  // namespace stripeflow::test
