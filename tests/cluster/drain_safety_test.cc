#include "cluster/drain.h"
#include "cluster/evacuation.h"
#include "cluster/migration_steps.h"
#include "support/test_cluster.h"

// A drain that cannot finish is refused or undone, and its files stay writable.
namespace stripeflow::test {
namespace {

using ::testing::Contains;

constexpr OpenOptions kCreate = {.can_write = true, .creates = true};

class DrainSafetyTest : public ::testing::Test {
 protected:
  // Starts three servers, and writes `data_` to "/file".
  void StartCluster(Arguments arguments) {
    arguments.insert(arguments.end(), {"--servers", "3"});
    cluster_.emplace(arguments);
    client_ = cluster_->Connect({.timeout = 30s});
    monitor_ = GetValue(ClusterMonitor::Create(cluster_->GetConfigPath()));
    file_ = GetValue(client_->Open("/file", kCreate));
    ASSERT_TRUE(IsOk(file_->Write(0, data_)));
  }

  CommandResult RunDrain(const char* server_id, const char* flag = "--migrate") const {
    return cluster_->Run({"server", "drain", "--id", server_id, flag});
  }

  // Migrates the file, and calls `on_copy` once while it is sealed.
  Status MigrateWithCallback(const std::function<Status()>& on_copy) const {
    const auto file_system =
        GetValue(ConnectClusterFileSystem({.config_path = cluster_->GetConfigPath()}));
    return MigrateFile(*monitor_, *file_system, 1, GetValue(ListFilesOfServer(*monitor_, 1)).at(0),
                       [&](std::uint64_t /*copied_size*/) { return on_copy(); });
  }

  void ExpectOnlyFileHasData() const {
    EXPECT_EQ(GetValue(client_->ListDirectory("/")).size(), 1);
    ByteVector actual(data_.size());
    EXPECT_TRUE(IsOk(GetValue(client_->Open("/file")).Read(0, actual)));
    EXPECT_TRUE(actual == data_);
  }

  ByteVector data_ = GenerateBytes(2 * kMiB, 1);  // One block of a copy.
  std::optional<TestCluster> cluster_;
  std::optional<Client> client_;
  std::unique_ptr<ClusterMonitor> monitor_;
  std::optional<File> file_;
};

TEST_F(DrainSafetyTest, AFailedMigrationUnsealsItsFile) {
  StartCluster({});
  EXPECT_EQ(MigrateWithCallback([] { return Status(EIO, "injected"); }).code(), EIO);
  EXPECT_TRUE(IsOk(file_->Write(0, data_)));
  ExpectOnlyFileHasData();
}

TEST_F(DrainSafetyTest, AFileKeepsThreeDomainsIfTheClusterHasThem) {
  StartCluster({});
  cluster_->Up({"--servers", "4"});
  ASSERT_TRUE(IsOk(RunDrain("2")));
  EXPECT_THAT(GetValue(client_->Stat("/file")).servers, ::testing::UnorderedElementsAre(0, 1, 3));
  ExpectOnlyFileHasData();
}

TEST_F(DrainSafetyTest, ACancelledMigrationUnsealsItsFileAndCannotReplaceIt) {
  StartCluster({"--redundancy", "none"});
  const Status status = MigrateWithCallback([&] {
    EXPECT_EQ(file_->Write(0, data_).code(), EROFS);
    // The cancellation does not find the renamed copy, so only its fence stops the replacement.
    const std::string copy_path = "/" + GetValue(client_->ListDirectory("/")).at(0).name;
    EXPECT_TRUE(IsOk(client_->Rename(copy_path, "/renamed")));
    EXPECT_TRUE(IsOk(RunDrain("1", "--cancel")));
    EXPECT_TRUE(IsOk(client_->Rename("/renamed", copy_path)));
    data_ = GenerateBytes(data_.size(), 2);
    return file_->Write(0, data_);
  });
  EXPECT_EQ(status.code(), EAGAIN);
  ExpectOnlyFileHasData();
  cluster_->Down();
  cluster_->Up();
  EXPECT_TRUE(IsOk(file_->Write(0, data_)));
}

TEST_F(DrainSafetyTest, ARefusedWriteReadsTheSameBeforeAndAfterTheReplacement) {
  StartCluster({"--redundancy", "none"});
  for (const bool restarts_server : {true, false}) {
    const Status status = MigrateWithCallback([&] {
      if (restarts_server) {
        cluster_->Stop(Server(GetValue(client_->Stat("/file")).servers.at(0)));
        cluster_->Up();
      }
      // A restarted server may have unsealed the file.
      const Status write_status = file_->Write(0, GenerateBytes(100, 2 + restarts_server));
      EXPECT_TRUE(restarts_server || write_status.code() == EROFS);
      return file_->Read(0, data_).status();
    });
    EXPECT_EQ(status.code(), restarts_server ? EAGAIN : 0);
    ExpectOnlyFileHasData();
    cluster_->WaitUntilHealthy();
  }
}

TEST_F(DrainSafetyTest, TheServersUnsealTheFileOfAKilledMigration) {
  StartCluster({});
  for (const bool restarts_cluster : {false, true}) {
    auto drain_monitor = GetValue(ClusterMonitor::Create(cluster_->GetConfigPath()));
    const FileInfo original = GetValue(monitor_->CallMeta(LookupRequest{{.path = "/file"}}, 1min));
    const FileInfo fenced =
        GetValue(monitor_->CallMeta(FenceMigrationsRequest{GetEntryVersion(original)}, 1min));
    const MigrationState seal(MakeSealSequence(fenced.entry_revision));
    ASSERT_TRUE(IsOk(UpdateMigration(*drain_monitor, fenced, seal)));
    EXPECT_EQ(file_->Write(0, data_).code(), EROFS);
    ASSERT_TRUE(IsOk(client_->Open("/copy", kCreate)));
    const FileInfo copy = GetValue(monitor_->CallMeta(LookupRequest{{.path = "/copy"}}, 1min));
    const RegisterCopyRequest registration{GetEntryVersion(fenced), GetEntryVersion(copy)};
    ASSERT_TRUE(IsOk(monitor_->CallMeta(registration, 1min)));
    if (restarts_cluster) {
      cluster_->Down();
      cluster_->Up();
    }
    drain_monitor.reset();
    if (restarts_cluster) {
      EXPECT_TRUE(IsOk(file_->Write(0, data_)));
    }
    EXPECT_TRUE(WaitUntil([&] { return file_->Write(0, data_).ok(); }));
    EXPECT_GT(GetValue(LookUpFile(*monitor_, fenced.id)).entry_revision, fenced.entry_revision);
    ExpectOnlyFileHasData();
  }
}

TEST_F(DrainSafetyTest, AReadAbortsAMigrationThatStallsBeforeItsReplacement) {
  StartCluster({});
  const FileInfo original = GetValue(monitor_->CallMeta(LookupRequest{{.path = "/file"}}, 1min));
  const FileInfo fenced =
      GetValue(monitor_->CallMeta(FenceMigrationsRequest{GetEntryVersion(original)}, 1min));
  const MigrationState seal(MakeSealSequence(fenced.entry_revision));
  ASSERT_TRUE(IsOk(UpdateMigration(*monitor_, fenced, seal, /*suspends_reads=*/true)));
  ByteVector data(data_.size());
  ASSERT_TRUE(IsOk(file_->Read(0, data)));
  EXPECT_TRUE(data == data_);
  EXPECT_GT(GetValue(LookUpFile(*monitor_, fenced.id)).entry_revision, fenced.entry_revision);
}

TEST_F(DrainSafetyTest, ACopyHasATruncateThatTheServersHadNotApplied) {
  StartCluster({"--redundancy", "none"});
  // A heartbeat may bring the truncate to a server before the seal, so one round is not enough.
  for (std::uint64_t size = 3 * kMiB; size <= 5 * kMiB; size += kMiB) {
    const FileInfo file = GetValue(monitor_->CallMeta(LookupRequest{{.path = "/file"}}, 1min));
    const TruncateRequest truncate{
        .file = file.id,
        .expected_revision = file.last_truncate.revision,
        .size = size,
        .versions = std::vector<Version>(file.layout.servers.size()),
        .expected_fence_revision =
            GetValue(monitor_->CallMeta(TruncateStateRequest{file.id}, 1min)).fence_revision};
    ASSERT_TRUE(GetValue(monitor_->CallMeta(truncate, 1min)).is_committed);
    ASSERT_TRUE(IsOk(MigrateWithCallback([] { return Status(); })));
    EXPECT_EQ(GetValue(client_->Stat("/file")).size, size);
  }
}

TEST_F(DrainSafetyTest, TheLastServerOfOneOfTwoDomainsIsNotDrained) {
  StartCluster({"--failure-domains", "2"});
  EXPECT_TRUE(FailsWith(RunDrain("1"), "needs 2 failure domains"));
  EXPECT_TRUE(IsOk(file_->Write(0, data_)));
}

TEST_F(DrainSafetyTest, AShardDoesNotMoveWithoutRoomForMoreParityInItsServerSet) {
  StartCluster({"--capacity", "64MiB"});
  for (std::size_t index = 1; index < 30; ++index) {
    ASSERT_TRUE(IsOk(file_->Write(index * data_.size(), data_)));
  }
  cluster_->Up({"--servers", "5"});
  EXPECT_TRUE(FailsWith(RunDrain("0"), "would fill server"));
  EXPECT_TRUE(IsOk(file_->Write(0, data_)));
}

// Without that disk, new groups need less parity than the stored ones have.
TEST(DrainEstimateTest, ADiskOfTheLargestDomainIsDrained) {
  TestCluster cluster({"--servers", "13", "--failure-domains", "12", "--redundancy", "parity2"});
  Client client = cluster.Connect({.timeout = 30s});
  File file = GetValue(client.Open("/file", kCreate));
  ASSERT_TRUE(IsOk(file.Write(0, GenerateBytes(16 * kMiB, 1))));
  EXPECT_TRUE(IsOk(cluster.Run({"server", "drain", "--id", "0", "--migrate"})));
}

TEST_F(DrainSafetyTest, TheSecondOfTwoDrainsCopiesAFileThatWouldKeepOneDisk) {
  StartCluster({});
  ASSERT_TRUE(IsOk(RunDrain("1", "--keep")));
  const std::vector<ListedFile> files = GetValue(ListFilesOfServer(*monitor_, 1));
  const ClusterView view = GetValue(monitor_->CallMeta(GetClusterViewRequest(), 1min));
  ASSERT_TRUE(CanEvacuate(view, files.at(0).layout, 1));
  ASSERT_TRUE(IsOk(RunDrain("0")));

  const SetDrainingRequest delayed_request{
      .server = 1, .evacuates = true, .expected_view_revision = view.revision};
  ASSERT_EQ(monitor_->CallMeta(delayed_request, 1min).status().code(), kPreconditionError);
  const auto stop_waiting = [](const RebuildStatus&) { return Status(EINTR, "the move began"); };
  ASSERT_EQ(EvacuateServer(*monitor_, 1, files, stop_waiting).code(), EAGAIN);

  // With these servers, the first drain would have widened the file.
  cluster_->Up({"--servers", "5"});
  cluster_->WaitUntilHealthy();
  EXPECT_TRUE(IsOk(RunDrain("1")));
  EXPECT_THAT(GetValue(client_->Stat("/file")).servers, Contains(4));
  ExpectOnlyFileHasData();
  for (std::uint64_t offset = 0; offset < 3 * 64 * kKiB; offset += 64 * kKiB) {
    EXPECT_EQ(file_->Read(offset, MutableByteView(data_).first(1)).status().code(), ESTALE);
  }
  EXPECT_TRUE(IsOk(RunDrain("0")));
}

TEST_F(DrainSafetyTest, ADescriptorDoesNotWaitForARemovedServer) {
  StartCluster({"--redundancy", "none"});
  const std::string first_server = std::to_string(GetValue(client_->Stat("/file")).servers.at(0));
  ASSERT_TRUE(IsOk(RunDrain(first_server.c_str())));
  ByteVector bytes(1);
  EXPECT_EQ(file_->Read(0, bytes).status().code(), ESTALE);
  EXPECT_THAT(file_->Write(0, bytes).code(), ::testing::AnyOf(ESTALE, EROFS));
}

TEST_F(DrainSafetyTest, TheDrainOfARetiredServerCanBeRepeated) {
  StartCluster({});
  ASSERT_TRUE(IsOk(RunDrain("0")));
  EXPECT_TRUE(IsOk(RunDrain("0")));
}

}  // namespace
}  // namespace stripeflow::test
