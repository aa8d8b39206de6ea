#include <algorithm>
#include <cstring>

#include "base/crc32c.h"
#include "base/text_file.h"
#include "cluster/cluster_monitor.h"
#include "cluster/drain.h"
#include "cluster/evacuation.h"
#include "cluster_redundancy/disk_faults.h"
#include "cluster_redundancy/modeled_file.h"

namespace stripeflow::test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr std::size_t kUnitSize = 64 * kKiB;

// Returns the error code of reading one stripe unit. A successful read must have the right bytes.
int ReadUnit(const ModeledFile& file, std::size_t unit_index) {
  ByteVector actual(kUnitSize);
  const Result<std::uint64_t> size = file.file().Read(unit_index * kUnitSize, actual);
  if (size.ok()) {
    EXPECT_EQ(*size, kUnitSize);
    EXPECT_TRUE(std::ranges::equal(
        actual, ByteView(file.contents()).subspan(unit_index * kUnitSize, kUnitSize)));
  }
  return size.status().code();
}

// Damages one stripe unit at its home.
void FlipBitOfUnit(const TestCluster& cluster, const ModeledFile& file, std::size_t unit_index) {
  const FileAttributes attributes = GetValue(cluster.Connect().Stat(file.path()));
  const std::uint32_t home = attributes.servers[unit_index % attributes.stripe_count];
  cluster.Stop(Server(home));
  ASSERT_EQ(
      FlipBits(cluster, home, ByteView(file.contents()).subspan(unit_index * kUnitSize + 99, 32)),
      1);
  cluster.Up();
}

nlohmann::json RunScrub(const TestCluster& cluster) {
  return ParseJsonOutput(cluster.Run({"scrub", "--json"}));
}

void ExpectStatusAndDoctorNameDamage(const TestCluster& cluster) {
  EXPECT_THAT(cluster.Run({"cluster", "status"}).output,
              ::testing::ContainsRegex("PROBLEM damaged files: 1 .* sf:/file"));
  const CommandResult doctor = cluster.Run({"doctor"});
  EXPECT_TRUE(FailsWith(doctor, "checks failed"));
  EXPECT_THAT(doctor.output, ::testing::ContainsRegex("error +damaged files"));
}

// Damages a stripe unit, or its mirror, on each of `servers`.
// All `servers` restart, so that no pass that an earlier scrub has queued repairs the damage.
void FlipBitOfCopies(const TestCluster& cluster, const std::vector<std::uint32_t>& servers,
                     const std::vector<std::uint32_t>& damaged_servers, ByteView unit) {
  for (const std::uint32_t server : servers) cluster.Stop(Server(server));
  for (const std::uint32_t server : damaged_servers)
    EXPECT_GE(FlipBits(cluster, server, unit.first(32)), 1);
  for (const std::uint32_t server : servers) cluster.Start(Server(server));
  cluster.WaitUntilHealthy();
}

TEST(DamageTest, ScrubRepairsAndReportsTheDataOfADrainedServer) {
  const TestCluster cluster(GetClusterArguments(3));
  ModeledFile file(cluster.Connect(), "/file", 1, /*stripe_count=*/1);
  file.Write(0, 4 * kUnitSize);
  const std::vector<std::uint32_t> servers = GetValue(cluster.Connect().Stat("/file")).servers;
  ASSERT_TRUE(
      cluster.Run({"server", "drain", "--migrate", "--id", std::to_string(servers[0])}).ok());
  // Of the other two servers, one has the copy of a unit and one its mirror.
  const std::vector<std::uint32_t> remaining_servers = {servers[1], servers[2]};
  for (const std::uint32_t server : remaining_servers) {
    FlipBitOfCopies(cluster, remaining_servers, {server}, file.contents());
    ASSERT_EQ(ReadUnit(file, 3), 0);  // It waits for the acting owner.
    EXPECT_EQ(RunScrub(cluster)["repaired_count"], 1);
  }
  FlipBitOfCopies(cluster, remaining_servers, remaining_servers, file.contents());
  ASSERT_EQ(ReadUnit(file, 3), 0);
  EXPECT_TRUE(FailsWith(cluster.Run({"scrub"}), "data is lost"));
  EXPECT_THAT(ListDamagedPaths(cluster), ElementsAre("/file"));
  ExpectStatusAndDoctorNameDamage(cluster);
}

TEST(DamageTest, ADrainRepairsAChecksumErrorThatItsScrubHasMissed) {
  const TestCluster cluster(GetClusterArguments(4));
  ModeledFile file(cluster.Connect(), "/file", 1, /*stripe_count=*/2);
  file.Write(0, 2 * kUnitSize);
  FlipBitOfUnit(cluster, file, 0);
  const std::uint32_t drained = GetValue(cluster.Connect().Stat("/file")).servers[1];
  const SetDrainingRequest request{.server = drained, .evacuates = true};
  GetValue(GetValue(ClusterMonitor::Create(cluster.GetConfigPath()))->CallMeta(request, 1min));
  ASSERT_TRUE(WaitUntil([&] {
    return cluster.Run({"doctor"}).output.find("sf:/file has data") != std::string::npos;
  }));
  ASSERT_TRUE(IsOk(cluster.Run({"server", "drain", "--migrate", "--id", std::to_string(drained)})));
  EXPECT_TRUE(file.Verify(cluster.Connect()));
}

TEST(DamageTest, ADrainKeepsADeadServerThatItsRebuildCouldNotReplace) {
  Arguments arguments = GetClusterArguments(4);
  arguments.insert(arguments.end(), {"--rebuild-delay", "1s"});
  const TestCluster cluster(arguments);
  ModeledFile file(cluster.Connect(), "/file", 1, /*stripe_count=*/2);
  file.Write(0, 2 * kUnitSize);
  FlipBitOfUnit(cluster, file, 0);
  const std::uint32_t dead_server = GetValue(cluster.Connect().Stat("/file")).servers[1];
  cluster.Kill(Server(dead_server));
  ASSERT_TRUE(WaitUntil(
      [&] { return cluster.GetStatus()["servers"][dead_server]["state"] == "rebuilt"; }, 5min));
  EXPECT_TRUE(
      FailsWith(cluster.Run({"server", "drain", "--migrate", "--id", std::to_string(dead_server)}),
                "cannot be rebuilt without the disk"));
  cluster.Up();
  cluster.WaitUntilHealthy();
  EXPECT_TRUE(file.Verify(cluster.Connect()));
}

using DamagedDrainTest = ::testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(BeforeAndAfterScrub, DamagedDrainTest, ::testing::Bool());

TEST_P(DamagedDrainTest, ADrainKeepsTheParityThatTheDiskOfARebuiltServerNeeds) {
  constexpr int kServerCount = 5;
  Arguments arguments = GetClusterArguments(kServerCount, "parity", 128 * kMiB);
  arguments.insert(arguments.end(), {"--rebuild-delay", "1s"});
  const bool is_damaged_after_scrub = GetParam();
  const TestCluster cluster(arguments);
  ModeledFile file(cluster.Connect(), "/file", 1, /*stripe_count=*/2);
  file.Write(0, 2 * kUnitSize);
  const std::vector<std::uint32_t> servers = GetValue(cluster.Connect().Stat("/file")).servers;
  ByteVector parity(32);
  for (std::size_t index = 0; index < parity.size(); ++index)
    parity[index] = file.contents()[index] ^ file.contents()[kUnitSize + index];
  const auto holder = std::ranges::find_if(servers, [&](std::uint32_t server) {
    const std::string path = cluster.GetDataDirectory(Server(server)) + "/log";
    return GetValue(ReadTextFile(path, kGiB)).find(AsString(parity)) != std::string::npos;
  });
  ASSERT_NE(holder, servers.end());
  const auto damage_file = [&] {
    FlipBitOfUnit(cluster, file, 0);
    cluster.WaitUntilHealthy();
    cluster.Kill(Server(servers[1]));
    EXPECT_TRUE(WaitUntil(
        [&] { return cluster.GetStatus()["servers"][servers[1]]["state"] == "rebuilt"; }, 5min));
  };
  if (!is_damaged_after_scrub) damage_file();
  int page_count = 0;
  const auto on_progress = [&](const RebuildStatus& /*rebuild*/) {
    // The scrub of each other server has one page.
    if (++page_count == kServerCount - 1 && is_damaged_after_scrub) damage_file();
    return Status();
  };
  const auto monitor = GetValue(ClusterMonitor::Create(cluster.GetConfigPath()));
  GetValue(monitor->CallMeta(SetDrainingRequest{*holder, true}, 1min));
  const std::vector<ListedFile> files = GetValue(ListFilesOfServer(*monitor, *holder));
  EXPECT_THAT(EvacuateServer(*monitor, *holder, files, on_progress).message(),
              ::testing::HasSubstr("a damaged file may need"));
  cluster.Up();
  cluster.WaitUntilHealthy();
  EXPECT_TRUE(file.Verify(cluster.Connect()));
}

TEST(DamageTest, ADrainKeepsARebuiltServerWhileAnotherCannotBeScrubbed) {
  Arguments arguments = GetClusterArguments(5);
  arguments.insert(arguments.end(), {"--rebuild-delay", "1s"});
  const TestCluster cluster(arguments);
  ModeledFile file(cluster.Connect(), "/file", 1);
  file.Write(0, 1 * kMiB);
  cluster.Kill(Server(0));
  ASSERT_TRUE(WaitUntil([&] { return cluster.GetStatus()["servers"][0]["state"] == "rebuilt"; }));
  // Neither fails over, so neither is rebuilt.
  cluster.Kill(Server(1));
  cluster.Kill(Server(2));
  const auto monitor = GetValue(ClusterMonitor::Create(cluster.GetConfigPath()));
  ASSERT_TRUE(WaitUntil([&] {
    return !GetValue(monitor->CallMeta(GetClusterViewRequest(), 1min)).FindServer(1)->is_live;
  }));
  EXPECT_TRUE(FailsWith(cluster.Run({"server", "drain", "--migrate", "--id", "0"}),
                        "server 1 is unreachable"));
}

TEST(DamageTest, ADrainRepairsTheOtherDisksBeforeItGivesOneUp) {
  const TestCluster cluster(GetClusterArguments(4));
  ModeledFile file(cluster.Connect(), "/file", 1, /*stripe_count=*/2);
  file.Write(0, 2 * kUnitSize);
  FlipBitOfUnit(cluster, file, 0);
  const std::uint32_t drained = GetValue(cluster.Connect().Stat("/file")).servers[1];
  ASSERT_TRUE(IsOk(cluster.Run({"server", "drain", "--migrate", "--id", std::to_string(drained)})));
  EXPECT_TRUE(file.Verify(cluster.Connect()));
}

TEST(DamageTest, ScrubFailsWhileADiskIsAbsent) {
  const TestCluster cluster(GetClusterArguments(3));
  ModeledFile file(cluster.Connect(), "/file", 1);
  file.Write(0, 1 * kMiB);
  cluster.Kill(Server(1));
  ASSERT_TRUE(file.Verify(cluster.Connect()));  // It waits for the failover.
  EXPECT_TRUE(FailsWith(cluster.Run({"scrub"}), "the disk of server=1 is absent"));
}

TEST(DamageTest, ScrubFailsUntilAFileWithoutSurvivingRecordsIsRewritten) {
  const TestCluster cluster(GetClusterArguments(2));
  ModeledFile file(cluster.Connect(), "/file", 1);
  file.Write(0, 4 * kUnitSize);
  EmptyDisks(cluster, {0, 1});
  cluster.WaitUntilHealthy();
  EXPECT_TRUE(FailsWith(cluster.Run({"scrub"}), "data is lost"));
  file.Truncate(4 * kUnitSize);
  file.Write(0, 4 * kUnitSize - 1);
  EXPECT_TRUE(FailsWith(cluster.Run({"scrub"}), "data is lost"));
  file.Write(4 * kUnitSize - 1, 1);
  EXPECT_EQ(RunScrub(cluster)["damaged_file_count"], 0);
}

TEST(DamageTest, LostDataWithTheChecksumOfZerosIsNotReadAsZeros) {
  const TestCluster cluster(GetClusterArguments(2));
  const ModeledFile file(cluster.Connect(), "/file", 1);
  // Without the inversions, the checksum of data that ends with its own checksum is 0.
  ByteVector data(kUnitSize);
  for (std::size_t index = 0; index < 32; ++index)
    data[index] = static_cast<std::byte>(7 * index + 1);
  const std::uint32_t crc = ~ComputeCrc32c(ByteView(data).first(kUnitSize - 4), UINT32_MAX);
  std::memcpy(&data[kUnitSize - 4], &crc, 4);
  ASSERT_EQ(ComputeCrc32c(data), ComputeCrc32c(ByteVector(kUnitSize)));
  ASSERT_TRUE(IsOk(file.file().Write(0, data)));
  const std::vector<std::uint32_t> servers = GetValue(cluster.Connect().Stat("/file")).servers;
  FlipBitOfCopies(cluster, {servers[0]}, {servers[0]}, data);
  EmptyDisks(cluster, {servers[1]});
  cluster.WaitUntilHealthy();
  EXPECT_EQ(file.file().Read(0, data).status().code(), EIO);
}

TEST(DamageTest, ReadRepairsFlippedBit) {
  const TestCluster cluster(GetClusterArguments(4));
  ModeledFile file(cluster.Connect(), "/file", 1);
  file.Write(0, 4 * kMiB);
  FlipBitOfUnit(cluster, file, 5);
  EXPECT_TRUE(file.Verify(cluster.Connect()));
  EXPECT_GT(SumServerField(cluster, "checksum_error_count"), 0);
  EXPECT_EQ(RunScrub(cluster)["repaired_count"], 0);
}

TEST(DamageTest, ScrubRepairsDataAndParity) {
  const TestCluster cluster(GetClusterArguments(2));
  ModeledFile file(cluster.Connect(), "/file", 1);
  file.Write(0, 4 * kMiB);
  // With two servers, parity is a copy: each server has one of these units as data, one as parity.
  cluster.Stop(Server(0));
  for (const std::size_t unit_index : {6, 7}) {
    ASSERT_EQ(FlipBits(cluster, 0, ByteView(file.contents()).subspan(unit_index * kUnitSize, 32)),
              1);
  }
  cluster.Up();
  const nlohmann::json report = RunScrub(cluster);
  EXPECT_EQ(report["repaired_count"], 2);
  EXPECT_EQ(report["verified_bytes"], 8 * kMiB);
  EXPECT_EQ(RunScrub(cluster)["repaired_count"], 0);
  EmptyDisks(cluster, {1});
  EXPECT_TRUE(file.Verify(cluster.Connect()));
}

TEST(DamageTest, LostFragmentStaysAnErrorAcrossLaterDiskLosses) {
  const TestCluster cluster(GetClusterArguments(2));
  const Client client = cluster.Connect();
  ModeledFile file(client, "/file", 1);
  file.Write(0, 1 * kMiB);
  const std::vector<std::uint32_t> servers = GetValue(client.Stat("/file")).servers;
  FlipBitOfUnit(cluster, file, 4);
  for (const std::uint32_t server : {servers[1], servers[0]}) {
    EmptyDisks(cluster, {server});
    cluster.WaitUntilHealthy();
    for (std::size_t index = 0; index < 16; ++index) {
      EXPECT_EQ(ReadUnit(file, index), index == 4 ? EIO : 0) << index;
    }
    EXPECT_THAT(ListDamagedPaths(cluster), ElementsAre("/file"));
  }
}

TEST(DamageTest, FlippedBitWithoutParityFailsOnlyItsRangeUntilOverwritten) {
  const TestCluster cluster(GetClusterArguments(2, "none"));
  ModeledFile file(cluster.Connect(), "/file", 1);
  file.Write(0, 1 * kMiB);
  FlipBitOfUnit(cluster, file, 5);
  EXPECT_THAT(cluster.GetStatus()["problems"], IsEmpty());
  EXPECT_TRUE(FailsWith(cluster.Run({"scrub"}), "data is lost"));
  ExpectStatusAndDoctorNameDamage(cluster);
  EXPECT_THAT(ListDamagedPaths(cluster), ElementsAre("/file"));
  for (std::size_t index = 0; index < 16; ++index) {
    EXPECT_EQ(ReadUnit(file, index), index == 5 ? EIO : 0);
  }
  file.Write(5 * kUnitSize, kUnitSize);
  EXPECT_TRUE(file.Verify(cluster.Connect()));
  EXPECT_THAT(ListDamagedPaths(cluster), IsEmpty());
}

TEST(DamageTest, DoubleLossFailsAffectedRangesAndNothingElse) {
  const TestCluster cluster(GetClusterArguments(5));
  const Client client = cluster.Connect();
  ModeledFile file(client, "/file", 1);
  file.Write(0, 2 * kMiB);
  file.Write(0, 2 * kMiB);  // The first values must not come back either.
  const std::vector<std::uint32_t> servers = GetValue(client.Stat("/file")).servers;
  EmptyDisks(cluster, {servers[1], servers[3]});
  cluster.WaitUntilHealthy();
  // The knowledge of the damage outlasts the next loss.
  EmptyDisks(cluster, {servers[1]});
  cluster.WaitUntilHealthy();

  for (std::size_t index = 0; index < 32; ++index) {
    EXPECT_EQ(ReadUnit(file, index), index % 5 == 1 || index % 5 == 3 ? EIO : 0) << index;
  }
  ModeledFile later_file(client, "/later", 2);
  later_file.Write(1 * kMiB, 1 * kMiB);
  EXPECT_TRUE(later_file.Verify(client));
  EXPECT_THAT(ListDamagedPaths(cluster), ElementsAre("/file"));
  ExpectStatusAndDoctorNameDamage(cluster);

  file.Write(kUnitSize, kUnitSize);
  EXPECT_EQ(ReadUnit(file, 1), 0);
  file.Truncate(0);
  file.Write(1 * kMiB, 1 * kMiB);
  EXPECT_TRUE(file.Verify(client));
  EXPECT_THAT(ListDamagedPaths(cluster), IsEmpty());
}

TEST(DamageTest, ACopyOverAFileWithoutASizeKeepsItsOwnerAndMode) {
  const TestCluster cluster(GetClusterArguments(4));
  const Client client = cluster.Connect();
  ModeledFile(client, "/file", 1).Write(0, 8 * kUnitSize);
  ASSERT_TRUE(IsOk(client.SetAttributes("/file", {.mode = 0664, .uid = 1234, .gid = 2345})));
  EmptyDisks(cluster, {1, 2});
  cluster.WaitUntilHealthy();
  ASSERT_EQ(client.Stat("/file").status().code(), EIO);
  ASSERT_TRUE(IsOk(cluster.Run({"cp", cluster.GetConfigPath(), "sf:/file"})));
  const FileAttributes attributes = GetValue(client.Stat("/file"));
  EXPECT_EQ(attributes.mode & 0777, 0664);
  EXPECT_EQ(attributes.uid, 1234);
  EXPECT_EQ(attributes.gid, 2345);
}

TEST(DamageTest, SalvageCopiesEverySurvivingByteAndListsTheRest) {
  constexpr std::uint32_t kServerCount = 5;
  const TestCluster cluster(GetClusterArguments(kServerCount));
  const Client client = cluster.Connect();
  ASSERT_TRUE(IsOk(client.MakeDirectory("/run")));
  // Each size starts on each server, so some files lose both copies of their size mark.
  std::vector<ModeledFile> files;
  for (const std::size_t size : {std::size_t{1000}, 7 * kUnitSize + 5}) {
    for (std::uint32_t index = 0; index < kServerCount; ++index) {
      files.emplace_back(client, fmt::format("/run/{}", files.size()), files.size()).Write(0, size);
    }
  }
  std::map<std::string, std::vector<std::uint32_t>> homes;
  for (const ModeledFile& file : files)
    homes[file.path()] = GetValue(client.Stat(file.path())).servers;
  const TemporaryDirectory directory;
  Arguments salvage = {"cp", "-r", "--salvage", "--json", "sf:/run", directory.path()};
  EXPECT_THAT(ParseJsonOutput(cluster.Run(salvage))["damaged_files"], IsEmpty());

  EmptyDisks(cluster, {1, 2});
  cluster.WaitUntilHealthy();
  EXPECT_TRUE(FailsWith(cluster.Run({"cp", "-r", "sf:/run", directory.path()}), "lost size marks"));
  const CommandResult result = cluster.Run(salvage);
  EXPECT_TRUE(FailsWith(result, "10 of 10 copies may be incomplete"));
  const nlohmann::json damaged_files = nlohmann::json::parse(result.output)["damaged_files"];
  ASSERT_EQ(damaged_files.size(), files.size());
  for (std::size_t index = 0; index < files.size(); ++index) {
    const ModeledFile& file = files[index];
    const nlohmann::json& losses = damaged_files[index];
    SCOPED_TRACE(losses.dump());
    EXPECT_EQ(losses["path"], "sf:" + file.path());
    ByteVector expected = file.contents();
    const auto is_lost = [&](std::size_t offset) {
      const std::uint32_t home = homes[file.path()][offset / kUnitSize % kServerCount];
      return home == 1 || home == 2;
    };
    const std::size_t size = losses["minimum_size"];
    ASSERT_LE(size, expected.size());
    for (std::size_t offset = size; offset < expected.size(); ++offset)
      ASSERT_TRUE(is_lost(offset));
    expected.resize(size);
    for (const nlohmann::json& range : losses["lost_ranges"]) {
      const std::size_t start = range["offset"];
      for (std::size_t offset = start; offset < start + range["size"].get<std::size_t>();
           ++offset) {
        ASSERT_TRUE(is_lost(offset));
        expected.at(offset) = std::byte{0};
      }
    }
    EXPECT_TRUE(GetValue(ReadTextFile(directory.path() + file.path())) == AsString(expected));
  }

  const CommandResult rewrite = cluster.Run({"cp", "-r", "--salvage", "--json", "sf:/run", "sf:/"});
  ASSERT_TRUE(FailsWith(rewrite, "10 of 10 copies may be incomplete"));
  EXPECT_EQ(nlohmann::json::parse(rewrite.output)["damaged_files"], damaged_files);
  for (const ModeledFile& file : files) {
    const CommandResult copy = cluster.Run({"cp", "sf:" + file.path(), "-"});
    EXPECT_TRUE(IsOk(copy));
    EXPECT_TRUE(copy.output == GetValue(ReadTextFile(directory.path() + file.path())));
  }
}

TEST(DamageTest, ASalvageThatFailsLaterListsTheZerosThatItHasStored) {
  const TestCluster cluster(GetClusterArguments(4));
  const Client client = cluster.Connect();
  ModeledFile(client, "/file", 1).Write(0, 8 * kUnitSize);
  EmptyDisks(cluster, {1, 2});
  cluster.WaitUntilHealthy();
  // A stream is copied last, and cannot replace a directory.
  ASSERT_TRUE(IsOk(client.MakeDirectory("/null")));
  const CommandResult result = cluster.Run({"cp", "--salvage", "sf:/file", "/dev/null", "sf:/"});
  EXPECT_TRUE(FailsWith(result, "cannot replace"));
  EXPECT_TRUE(FailsWith(result, "was copied as zeros"));
  EXPECT_TRUE(IsOk(cluster.Run({"cp", "sf:/file", "-"})));
}

TEST(DamageTest, EmptyDiskWithoutParityIsRefusedUnlessLossIsAccepted) {
  const TestCluster cluster(GetClusterArguments(3, "none"));
  const Client client = cluster.Connect();
  ModeledFile file(client, "/file", 1);
  file.Write(0, 1 * kMiB);
  ASSERT_TRUE(file.Verify(client));
  const ProcessName server = Server(GetValue(client.Stat("/file")).servers[1]);
  cluster.Kill(server);
  cluster.WipeDisk(server);
  EXPECT_FALSE(cluster.TryUp().ok());

  cluster.Start(server, {"replace", "--accept-data-loss"});
  cluster.WaitUntilHealthy();
  for (std::size_t index = 0; index < 16; ++index) {
    EXPECT_EQ(ReadUnit(file, index), index % 3 == 1 ? EIO : 0) << index;
  }
  EXPECT_THAT(ListDamagedPaths(cluster), ElementsAre("/file"));
}

TEST(DamageTest, UpAcceptsALossForServersThatAlreadyWaitForThatDecision) {
  const TestCluster cluster(GetClusterArguments(4, "parity"));
  const std::array servers = {Server(1), Server(2)};
  const auto get_copy_path = [&](ProcessName server) {
    return cluster.GetScratchPath(server.ToString());
  };
  cluster.Down();
  for (const ProcessName server : servers) {
    ASSERT_TRUE(IsOk(
        Subprocess({"cp", "-a", cluster.GetDataDirectory(server), get_copy_path(server)}).Wait()));
  }
  cluster.Up();
  ModeledFile(cluster.Connect(), "/file", 1).Write(0, 1 * kMiB);
  cluster.Down();
  for (const ProcessName server : servers) {
    const std::string path = cluster.GetDataDirectory(server);
    cluster.WipeDisk(server);
    ASSERT_EQ(::rename(get_copy_path(server).c_str(), path.c_str()), 0);
  }
  ASSERT_TRUE(WaitUntil([&] {
    EXPECT_FALSE(cluster.TryUp({"--timeout", "5s"}).ok());
    return cluster.FindPid(servers[1]).has_value();
  }));
  cluster.Up({"--accept-data-loss"});
  cluster.WaitUntilHealthy();
  EXPECT_THAT(ListDamagedPaths(cluster), ElementsAre("/file"));
}

}  // namespace
}  // namespace stripeflow::test
