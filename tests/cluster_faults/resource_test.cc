#include <sys/mount.h>
#include <sys/socket.h>

#include <atomic>
#include <ctime>
#include <thread>

#include "base/scope_exit.h"
#include "check/child_process.h"
#include "cluster_faults/sanitizers.h"
#include "net/socket_address.h"
#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

constexpr OpenOptions kCreate{.can_write = true, .creates = true};
constexpr std::size_t kBlockSize = kMiB;

void ExpectBlocks(const File& file, std::uint64_t block_count) {
  EXPECT_EQ(GetValue(file.GetSize()), block_count * kBlockSize);
  ByteVector block(kBlockSize);
  for (std::uint64_t index = 0; index < block_count; ++index) {
    ASSERT_EQ(GetValue(file.Read(index * kBlockSize, block)), kBlockSize);
    ASSERT_TRUE(block == GenerateBytes(kBlockSize, index)) << "index=" << index;
  }
}

Status WriteBlock(const File& file, std::uint64_t index) {
  return file.Write(index * kBlockSize, GenerateBytes(kBlockSize, index));
}

class FullDiskTest : public ::testing::TestWithParam<const char*> {};

TEST_P(FullDiskTest, KeepsItsDataAcrossACrashAndAcceptsWritesAfterADeletion) {
  const TestCluster cluster({"--servers", "3", "--capacity", "64MiB", "--redundancy", GetParam()});
  const Client client = cluster.Connect({.timeout = 2min});
  const File full_file = GetValue(client.Open("/full", kCreate));
  std::uint64_t block_count = 0;
  Status status;
  while ((status = WriteBlock(full_file, block_count)).ok()) ASSERT_LT(++block_count, 3 * 64);
  ASSERT_EQ(status.code(), ENOSPC) << status.message();
  ASSERT_GT(block_count, 0);
  ASSERT_TRUE(IsOk(full_file.Truncate(block_count * kBlockSize)));

  for (const std::uint32_t id : {0, 1, 2}) cluster.Kill(Server(id));
  cluster.Up();
  ExpectBlocks(full_file, block_count);

  ASSERT_TRUE(IsOk(client.Unlink("/full")));
  const File file = GetValue(client.Open("/next", kCreate));
  for (std::uint64_t index = 0; index < block_count / 2; ++index) {
    ASSERT_TRUE(IsOk(WriteBlock(file, index)));
  }
  ExpectBlocks(file, block_count / 2);
}

INSTANTIATE_TEST_SUITE_P(Redundancy, FullDiskTest, ::testing::Values("parity", "none"));

TEST(FullFileSystemTest, AServerStopsAndKeepsItsData) {
  const TemporaryDirectory disk;
  if (::mount("tmpfs", disk.path().c_str(), "tmpfs", 0, "size=256m") != 0) {
    GTEST_SKIP() << "mounting a tmpfs needs CAP_SYS_ADMIN";
  }
  const ScopeExit unmount([&] { ::umount2(disk.path().c_str(), MNT_DETACH); });
  const TestCluster cluster({"--disks", disk.path(), "--capacity", "64MiB"});
  const Client client = cluster.Connect();
  const File file = GetValue(client.Open("/file", kCreate));
  ASSERT_TRUE(IsOk(WriteBlock(file, 0)));
  Subprocess({"cp", "--sparse=never", "/dev/zero", disk.GetPath("filler")}).Wait();
  ASSERT_EQ(::kill(cluster.FindPid(Server(0)).value(), SIGTERM), 0);
  ASSERT_TRUE(WaitUntil([&] { return !cluster.FindPid(Server(0)); }, 1min));
  ASSERT_EQ(::unlink(disk.GetPath("filler").c_str()), 0);
  cluster.Up();
  ExpectBlocks(file, 1);
}

TEST(ServerMemoryTest, ReadsOfManySmallExtentsStayWithinTheBound) {
  constexpr std::size_t kFileSize = 256 * kKiB;
  const TestCluster cluster({"--servers", "1"});
  const ByteVector data = GenerateBytes(kFileSize, 1);
  const Client writer = cluster.Connect({.timeout = 2min});
  for (const std::uint64_t start : {0, 1}) {
    std::vector<WriteExtent> extents;
    for (std::uint64_t offset = start; offset < kFileSize; offset += 2) {
      extents.push_back({offset, ByteView(data).subspan(offset, 1)});
    }
    ASSERT_TRUE(IsOk(GetValue(writer.Open("/file", kCreate)).WriteExtents(extents)));
  }
  std::atomic<std::size_t> finished_count = 0;
  std::vector<std::jthread> readers;
  while (readers.size() < 32) {
    readers.emplace_back([&] {
      const Client client = cluster.Connect({.timeout = 5min});
      ByteVector bytes(kFileSize);
      EXPECT_EQ(GetValue(GetValue(client.Open("/file", {})).Read(0, bytes)), kFileSize);
      EXPECT_TRUE(bytes == data);
      ++finished_count;
    });
  }
  std::uint64_t peak_size = 0;
  for (const pid_t pid = *cluster.FindPid(Server(0)); finished_count < readers.size();) {
    peak_size = std::max(peak_size, check::GetResidentSize(pid));
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_TRUE(kIsSanitized || peak_size < 256 * kMiB) << peak_size;
}

constexpr int kDescriptorLimit = 200;

std::vector<FileDescriptor> OpenConnections(const std::string& address) {
  const SocketAddress target = GetValue(ResolveAddress(address, /*allows_lookup=*/false));
  std::vector<FileDescriptor> sockets;
  while (sockets.size() < std::size_t{2} * kDescriptorLimit) {
    sockets.emplace_back(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    EXPECT_EQ(::connect(sockets.back().get(), target.get(), target.size), 0);
  }
  return sockets;
}

Duration GetCpuTime(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  EXPECT_EQ(::clock_getcpuclockid(pid, &clock), 0);
  EXPECT_EQ(::clock_gettime(clock, &time), 0);
  return time.tv_sec * 1s + std::chrono::nanoseconds(time.tv_nsec);
}

class DescriptorExhaustionTest : public ::testing::TestWithParam<Role> {};

TEST_P(DescriptorExhaustionTest, CausesNoCrashOrSpinAndServiceResumes) {
  const TestCluster cluster({"--servers", "2"});
  const ProcessName name{GetParam(), 0};
  cluster.Stop(name);
  Subprocess process({"prlimit", fmt::format("--nofile={}", kDescriptorLimit),
                      STRIPEFLOW_EXECUTABLE, GetRoleName(name.role), "--config",
                      cluster.directory().GetConfigPath(name)});
  cluster.WaitUntilHealthy();
  const Client client = cluster.Connect({.timeout = 2min});
  const File file = GetValue(client.Open("/file", kCreate));
  ASSERT_TRUE(IsOk(WriteBlock(file, 0)));

  constexpr std::uint64_t kBlockCount = 300;
  {
    const char* key = name.role == Role::kServer ? "servers" : "metas";
    const auto sockets = OpenConnections(cluster.GetStatus()[key][0]["address"]);
    const Duration cpu_time = GetCpuTime(process.pid());
    std::this_thread::sleep_for(3s);
    EXPECT_LT(GetCpuTime(process.pid()) - cpu_time, 1500ms);
    for (std::uint64_t index = 1; index < kBlockCount; ++index) {
      ASSERT_TRUE(IsOk(WriteBlock(file, index)));
    }
    ASSERT_TRUE(IsOk(client.MakeDirectory("/directory")));
  }
  ExpectBlocks(GetValue(cluster.Connect().Open("/file")), kBlockCount);
  EXPECT_TRUE(process.IsRunning()) << process.Wait();
}

TEST(DescriptorLimitTest, PeersWithoutTheKeyYieldToClientsAndTheLimitIsReported) {
  const TestCluster cluster({"--servers", "1"});
  cluster.Stop(Server(0));
  const Subprocess process({"prlimit", fmt::format("--nofile={}", kDescriptorLimit),
                            STRIPEFLOW_EXECUTABLE, "server", "--config",
                            cluster.directory().GetConfigPath(Server(0))});
  cluster.WaitUntilHealthy();
  const auto expect_report = [&] {
    EXPECT_THAT(cluster.Run({"cluster", "status"}).output,
                ::testing::ContainsRegex("PROBLEM server-0: .*descriptor limit of 200"));
    EXPECT_THAT(cluster.Run({"doctor"}).output,
                ::testing::ContainsRegex("error +server-0 .*descriptor limit of 200"));
  };
  const auto sockets = OpenConnections(cluster.GetStatus()["servers"][0]["address"]);
  // The server would close those sockets by itself only after 20 s.
  const ClientOptions options{.timeout = 10s};
  EXPECT_TRUE(IsOk(WriteBlock(GetValue(cluster.Connect(options).Open("/file", kCreate)), 0)));
  expect_report();

  std::vector<Client> clients;
  do {
    ASSERT_LT(clients.size(), kDescriptorLimit);
    clients.push_back(cluster.Connect({.timeout = 3s}));
  } while (GetValue(clients.back().Open("/file")).GetSize().ok());
  expect_report();
}

INSTANTIATE_TEST_SUITE_P(Process, DescriptorExhaustionTest,
                         ::testing::Values(Role::kServer, Role::kMeta),
                         [](const auto& parameter) { return GetRoleName(parameter.param); });

}  // namespace
}  // namespace stripeflow::test
