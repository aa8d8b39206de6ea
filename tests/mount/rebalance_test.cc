#include <thread>

#include "cluster/claim_publisher.h"
#include "cluster/drain.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {
namespace {

using ::testing::Contains;
using ::testing::Not;

// The files of its two servers have too few failure domains once there is a third.
class RebalanceTest : public MountFixture {
 protected:
  Arguments GetClusterArguments() const override {
    return {"--servers", "2", "--capacity", "256MiB"};
  }
  void AddServer() { cluster().Up({"--servers", "3", "--capacity", "256MiB"}); }
  CommandResult Rebalance(const char* mount_timeout = "2min") {
    return cluster().Run({"rebalance", "--json", "--mount-timeout", mount_timeout});
  }
  std::vector<ServerId> ListServers(const std::string& path) {
    return GetValue(cluster().Connect().Stat(path)).servers;
  }

  // Moves "/file", and runs `interfere` once while that is sealed.
  Status MoveFile(const std::function<void()>& interfere) {
    const auto monitor = GetValue(ClusterMonitor::Create(cluster().GetConfigPath()));
    const auto files =
        GetValue(ConnectClusterFileSystem({.config_path = cluster().GetConfigPath()}));
    const ListedFile file = GetValue(ListFilesOfServer(*monitor, 0)).at(0);
    ClaimPublisher claims(*monitor);
    SF_RETURN_IF_ERROR(claims.PublishClaim({file.id}));
    EXPECT_TRUE(WaitUntil([&] { return GetValue(claims.ListSilentMounts()).empty(); }, 2min));
    std::once_flag flag;
    const ClaimedMove move{.claim_id = GetValue(claims.FetchClaim()).id,
                           .accepts_layout = [](const Layout& /*layout*/) { return true; },
                           .on_progress =
                               [&](std::uint64_t /*copied_size*/) {
                                 std::call_once(flag, interfere);
                                 return Status();
                               }};
    return MoveClaimedFile(*monitor, *files, monitor->TakeSnapshot(1min), file, move);
  }
};

TEST_F(RebalanceTest, ItEvensOutTheServersAndKeepsEveryDescriptorValid) {
  constexpr int kFileCount = 12;
  const auto get_text = [](int index) { return GenerateText(2 * kMiB + index, index); };
  for (int index = 0; index < kFileCount; ++index)
    WriteWholeFile(GetPath(std::to_string(index)), get_text(index));
  const File handle = GetValue(cluster().Connect().Open("/1", {.can_write = true}));
  {
    const FileDescriptor descriptor = OpenFile(GetPath("0"));
    AddServer();
    const CommandResult result = Rebalance();
    EXPECT_TRUE(FailsWith(result, "in use"));
    EXPECT_THAT(result.output, ::testing::HasSubstr("\"/0\""));
    EXPECT_THAT(ListServers("/0"), Not(Contains(2)));
    EXPECT_EQ(ReadAt(descriptor, 0, 3 * kMiB), get_text(0));
  }
  EXPECT_THAT(ListServers("/1"), Contains(2));
  EXPECT_EQ(GetValue(handle.GetSize()), get_text(1).size());

  const nlohmann::json report = ParseJsonOutput(Rebalance());
  EXPECT_LE(report["max_deviation_percent"].get<double>(), 5);
  for (int index = 0; index < kFileCount; ++index) {
    EXPECT_THAT(ListServers(fmt::format("/{}", index)), Contains(2));
    EXPECT_TRUE(ReadWholeFile(GetSecondPath(std::to_string(index))) == get_text(index));
  }
  EXPECT_EQ(GetValue(cluster().Connect().ListDirectory("/")).size(), kFileCount);
}

TEST_F(RebalanceTest, APausedMountBlocksItAndAKilledOneDoesNot) {
  WriteWholeFile(GetPath("file"), "contents");
  AddServer();
  first_mount().Pause();
  EXPECT_TRUE(FailsWith(Rebalance("10s"), fmt::format("pid={}", first_mount().pid())));
  EXPECT_THAT(ListServers("/file"), Not(Contains(2)));
  first_mount().Kill();
  EXPECT_TRUE(IsOk(Rebalance()));
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "contents");
}

// A known issue: the kernel does not tell the mount of such a descriptor.
TEST_F(RebalanceTest, APathDescriptorStaysValidAfterAMove) {
  WriteWholeFile(GetPath("file"), "contents");
  const FileDescriptor descriptor = OpenFile(GetSecondPath("file"), O_PATH);
  AddServer();
  // The kernel releases the writer's descriptor asynchronously.
  ASSERT_TRUE(WaitUntil([&] { return Rebalance().ok(); }, 5min));
  struct stat attributes {};
  ExpectKnownFailure(GetErrno(::fstat(descriptor.get(), &attributes)), /*failure=*/ESTALE,
                     /*success=*/0);
}

// The parameter is whether --cancel ends the rebalance, instead of a signal.
class StalledRebalanceTest : public ::testing::TestWithParam<bool> {};

TEST_P(StalledRebalanceTest, EndsBesideAPausedServerAndLeavesEveryFileWritable) {
  constexpr int kFileCount = 4;
  const TestCluster cluster({"--servers", "2", "--capacity", "512MiB", "--failover", "off"});
  const Client client = cluster.Connect({.timeout = 2min});
  const ByteVector data = GenerateBytes(32 * kMiB, 1);
  std::vector<File> files;
  for (int index = 0; index < kFileCount; ++index) {
    files.push_back(
        GetValue(client.Open(fmt::format("/{}", index), {.can_write = true, .creates = true})));
    ASSERT_TRUE(IsOk(files.back().Write(0, data)));
  }
  cluster.Up({"--servers", "3", "--capacity", "512MiB"});
  const std::unique_ptr<Subprocess> rebalance = cluster.Spawn({"rebalance"});
  while (rebalance->IsRunning() && GetValue(client.ListDirectory("/")).size() == kFileCount) {
  }
  cluster.Pause(Server(1));
  // Its calls would wait for 10 minutes, and that of --cancel for one minute for each file.
  if (GetParam()) {
    EXPECT_LE(cluster.Spawn({"rebalance", "--cancel"})->Wait(100s).exit_status, 1);
  } else if (rebalance->IsRunning()) {
    rebalance->SendSignal(SIGINT);
  }
  EXPECT_LE(rebalance->Wait(100s).exit_status, 1);

  cluster.Resume(Server(1));
  cluster.WaitUntilHealthy();
  ByteVector contents(data.size());
  for (const File& file : files) {
    EXPECT_TRUE(IsOk(file.Write(0, ByteView(data).first(4 * kMiB))));
    EXPECT_EQ(GetValue(file.Read(0, contents)), data.size());
    EXPECT_TRUE(contents == data);
  }
  EXPECT_TRUE(IsOk(cluster.Run({"rebalance", "--cancel"})));
  EXPECT_EQ(GetValue(client.ListDirectory("/")).size(), kFileCount);
}

INSTANTIATE_TEST_SUITE_P(IsCancelled, StalledRebalanceTest, ::testing::Bool());

TEST_F(RebalanceTest, AnOpenOrAWriteAbortsAMoveAndTheLibraryFollowsOne) {
  const File handle =
      GetValue(cluster().Connect().Open("/file", {.can_write = true, .creates = true}));
  ASSERT_TRUE(IsOk(handle.Write(0, AsBytes("0000"))));
  EXPECT_EQ(MoveFile([&] { EXPECT_TRUE(IsOk(handle.Write(0, AsBytes("1")))); }).code(), EAGAIN);

  ASSERT_TRUE(IsOk(MoveFile([] {})));
  ASSERT_NE(GetValue(cluster().Connect().Stat("/file")).id, handle.id());
  const std::string digits = "23456789";
  std::vector<Operation> writes;
  for (std::size_t index = 0; index < digits.size(); ++index)
    writes.push_back(handle.WriteAsync({{1, AsBytes(digits).subspan(index, 1)}}));
  for (const Operation& write : writes) EXPECT_TRUE(IsOk(write.Wait().status()));

  FileDescriptor descriptor;
  EXPECT_EQ(MoveFile([&] { descriptor = OpenFile(GetPath("file")); }).code(), EAGAIN);
  EXPECT_EQ(TryWriteAt(descriptor, 2, "2"), 0);
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "1920");
}

TEST_F(RebalanceTest, AWriteOfAnOldHandleReplacesNoLaterWriteOfANewOne) {
  const auto client = cluster().Connect();
  const File first = GetValue(client.Open("/file", {.can_write = true, .creates = true}));
  const File second = GetValue(client.Open("/file", {.can_write = true}));
  ASSERT_TRUE(IsOk(first.Write(0, AsBytes("00"))));
  ASSERT_TRUE(IsOk(MoveFile([] {})));
  const File current = GetValue(client.Open("/file", {.can_write = true}));
  // The old handles cannot find the copy before the last write has started.
  cluster().Pause(Meta(0));
  const Operation overlapped = first.WriteAsync({{0, AsBytes("1")}});
  const Operation separate = second.WriteAsync({{1, AsBytes("2")}});
  const Operation last = current.WriteAsync({{0, AsBytes("3")}});
  cluster().Resume(Meta(0));
  EXPECT_THAT(overlapped.Wait().status().code(), ::testing::AnyOf(0, ESTALE));
  EXPECT_TRUE(IsOk(separate.Wait().status()));
  EXPECT_TRUE(IsOk(last.Wait().status()));
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "32");
  EXPECT_TRUE(IsOk(first.Write(0, AsBytes("4"))));
}

TEST_F(RebalanceTest, InterleavedWritesOfAnOldAndANewHandleBothSucceed) {
  const auto client = cluster().Connect();
  const File old = GetValue(client.Open("/file", {.can_write = true, .creates = true}));
  ASSERT_TRUE(IsOk(old.Write(0, AsBytes("0000"))));
  ASSERT_TRUE(IsOk(MoveFile([] {})));
  const File current = GetValue(client.Open("/file", {.can_write = true}));
  cluster().Pause(Meta(0));
  const Operation first = old.WriteAsync({{2, AsBytes("3")}, {0, AsBytes("1")}});
  const Operation second = current.WriteAsync({{1, AsBytes("2")}, {3, AsBytes("4")}});
  cluster().Resume(Meta(0));
  EXPECT_TRUE(IsOk(first.Wait().status()));
  EXPECT_TRUE(IsOk(second.Wait().status()));
  EXPECT_EQ(ReadWholeFile(GetSecondPath("file")), "1234");
}

TEST_F(RebalanceTest, AMovedFileIsNotReportedAsDeletedWhileItsCopyCannotBeFound) {
  const File handle =
      GetValue(cluster().Connect().Open("/file", {.can_write = true, .creates = true}));
  ASSERT_TRUE(IsOk(handle.Write(0, AsBytes("0"))));
  const File timed_handle =
      GetValue(cluster().Connect({.timeout = 5s}).Open("/file", {.can_write = true}));
  ASSERT_TRUE(IsOk(timed_handle.Write(0, AsBytes("0"))));
  ASSERT_TRUE(IsOk(MoveFile([] {})));
  // The servers then know that the original is deleted.
  std::this_thread::sleep_for(3 * kHeartbeatInterval);
  cluster().Pause(Meta(0));
  const Status status = timed_handle.Write(0, AsBytes("1"));
  cluster().Resume(Meta(0));
  EXPECT_EQ(status.code(), ETIMEDOUT) << status.message();
  EXPECT_TRUE(IsOk(handle.Write(0, AsBytes("1"))));
}

}  // namespace
}  // namespace stripeflow::test
