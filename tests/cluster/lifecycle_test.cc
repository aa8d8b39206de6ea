#include <csignal>
#include <filesystem>
#include <future>
#include <set>
#include <sstream>

#include "base/text_file.h"
#include "cluster/migration_steps.h"
#include "config/client_config.h"
#include "net/tcp_network.h"
#include "support/test_cluster.h"
#include "tools/file_tree.h"

namespace stripeflow::test {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

const Arguments kWritePhase = {"bench", "--phase",      "write", "--processes",
                               "4",     "--total-size", "8MiB"};
const Arguments kReadPhase = {"bench", "--phase", "read", "--processes", "3"};

// Leaves the cluster stopped.
void BackUpEtcd(const TestCluster& cluster) {
  cluster.Down();
  ASSERT_TRUE(IsOk(RunCommand(
      {"cp", "-a", cluster.GetDataDirectory(Etcd(0)), cluster.GetScratchPath("backup")})));
}

void RestoreEtcd(const TestCluster& cluster) {
  cluster.Down();
  cluster.WipeDisk(Etcd(0));
  std::filesystem::rename(cluster.GetScratchPath("backup"), cluster.GetDataDirectory(Etcd(0)));
  // Every process has restarted, so only the servers' disks know the later revisions.
  const auto up = cluster.Spawn({"cluster", "up", "--dir", cluster.directory().path()});
  ASSERT_TRUE(WaitUntil(
      [&] { return cluster.ReadLog(Meta(0)).find("etcd was rolled back") != std::string::npos; }));
  ASSERT_TRUE(IsOk(cluster.Run({"etcd", "accept-restore"})));
  cluster.Up();
}

TEST(LifecycleTest, StatusListsEachServerAndUpRestartsOnlyTheStoppedOnes) {
  const TestCluster cluster({"--servers", "3"});
  const nlohmann::json before = cluster.GetStatus()["servers"];
  ASSERT_EQ(before.size(), 3U);
  for (std::uint32_t id = 0; id < 3; ++id) {
    EXPECT_EQ(before[id]["id"], id);
    EXPECT_EQ(before[id]["state"], "healthy");
    EXPECT_EQ(before[id]["pid"], cluster.FindPid(Server(id)).value());
    EXPECT_TRUE(std::filesystem::is_directory(before[id]["data_directory"].get<std::string>()));
  }
  cluster.Kill(Server(1));
  cluster.Pause(Server(2));
  const nlohmann::json during = cluster.GetStatus()["servers"];
  EXPECT_EQ(during[1]["state"], "stopped");
  EXPECT_TRUE(during[1]["pid"].is_null());
  EXPECT_EQ(during[2]["state"], "unreachable");

  cluster.Resume(Server(2));
  cluster.Up();
  cluster.WaitUntilHealthy();
  const nlohmann::json after = cluster.GetStatus()["servers"];
  EXPECT_EQ(after[0]["pid"], before[0]["pid"]);
  EXPECT_NE(after[1]["pid"], before[1]["pid"]);
}

TEST(LifecycleTest, DataSurvivesKillingEveryProcess) {
  const TestCluster cluster({"--servers", "3"});
  ASSERT_TRUE(IsOk(cluster.Run(kWritePhase)));
  // The processes may still be exiting when `cluster up` first looks at them.
  for (const ProcessName name : {Server(0), Server(1), Server(2), Meta(0), Etcd(0)}) {
    ASSERT_EQ(::kill(cluster.FindPid(name).value(), SIGKILL), 0);
  }
  cluster.Up();
  EXPECT_TRUE(IsOk(cluster.Run(kReadPhase)));
}

TEST(LifecycleTest, UpRefusesACapacityThatIsTooSmallForTheExistingLogs) {
  const TestCluster cluster({"--servers", "1"});
  EXPECT_TRUE(FailsWith(cluster.TryUp({"--capacity", "32MiB"}), "below the minimum"));
  cluster.Down();
  EXPECT_TRUE(IsOk(cluster.TryUp()));
}

TEST(LifecycleTest, UpAcceptsTheDefaultValuesOfFixedSettings) {
  const TestCluster cluster({"--servers", "1"});
  EXPECT_TRUE(IsOk(cluster.TryUp({"--chunk-size", "64KiB", "--version-lifetime", "15min"})));
}

TEST(LifecycleTest, AStoppedClusterRestartsAlthoughItsPortIsTaken) {
  const TestCluster cluster({"--servers", "1"});
  ASSERT_TRUE(IsOk(cluster.Run(kWritePhase)));
  cluster.Down();
  cluster.Down();
  EXPECT_EQ(cluster.GetStatus()["servers"][0]["state"], "stopped");
  const auto loop = GetValue(EpollLoop::Create());
  const auto network = CreateTcpNetwork(*loop);
  const std::string address = GetValue(LoadClientConfig(cluster.GetConfigPath())).meta_addresses[0];
  const auto listener = GetValue(network->Listen(address, [](std::unique_ptr<Socket>) {}));
  cluster.Up();
  EXPECT_TRUE(IsOk(cluster.Run(kReadPhase)));
}

TEST(LifecycleTest, ServersRejoinAfterEtcdIsRestoredFromAnOlderBackup) {
  const TestCluster cluster({"--servers", "2"});
  ASSERT_TRUE(IsOk(cluster.Run(kWritePhase)));
  BackUpEtcd(cluster);
  // Idle incarnations leave no record in the log, only in the superblock.
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    cluster.Up();
    cluster.Down();
  }
  RestoreEtcd(cluster);
  EXPECT_TRUE(IsOk(cluster.Run(kReadPhase)));
  EXPECT_TRUE(IsOk(cluster.Run({"bench", "--total-size", "16MiB"})));
}

TEST(LifecycleTest, ADamagedEtcdProgressIsNoEvidenceOfARollback) {
  const TestCluster cluster({"--servers", "2"});
  ASSERT_TRUE(IsOk(cluster.Run({"mkdir", "sf:/first"})));
  cluster.Stop(Server(1));
  const std::string path = cluster.GetDataDirectory(Server(1)) + "/etcd_position";
  std::string text = GetValue(ReadTextFile(path));
  std::istringstream fields(text);
  std::string field;
  for (int index = 0; index < 8; ++index) fields >> field;
  // The last digit of the writer id.
  text.at(static_cast<std::size_t>(fields.tellg()) - 1) ^= 1;
  ASSERT_TRUE(IsOk(WriteTextFile(path, text)));
  cluster.Up();
  EXPECT_TRUE(IsOk(cluster.Run({"mkdir", "sf:/second"})));
}

TEST(LifecycleTest, ACancelledDrainRemovesItsCopiesBeforeItWaitsForAStoppedServer) {
  const TestCluster cluster({"--servers", "3", "--redundancy", "none"});
  const Client client = cluster.Connect();
  const std::string path = "/" + MakeTemporaryName(GetCopyTag(0));
  GetValue(client.Open(path, {.can_write = true, .creates = true}));
  cluster.Stop(Server(1));
  const auto cancellation = cluster.Spawn({"server", "drain", "--id", "0", "--cancel"});
  EXPECT_TRUE(WaitUntil([&] { return GetValue(client.ListDirectory("/")).empty(); }));
  cluster.Up();
  EXPECT_TRUE(IsOk(cancellation->Wait()));
}

TEST(LifecycleTest, AReplacedHostExitsForGoodBesideItsReplacement) {
  const TestCluster cluster({"--servers", "3", "--lease-duration", "5s"});
  const std::string old_directory = cluster.GetScratchPath("old");
  cluster.Stop(Server(2));
  std::filesystem::rename(cluster.GetDataDirectory(Server(2)), old_directory);
  cluster.Up();
  cluster.WaitUntilHealthy();
  const CommandResult result =
      cluster.Run({"server", "--config", cluster.directory().GetPath("server-2.toml"),
                   "--data-directory", old_directory, "--listen", "127.0.0.1:0"});
  EXPECT_THAT(result.error_output, ::testing::HasSubstr("was replaced by the process at"));
  EXPECT_EQ(result.exit_status, 3);
}

TEST(LifecycleTest, OnlyTheOperatorReturnsAnIdToAReplacedHostAfterAFailover) {
  const TestCluster cluster({"--servers", "4", "--lease-duration", "5s"});
  ASSERT_TRUE(IsOk(cluster.Run(kWritePhase)));
  const std::string old_directory = cluster.GetScratchPath("old");
  cluster.Stop(Server(2));
  std::filesystem::rename(cluster.GetDataDirectory(Server(2)), old_directory);
  cluster.Up();
  cluster.WaitUntilHealthy();
  cluster.Kill(Server(2));
  ASSERT_TRUE(
      WaitUntil([&] { return cluster.GetStatus()["servers"][2]["state"] == "failed-over"; }));

  Arguments arguments = {
      "server",           "--config",    cluster.directory().GetPath("server-2.toml"),
      "--data-directory", old_directory, "--listen",
      "127.0.0.2:0"};
  const CommandResult result = cluster.Run(arguments);
  EXPECT_THAT(result.error_output, HasSubstr("was replaced by the process at 127.0.0.1:"));
  ASSERT_EQ(result.exit_status, 3);

  arguments.insert(arguments.begin() + 1, "replace");
  const auto server = cluster.Spawn(arguments);
  const auto monitor = GetValue(ClusterMonitor::Create(cluster.GetConfigPath()));
  EXPECT_TRUE(WaitUntil([&] {
    const ClusterView view = GetValue(monitor->CallMeta(GetClusterViewRequest(), 1min));
    return view.FindServer(2)->HasLiveDisk() && !view.FindServer(2)->needs_repair;
  }));
  EXPECT_TRUE(IsOk(cluster.Run(kReadPhase)));
}

TEST(LifecycleTest, UpRefusesToStartWithoutTheDisks) {
  const TestCluster cluster({"--servers", "3"});
  ASSERT_TRUE(IsOk(cluster.Run(kWritePhase)));
  cluster.Down();
  const std::array paths = {cluster.GetDataDirectory(Server(0)),
                            cluster.GetDataDirectory(Server(2))};
  for (const std::string& path : paths) std::filesystem::rename(path, path + ".unmounted");
  EXPECT_FALSE(IsOk(cluster.TryUp({})));
  for (const std::string& path : paths) {
    ASSERT_FALSE(std::filesystem::exists(path));
    std::filesystem::rename(path + ".unmounted", path);
  }
  cluster.Up();
  EXPECT_TRUE(IsOk(cluster.Run(kReadPhase)));
}

TEST(LifecycleTest, AFileThatADrainHasCopiedIsRecoveredAfterARestore) {
  for (const auto& [redundancy, is_one_command] :
       {std::pair("none", false), std::pair("parity", false), std::pair("none", true)}) {
    SCOPED_TRACE(fmt::format("redundancy={} is_one_command={}", redundancy, is_one_command));
    const TestCluster cluster({"--servers", "4", "--redundancy", redundancy, "--failover", "off",
                               "--lease-duration", "5s"});
    const auto open_file = [&] {
      return GetValue(cluster.Connect().Open("/file", {.can_write = true, .creates = true}));
    };
    ASSERT_TRUE(IsOk(open_file().Write(0, GenerateBytes(kMiB, 1))));
    BackUpEtcd(cluster);
    cluster.Up();
    cluster.WaitUntilHealthy();
    ASSERT_TRUE(IsOk(cluster.Run({"server", "drain", "--id", "0", "--migrate", "--keep"})));
    ASSERT_TRUE(IsOk(cluster.Run({"server", "drain", "--id", "1", "--migrate", "--keep"})));
    const ByteVector expected = GenerateBytes(kMiB / 2, 2);
    // A truncate returns only after the servers have applied the earlier deletions.
    ASSERT_TRUE(IsOk(open_file().Truncate(0)));
    ASSERT_TRUE(IsOk(open_file().Write(0, expected)));
    RestoreEtcd(cluster);
    cluster.WaitUntilHealthy();

    EXPECT_TRUE(FailsWith(cluster.Run({"reclaim", "--delete"}), "--recover-copies"));
    EXPECT_TRUE(
        FailsWith(cluster.Run({"server", "drain", "--id", "0", "--migrate"}), "--recover-copies"));
    if (is_one_command) {
      ASSERT_TRUE(IsOk(cluster.Run({"reclaim", "--recover-copies", "--delete"})));
    } else {
      ASSERT_TRUE(IsOk(cluster.Run({"reclaim", "--recover-copies"})));
      ASSERT_TRUE(IsOk(cluster.Run({"reclaim", "--delete"})));
    }
    ByteVector actual(kMiB);
    actual.resize(GetValue(open_file().Read(0, actual)));
    EXPECT_TRUE(actual == expected);
  }
}

TEST(LifecycleTest, AReclaimedFileIsDeletedOnServersWithoutItsRecords) {
  const TestCluster cluster({"--servers", "4", "--redundancy", "none", "--lease-duration", "5s"});
  const Client client = cluster.Connect();
  const auto open_file = [&](const char* path) {
    return GetValue(client.Open(path, {.can_write = true, .creates = true}));
  };
  BackUpEtcd(cluster);
  cluster.Up();
  const File file = open_file("/newer");
  const File empty_file = open_file("/empty");
  const ByteVector data = GenerateBytes(100, 1);
  ASSERT_TRUE(IsOk(file.Write(0, data)));
  RestoreEtcd(cluster);
  cluster.WaitUntilHealthy();
  ASSERT_TRUE(IsOk(cluster.Run({"reclaim", "--delete"})));
  // A truncate returns only after the servers have applied the earlier deletions.
  ASSERT_TRUE(IsOk(open_file("/other").Truncate(1)));
  for (std::uint64_t offset = 0; offset < kMiB; offset += 64 * kKiB) {
    EXPECT_EQ(file.Write(offset, data).code(), ESTALE) << "offset=" << offset;
  }
  // No server lists a file without records, so it ends with the rise of the watermarks. A write
  // before that would give it a record.
  EXPECT_TRUE(WaitUntil([&] { return empty_file.GetSize().status().code() == ESTALE; }));
  EXPECT_EQ(empty_file.Write(0, GenerateBytes(kMiB, 2)).code(), ESTALE);
}

// Leaves the servers as a drain does whose deletion of the original has not reached them.
TEST(LifecycleTest, ACopyIsRecoveredIfTheDeletionOfItsOriginalWasLostWithEtcd) {
  const TestCluster cluster({"--servers", "2", "--redundancy", "none", "--lease-duration", "5s"});
  const auto open_file = [&](const char* path) {
    return GetValue(cluster.Connect().Open(path, {.can_write = true, .creates = true}));
  };
  ASSERT_TRUE(IsOk(open_file("/file").Write(0, GenerateBytes(kMiB, 1))));
  const auto monitor = GetValue(ClusterMonitor::Create(cluster.GetConfigPath()));
  const FileInfo original = GetValue(monitor->CallMeta(LookupRequest{{.path = "/file"}}, 1min));
  // The recovery must wait for the expiry of this lock, which is in the backup.
  const FileLock lock{.mode = LockMode::kShared, .session = 1};
  ASSERT_TRUE(IsOk(monitor->CallMeta(OpenSessionRequest{lock.session}, 1min)));
  ASSERT_TRUE(IsOk(monitor->CallMeta(SetLockRequest{original.id, lock, 1}, 1min)));
  BackUpEtcd(cluster);
  cluster.Up();
  const ByteVector expected = GenerateBytes(kMiB, 2);
  ASSERT_TRUE(IsOk(open_file("/copy").Write(0, expected)));
  const FileInfo copy = GetValue(monitor->CallMeta(LookupRequest{{.path = "/copy"}}, 1min));
  const CopyOrigin origin{copy.entry_revision, {original.id}, copy.layout};
  ASSERT_TRUE(
      IsOk(UpdateMigration(*monitor, original, MigrationState(MakeSealSequence(origin.revision)))));
  ASSERT_TRUE(IsOk(UpdateMigration(*monitor, copy, MigrationState(0, origin))));
  RestoreEtcd(cluster);
  cluster.WaitUntilHealthy();

  const AbortMigrationRequest abort{original.id, MakeSealSequence(origin.revision)};
  EXPECT_EQ(monitor->CallMeta(abort, 1min).status().code(), EROFS);
  EXPECT_EQ(open_file("/file").Write(0, expected).code(), EROFS);
  EXPECT_TRUE(FailsWith(cluster.Run({"reclaim", "--delete"}), "--recover-copies"));
  ASSERT_TRUE(IsOk(cluster.Run({"reclaim", "--recover-copies"})));
  ByteVector actual(kMiB);
  ASSERT_TRUE(IsOk(open_file("/file").Read(0, actual)));
  EXPECT_TRUE(actual == expected);
}

// The deletion of the first of two copies has not reached the servers. With `is_in_backup`, the
// backup has that copy under its temporary name.
TEST(LifecycleTest, TheRecoveryOfACopyDeletesTheIntermediateOne) {
  for (const bool is_in_backup : {false, true}) {
    SCOPED_TRACE(is_in_backup);
    const TestCluster cluster({"--servers", "2", "--redundancy", "none", "--lease-duration", "5s"});
    const Client client = cluster.Connect();
    const auto open_file = [&](const std::string& path) {
      return GetValue(client.Open(path, {.can_write = true, .creates = true}));
    };
    const auto monitor = GetValue(ClusterMonitor::Create(cluster.GetConfigPath()));
    ByteVector data = GenerateBytes(kMiB, 1);
    const auto write_file = [&](const std::string& path) {
      EXPECT_TRUE(IsOk(open_file(path).Write(0, data)));
      return GetValue(monitor->CallMeta(LookupRequest{{.path = path}}, 1min));
    };
    const std::string intermediate_path = "/" + MakeTemporaryName(GetCopyTag(0));
    FileInfo source = write_file("/file");
    if (is_in_backup) write_file(intermediate_path);
    BackUpEtcd(cluster);
    cluster.Up();
    std::vector<FileId> originals;
    for (const FileInfo& copy : {write_file(intermediate_path), write_file("/latest")}) {
      originals.push_back(source.id);
      const CopyOrigin origin{copy.entry_revision, originals, copy.layout};
      const MigrationState seal(MakeSealSequence(origin.revision));
      ASSERT_TRUE(IsOk(UpdateMigration(*monitor, std::exchange(source, copy), seal)));
      ASSERT_TRUE(IsOk(UpdateMigration(*monitor, copy, MigrationState(0, origin))));
    }
    const File intermediate_file = open_file(intermediate_path);
    RestoreEtcd(cluster);
    cluster.WaitUntilHealthy();

    ASSERT_TRUE(IsOk(cluster.Run({"reclaim", "--recover-copies"})));
    ASSERT_TRUE(IsOk(open_file("/file").Write(0, GenerateBytes(kMiB, 2))));
    EXPECT_EQ(intermediate_file.Read(0, data).status().code(), ESTALE);
  }
}

TEST(LifecycleTest, TheRecoveryUnsealsAFileWhoseCopyWasUnfinished) {
  const TestCluster cluster({"--servers", "2", "--redundancy", "none", "--lease-duration", "5s"});
  const auto open_file = [&](const char* path) {
    return GetValue(cluster.Connect().Open(path, {.can_write = true, .creates = true}));
  };
  const FileId id = open_file("/file").id();
  BackUpEtcd(cluster);
  cluster.Up();
  ASSERT_TRUE(IsOk(open_file("/later").Write(0, AsBytes("text"))));
  const auto monitor = GetValue(ClusterMonitor::Create(cluster.GetConfigPath()));
  const FileInfo file = GetValue(LookUpFile(*monitor, id));
  const MigrationState seal(MakeSealSequence(file.entry_revision));
  ASSERT_TRUE(IsOk(UpdateMigration(*monitor, file, seal)));
  RestoreEtcd(cluster);
  cluster.WaitUntilHealthy();

  ASSERT_TRUE(IsOk(cluster.Run({"reclaim", "--recover-copies"})));
  EXPECT_TRUE(IsOk(open_file("/file").Write(0, AsBytes("text"))));
}

TEST(LifecycleTest, ARecoveredCopyReadsNoHolesFromADiskThatWasLostAfterTheRestore) {
  const TestCluster cluster({"--servers", "3", "--redundancy", "none", "--lease-duration", "5s"});
  const auto open_file = [&] {
    return GetValue(cluster.Connect().Open("/file", {.can_write = true, .creates = true}));
  };
  ByteVector data = GenerateBytes(kMiB, 1);
  ASSERT_TRUE(IsOk(open_file().Write(0, data)));
  BackUpEtcd(cluster);
  cluster.Up();
  cluster.WaitUntilHealthy();
  ASSERT_TRUE(IsOk(cluster.Run({"server", "drain", "--id", "0", "--migrate", "--keep"})));
  RestoreEtcd(cluster);
  cluster.Stop(Server(1));
  cluster.WipeDisk(Server(1));
  cluster.Up({"--accept-data-loss"});
  cluster.WaitUntilHealthy();
  auto recovery = std::async(std::launch::async, [&] {
    return cluster.Run({"reclaim", "--recover-copies"});
  });
  while (recovery.wait_for(1ms) != std::future_status::ready) {
    auto file = cluster.Connect().Open("/file", {});
    ASSERT_FALSE(file.ok() && file->Read(0, data).ok());
  }
  ASSERT_TRUE(IsOk(recovery.get()));
  EXPECT_EQ(open_file().Read(0, data).status().code(), EIO);
}

TEST(LifecycleTest, CopiesAreRecoveredWhileAServerIsAbsent) {
  const TestCluster cluster({"--servers", "4", "--lease-duration", "5s"});
  const ByteVector expected = GenerateBytes(kMiB, 1);
  const std::array paths = {"/moved", "/other"};
  for (const char* path : paths) {
    const File file = GetValue(cluster.Connect().Open(path, {.can_write = true, .creates = true}));
    ASSERT_TRUE(IsOk(file.Write(0, expected)));
  }
  BackUpEtcd(cluster);
  cluster.Up();
  cluster.WaitUntilHealthy();
  ASSERT_TRUE(IsOk(cluster.Run({"cp", "sf:/moved", "sf:/moved"})));
  RestoreEtcd(cluster);
  cluster.WaitUntilHealthy();
  cluster.Kill(Server(2));
  ASSERT_TRUE(
      WaitUntil([&] { return cluster.GetStatus()["servers"][2]["state"] == "failed-over"; }));

  const auto expect_intact_files = [&] {
    for (const char* path : paths) {
      ByteVector actual(kMiB);
      ASSERT_TRUE(IsOk(GetValue(cluster.Connect().Open(path, {})).Read(0, actual))) << path;
      EXPECT_TRUE(actual == expected) << path;
    }
  };
  EXPECT_EQ(ParseJsonOutput(cluster.Run({"reclaim", "--recover-copies", "--json"})),
            nlohmann::json({{"recovered_file_count", 1}}));
  expect_intact_files();
  cluster.Up();
  cluster.WaitUntilHealthy();
  expect_intact_files();
}

TEST(LifecycleTest, AServerIsNotRemovedWhileFilesOfANewerBackupAreKept) {
  const TestCluster cluster({"--servers", "3", "--redundancy", "none", "--lease-duration", "5s"});
  BackUpEtcd(cluster);
  cluster.Up();
  ASSERT_TRUE(IsOk(cluster.Run(kWritePhase)));
  RestoreEtcd(cluster);
  cluster.WaitUntilHealthy();
  const Arguments drain = {"server", "drain", "--id", "0", "--migrate"};
  EXPECT_TRUE(FailsWith(cluster.Run(drain), "reclaim --delete"));
  ASSERT_TRUE(IsOk(cluster.Run({"reclaim", "--delete"})));
  EXPECT_TRUE(IsOk(cluster.Run(drain)));
}

TEST(LifecycleTest, BackupSavesAValidSnapshotAndKeepsOnlyTheLatestOnes) {
  const TestCluster cluster({"--servers", "1"});
  const std::string directory = cluster.GetDataDirectory(Etcd(0)) + "-backups";
  std::filesystem::create_directory(directory);
  for (const char* name :
       {"notes", "stripeflow-etcd-20000101T000000Z.db.gz", "stripeflow-etcd-20010101T000000Z.db",
        "stripeflow-etcd-20020101T000000Z.db", "stripeflow-etcd-20030101T000000Z.db.part",
        "stripeflow-etcd-2004-renamed.db"}) {
    ASSERT_TRUE(IsOk(RunCommand({"touch", directory + "/" + name})));
  }
  ASSERT_TRUE(IsOk(cluster.Run(
      {"etcd", "backup", "--keep", "2", "--config", cluster.directory().GetConfigPath(Etcd(0))})));
  std::set<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    names.insert(entry.path().filename());
  }
  ASSERT_THAT(names, ::testing::ElementsAre("notes", "stripeflow-etcd-20000101T000000Z.db.gz",
                                            "stripeflow-etcd-20020101T000000Z.db",
                                            "stripeflow-etcd-2004-renamed.db", HasSubstr("Z.db")));
  EXPECT_TRUE(IsOk(RunCommand({"etcdctl", "snapshot", "restore", directory + "/" + *names.rbegin(),
                               "--data-dir", cluster.GetScratchPath("restored")})));
}

TEST(LifecycleTest, ABackupSortsAfterThoseFromAFastClock) {
  const TestCluster cluster({"--servers", "1"});
  const std::string directory = cluster.GetDataDirectory(Etcd(0)) + "-backups";
  const std::string old_path = directory + "/stripeflow-etcd-22001231T235959Z.db";
  std::filesystem::create_directory(directory);
  ASSERT_TRUE(IsOk(RunCommand({"touch", old_path})));
  ASSERT_TRUE(IsOk(cluster.Run(
      {"etcd", "backup", "--keep", "1", "--config", cluster.directory().GetConfigPath(Etcd(0))})));
  EXPECT_TRUE(std::filesystem::exists(directory + "/stripeflow-etcd-22010101T000000Z.db"));
  EXPECT_FALSE(std::filesystem::exists(old_path));
}

TEST(LifecycleTest, ReclaimFreesOnlyTheFilesThatARestoreRemoved) {
  const TestCluster cluster({"--servers", "2"});
  const auto get_used_size = [&] {
    return ParseJsonOutput(cluster.Run({"df", "--json"}))["used_bytes"].get<std::uint64_t>();
  };
  const auto count_unknown_files = [&] {
    return ParseJsonOutput(cluster.Run({"reclaim", "--json"}))["unknown_file_count"];
  };
  ASSERT_TRUE(IsOk(cluster.Run(kWritePhase)));
  const std::uint64_t used_size = get_used_size();
  BackUpEtcd(cluster);
  cluster.Up();
  ASSERT_TRUE(IsOk(GetValue(cluster.Connect().Open("/later", {.can_write = true, .creates = true}))
                       .Write(0, GenerateBytes(4 * kMiB, 1))));
  RestoreEtcd(cluster);

  EXPECT_EQ(count_unknown_files(), 1);
  EXPECT_GT(get_used_size(), used_size + 4 * kMiB);
  ASSERT_TRUE(IsOk(cluster.Run({"reclaim", "--delete"})));
  EXPECT_TRUE(WaitUntil([&] { return get_used_size() < used_size + kMiB; }));
  EXPECT_EQ(count_unknown_files(), 0);
  EXPECT_TRUE(IsOk(cluster.Run(kReadPhase)));
}

TEST(LifecycleTest, DownNeverSignalsAProcessThatReusesAPid) {
  const TestCluster cluster({"--servers", "1"});
  cluster.Kill(Server(0));
  Subprocess unrelated({"sleep", "600"});
  const std::string pid_path = cluster.directory().GetPidPath(Server(0));
  std::string record = GetValue(ReadTextFile(pid_path));
  record.replace(0, record.find('\n'), std::to_string(unrelated.pid()));
  ASSERT_TRUE(IsOk(WriteTextFile(pid_path, record)));
  cluster.Down();
  EXPECT_TRUE(unrelated.IsRunning());
}

TEST(LifecycleTest, DownInACopiedDirectoryLeavesTheOriginalRunning) {
  const TestCluster cluster({"--servers", "1"});
  const std::string copy_path = cluster.GetScratchPath("copy");
  std::filesystem::copy(cluster.directory().path(), copy_path, std::filesystem::copy_options::none);
  std::filesystem::copy(cluster.directory().GetPath("run"), copy_path + "/run");
  ASSERT_TRUE(IsOk(RunStripeflow({"cluster", "down", "--dir", copy_path})));
  EXPECT_TRUE(cluster.FindPid(Server(0)));
}

TEST(LifecycleTest, UpNamesTheCauseOfARefusedServerAndKeepsTheOthers) {
  const TestCluster cluster({"--servers", "2", "--redundancy", "none", "--lease-duration", "2s"});
  ASSERT_TRUE(IsOk(cluster.Run(kWritePhase)));
  cluster.Stop(Server(1));
  cluster.WipeDisk(Server(1));
  const CommandResult result = cluster.TryUp();
  EXPECT_TRUE(FailsWith(result, "server-1 exited: "));
  EXPECT_THAT(result.error_output, HasSubstr("disk"));
  EXPECT_TRUE(cluster.FindPid(Server(0)));
}

TEST(LifecycleTest, UpRefusesToChangeFixedSettings) {
  const TestCluster cluster({"--servers", "2"});
  EXPECT_TRUE(FailsWith(cluster.TryUp({"--redundancy", "none"}), "redundancy=parity"));
  EXPECT_TRUE(FailsWith(cluster.TryUp({"--servers", "1"}), "server drain"));
  EXPECT_TRUE(FailsWith(cluster.TryUp({"--etcd-members", "3"}), "etcd_members=1"));
  EXPECT_TRUE(IsOk(cluster.TryUp({"--servers", "2", "--redundancy", "parity"})));
}

TEST(LifecycleTest, AddedServersGetTheStoredCapacity) {
  const TestCluster cluster({"--servers", "2", "--capacity", "256MiB"});
  cluster.Up({"--servers", "3"});
  const nlohmann::json servers = cluster.GetStatus()["servers"];
  EXPECT_EQ(servers[2]["capacity_bytes"], servers[0]["capacity_bytes"]);
}

TEST(LifecycleTest, AbsurdValuesAreRefusedAndNotStored) {
  const TemporaryDirectory directory;
  for (const auto& [flag, value, error] :
       {std::tuple("--version-lifetime", "1ms", "version_lifetime=1ms"),
        {"--version-lifetime", "900h", "version_lifetime="},
        {"--lease-duration", "10h", "lease_duration="}}) {
    EXPECT_TRUE(
        FailsWith(RunStripeflow({"cluster", "up", "--dir", directory.path(), flag, value}), error));
  }
  const TestCluster cluster({"--servers", "1"});
  EXPECT_TRUE(FailsWith(cluster.TryUp({"--capacity", "1"}), "capacity=1 "));
  EXPECT_TRUE(FailsWith(cluster.TryUp({"--ring-depth", "1000"}), "ring_depth=1000"));
  EXPECT_TRUE(FailsWith(cluster.TryUp({"--pool-size", "1"}), "pool_size=1 "));
  EXPECT_TRUE(FailsWith(cluster.Run({"bench", "--processes", "1000000"}), "--processes 1000000"));
  EXPECT_TRUE(FailsWith(cluster.Run({"bench", "--transfer-size", "1TB", "--total-size", "1PB"}),
                        "this host's memory"));
  cluster.Down();
  EXPECT_TRUE(IsOk(cluster.TryUp()));
}

TEST(LifecycleTest, AFailedCreationLeavesNothingRunningAndCanBeRepeated) {
  const TemporaryDirectory directory;
  const Arguments up = {"cluster", "up", "--dir", directory.path(), "--servers", "2"};
  ASSERT_TRUE(IsOk(RunCommand({"touch", directory.GetPath("server-1")})));
  EXPECT_TRUE(FailsWith(RunStripeflow(up), "Not a directory"));
  EXPECT_THAT(RunCommand({"ps", "-eww", "-o", "args"}).output, Not(HasSubstr(directory.path())));
  EXPECT_TRUE(FailsWith(RunStripeflow(up, {"PATH=/nonexistent"}), "etcd-server"));
}

TEST(LifecycleTest, DisksHoldTheDataAndPathsMayContainAnyCharacter) {
  const TemporaryDirectory disks;
  const std::string first_disk = disks.GetPath("a \"b\" $c");
  const TestCluster cluster({"--disks", first_disk + ',' + disks.GetPath("second")});
  ASSERT_TRUE(IsOk(cluster.Run(kWritePhase)));
  const nlohmann::json servers = cluster.GetStatus()["servers"];
  ASSERT_EQ(servers.size(), 2U);
  EXPECT_THAT(servers[0]["data_directory"].get<std::string>(), ::testing::StartsWith(first_disk));
  EXPECT_GT(servers[0]["used_bytes"], 0);
}

TEST(LifecycleTest, ReplicatedMetadataSurvivesTheLossOfOneOfEach) {
  const TestCluster cluster({"--servers", "2", "--metas", "2", "--etcd-members", "3"});
  ASSERT_TRUE(IsOk(cluster.Run(kWritePhase)));
  cluster.Kill(Etcd(0));
  cluster.Kill(Meta(0));
  EXPECT_TRUE(IsOk(cluster.Run(kReadPhase)));
  cluster.Up();
  EXPECT_EQ(cluster.GetStatus()["metas"][0]["state"], "healthy");
}

}  // namespace
}  // namespace stripeflow::test
