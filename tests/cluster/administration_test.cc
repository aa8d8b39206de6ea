#include <future>

#include <atomic>
#include "cluster/drain.h"
#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr OpenOptions kCreate = {.can_write = true, .creates = true};

ByteVector ReadFile(const Client& client, const std::string& path) {
  const File file = GetValue(client.Open(path));
  ByteVector bytes(GetValue(file.GetSize()));
  bytes.resize(GetValue(file.Read(0, bytes)));
  return bytes;
}

nlohmann::json Drain(const TestCluster& cluster, Arguments arguments) {
  arguments.insert(arguments.begin(), {"server", "drain", "--json", "--id"});
  return ParseJsonOutput(cluster.Run(arguments));
}

TEST(DrainTest, AServerIsAddedAndAnotherOneRemoved) {
  const TestCluster cluster({"--servers", "2"});
  const Client client = cluster.Connect();
  const ByteVector data = GenerateBytes(9 * kMiB + 1, 1);
  EXPECT_EQ(Drain(cluster, {"1", "--keep"})["state"], "draining");
  EXPECT_EQ(Drain(cluster, {"1", "--cancel"})["state"], "active");
  ASSERT_TRUE(IsOk(GetValue(client.Open("/old", kCreate)).Write(0, data)));
  ASSERT_TRUE(
      IsOk(client.SetAttributes("/old", {.mode = 02640, .uid = 12, .modification_time_ns = 5})));
  EXPECT_TRUE(FailsWith(cluster.Run({"server", "drain", "--id", "9"}), "9"));
  EXPECT_EQ(Drain(cluster, {"0"})["files"], nlohmann::json({"/old"}));
  EXPECT_TRUE(FailsWith(cluster.Run({"server", "drain", "--id", "0", "--migrate"}), "needs 2"));
  EXPECT_EQ(Drain(cluster, {"0", "--cancel"})["state"], "active");

  cluster.Up({"--servers", "3", "--capacity", "1GiB"});
  EXPECT_EQ(Drain(cluster, {"0", "--migrate"})["state"], "removed");
  EXPECT_FALSE(cluster.FindPid(Server(0)));
  cluster.Up();
  EXPECT_EQ(cluster.GetStatus()["servers"].size(), 2U);
  EXPECT_TRUE(ReadFile(client, "/old") == data);
  const FileAttributes attributes = GetValue(client.Stat("/old"));
  EXPECT_THAT(attributes.servers, Not(Contains(0)));
  EXPECT_EQ(attributes.mode & 07777, 02640U);
  EXPECT_EQ(attributes.uid, 12U);
  EXPECT_EQ(attributes.modification_time_ns, 5);
  EXPECT_EQ(cluster.Run({"ls"}).output, "old\n");
}

TEST(DrainTest, AShardMovesWhileItsFileStaysOpenAndWritable) {
  const TestCluster cluster({"--servers", "4", "--lease-duration", "2s"});
  const Client client = cluster.Connect();
  const File file = GetValue(client.Open("/busy", kCreate));
  const std::uint64_t id = GetValue(client.Stat("/busy")).id;
  ByteVector expected = GenerateBytes(32 * kMiB, 0);
  ASSERT_TRUE(IsOk(file.Write(0, expected)));
  std::atomic<bool> is_drained = false;
  std::future<Status> writer = std::async(std::launch::async, [&] {
    for (std::size_t index = 1; !is_drained; ++index) {
      const ByteVector data = GenerateBytes(47008, index);
      const std::size_t offset = index * 100003 % (expected.size() - data.size());
      SF_RETURN_IF_ERROR(file.Write(offset, data));
      std::ranges::copy(data, &expected[offset]);
    }
    return Status();
  });
  EXPECT_EQ(Drain(cluster, {"1", "--migrate"})["state"], "removed");
  is_drained = true;
  EXPECT_TRUE(IsOk(writer.get()));
  EXPECT_EQ(GetValue(client.Stat("/busy")).id, id);
  EXPECT_TRUE(FailsWith(cluster.Run({"server", "drain", "--id", "1", "--cancel"}), "removed"));

  cluster.Down();
  cluster.Up();
  EXPECT_EQ(cluster.GetStatus()["servers"].size(), 3U);
  cluster.Kill(Server(2));
  cluster.WipeDisk(Server(2));
  cluster.Up();
  EXPECT_TRUE(ReadFile(cluster.Connect(), "/busy") == expected);
}

TEST(DrainTest, MigrationWithoutParityKeepsEveryAcknowledgedConcurrentWrite) {
  const TestCluster cluster({"--servers", "3", "--redundancy", "none"});
  const Client client = cluster.Connect();
  const File file = GetValue(client.Open("/busy", kCreate));
  ByteVector expected = GenerateBytes(32 * kMiB, 0);
  ASSERT_TRUE(IsOk(file.Write(0, expected)));

  // Overwrites leave the size unchanged, so only the seal can keep them from being lost.
  constexpr std::size_t kWriteSize = 100;
  std::size_t offset = 0;
  std::future<Status> writer = std::async(std::launch::async, [&] {
    for (; offset + kWriteSize <= expected.size(); offset += kWriteSize) {
      const ByteVector data = GenerateBytes(kWriteSize, offset + 1);
      SF_RETURN_IF_ERROR(file.Write(offset, data));
      std::ranges::copy(data, &expected[offset]);
    }
    return Status();
  });
  EXPECT_EQ(Drain(cluster, {"1", "--migrate"})["state"], "removed");
  EXPECT_EQ(writer.get().code(), EROFS);

  const ByteVector actual = ReadFile(client, "/busy");
  ASSERT_EQ(actual.size(), expected.size());
  // The failed write may have taken effect.
  std::copy_n(&actual[offset], kWriteSize, &expected[offset]);
  EXPECT_TRUE(actual == expected);
}

// Passes a descriptor of a file to `prepare`, migrates the file and overwrites the copy at
// `offset`. A read there through the old descriptor must then fail.
void ExpectNoStaleRead(std::uint64_t offset, const std::function<void(const File&)>& prepare) {
  const TestCluster cluster({"--servers", "3", "--redundancy", "none"});
  const Client writer = cluster.Connect();
  const Client reader = cluster.Connect();
  const auto monitor = GetValue(ClusterMonitor::Create(cluster.GetConfigPath()));
  const auto file_system =
      GetValue(ConnectClusterFileSystem({.config_path = cluster.GetConfigPath()}));
  ASSERT_TRUE(IsOk(GetValue(writer.Open("/file", kCreate)).Write(0, GenerateBytes(kMiB, 0))));

  // A heartbeat may bring the deletion to the server before the read, so one round is not enough.
  for (int round = 1; round <= 3; ++round) {
    const File old_file = GetValue(reader.Open("/file"));
    // With a known size, a read sends no size query.
    ASSERT_EQ(GetValue(old_file.GetSize()), kMiB);
    prepare(old_file);
    const ListedFile file = GetValue(ListFilesOfServer(*monitor, 1)).at(0);
    ASSERT_TRUE(IsOk(MigrateFile(*monitor, *file_system, 1, file,
                                 [](std::uint64_t /*copied_size*/) { return Status(); })));
    ByteVector bytes = GenerateBytes(512, round);
    ASSERT_TRUE(IsOk(GetValue(writer.Open("/file", kCreate)).Write(offset, bytes)));
    EXPECT_EQ(old_file.Read(offset, bytes).status().code(), ESTALE) << "round=" << round;
  }
}

TEST(DrainTest, AReadOfAMigratedFileFailsInsteadOfReturningOutdatedBytes) {
  ExpectNoStaleRead(0, [](const File& /*old_file*/) {});
}

TEST(DrainTest, TheReadAheadCacheOfAMigratedFileIsNotUsed) {
  constexpr std::uint64_t kCachedOffset = 16 * kKiB;
  ExpectNoStaleRead(kCachedOffset, [](const File& old_file) {
    // A server grants no read lease on a file that has just been written.
    std::this_thread::sleep_for(300ms);
    ByteVector bytes(512);
    for (std::uint64_t offset = 0; offset < kCachedOffset; offset += bytes.size()) {
      ASSERT_TRUE(IsOk(old_file.Read(offset, bytes)));
    }
  });
}

// The first migration is blocked in its progress handler, as if it had been killed.
TEST(DrainTest, ARepeatedMigrationRemovesTheCopyOfAnUnfinishedOne) {
  const TestCluster cluster({"--servers", "3", "--redundancy", "none"});
  const Client client = cluster.Connect();
  const ByteVector data = GenerateBytes(5 * kMiB, 1);
  ASSERT_TRUE(IsOk(GetValue(client.Open("/file", kCreate)).Write(0, data)));
  const auto monitor = GetValue(ClusterMonitor::Create(cluster.GetConfigPath()));
  const auto file_system =
      GetValue(ConnectClusterFileSystem({.config_path = cluster.GetConfigPath()}));
  const ListedFile file = GetValue(ListFilesOfServer(*monitor, 1)).at(0);
  ASSERT_TRUE(IsOk(client.Open("/.stripeflow-drain-1-notes", kCreate)));

  const auto repeat_migration = [&](std::uint64_t copied_size) {
    if (copied_size < data.size()) return Status();
    EXPECT_EQ(GetValue(client.ListDirectory("/")).size(), 3);
    EXPECT_THAT(Drain(cluster, {"1", "--migrate", "--keep"})["files"], ::testing::IsEmpty());
    EXPECT_EQ(GetValue(client.ListDirectory("/")).size(), 2);
    return Status();
  };
  EXPECT_TRUE(IsOk(MigrateFile(*monitor, *file_system, 1, file, repeat_migration)));
  EXPECT_TRUE(ReadFile(client, "/file") == data);
  EXPECT_THAT(GetValue(client.Stat("/.stripeflow-drain-1-notes")).servers, Not(Contains(1)));
}

TEST(MonitoringTest, TopAndDoctorNameAStoppedServer) {
  const TestCluster cluster({"--servers", "3"});
  EXPECT_TRUE(IsOk(cluster.Run({"doctor"})));
  cluster.Kill(Server(2));
  const CommandResult doctor = cluster.Run({"doctor"});
  EXPECT_TRUE(FailsWith(doctor, "1 of"));
  EXPECT_THAT(doctor.output, ::testing::ContainsRegex("error +server-2"));
  EXPECT_THAT(cluster.Run({"top", "-n", "1", "--interval", "100ms"}).output,
              ::testing::ContainsRegex("NOTES\n +2  unreachable"));
  EXPECT_THAT(cluster.Run({"cluster", "status"}).output, HasSubstr("2 of 3 servers are healthy"));
}

TEST(MonitoringTest, DoctorWarnsOfADeadEtcdMember) {
  const TestCluster cluster({"--servers", "1", "--etcd-members", "3"});
  cluster.Kill(Etcd(1));
  EXPECT_TRUE(WaitUntil([&] {
    return ::testing::Value(cluster.Run({"doctor"}).output,
                            ::testing::ContainsRegex("warning +etcd +the member at"));
  }));
}

TEST(MonitoringTest, DoctorWarnsOfACapacityAboveTheFileSystemsSize) {
  const TestCluster cluster({"--servers", "1"});
  EXPECT_THAT(cluster.Run({"doctor"}).output, ::testing::ContainsRegex("ok +capacity"));
  cluster.Up({"--capacity", "1PB"});
  EXPECT_THAT(cluster.Run({"doctor"}).output, ::testing::ContainsRegex("warning +capacity"));
}

TEST(MonitoringTest, TopShowsTheWriteRate) {
  const TestCluster cluster({"--servers", "1"});
  const auto bench = cluster.Spawn({"bench", "--processes", "1", "--transfer-size", "100"});
  EXPECT_TRUE(WaitUntil([&] {
    const CommandResult top = cluster.Run({"top", "-n", "1", "--interval", "200ms", "--json"});
    return ParseJsonOutput(top)["servers"][0]["write_mib_per_s"] > 0;
  }));
}

}  // namespace
}  // namespace stripeflow::test
