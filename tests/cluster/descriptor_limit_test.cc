#include <sys/socket.h>

#include <filesystem>
#include <fstream>

#include "net/socket_address.h"
#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

// The index creates a file at each checkpoint, and the server stops if it cannot.
TEST(DescriptorLimitTest, IdleConnectionsLeaveDescriptorsToTheIndex) {
  constexpr int kDescriptorLimit = 128;
  const TestCluster cluster({"--servers", "1", "--capacity", "16MiB"});
  cluster.Stop(Server(0));
  ASSERT_TRUE(IsOk(
      RunCommand({"prlimit", fmt::format("--nofile={}", kDescriptorLimit), STRIPEFLOW_EXECUTABLE,
                  "cluster", "up", "--dir", cluster.directory().path()})));
  const Client client = cluster.Connect();
  const ByteVector data = GenerateBytes(4 * kMiB, 1);
  const auto write_and_remove = [&] {
    {
      const File file = GetValue(client.Open("/file", {.can_write = true, .creates = true}));
      // The disk is full until the server has learned of the earlier removals.
      ASSERT_TRUE(WaitUntil([&] { return file.Write(0, data).ok(); }));
    }
    ASSERT_TRUE(IsOk(client.Unlink("/file")));
  };
  write_and_remove();

  const std::optional<pid_t> pid = cluster.FindPid(Server(0));
  const SocketAddress address =
      GetValue(ResolveAddress(cluster.GetStatus()["servers"][0]["address"], false));
  std::vector<FileDescriptor> sockets;
  while (sockets.size() < 2 * kDescriptorLimit) {
    sockets.emplace_back(::socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    ASSERT_EQ(::connect(sockets.back().get(), address.get(), address.size), 0);
  }
  // More than the capacity, so segments must be reused, which takes a checkpoint.
  for (int round = 0; round < 5; ++round) write_and_remove();
  EXPECT_EQ(cluster.FindPid(Server(0)), pid);
}

TEST(DescriptorLimitTest, ARecursiveCopyStaysWithinTheLimit) {
  const TestCluster cluster({"--servers", "1"});
  const std::string source = cluster.GetScratchPath("source");
  std::filesystem::create_directory(source);
  for (int index = 0; index < 600; ++index)
    std::ofstream(fmt::format("{}/{}", source, index)) << index;
  EXPECT_TRUE(IsOk(RunCommand({"prlimit", "--nofile=128", STRIPEFLOW_EXECUTABLE, "cp", "-r",
                               "--config", cluster.GetConfigPath(), source, "sf:/copy"})));
}

}  // namespace
}  // namespace stripeflow::test
