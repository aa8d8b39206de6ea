#include <mutex>
#include <set>

#include "cluster/drain.h"
#include "cluster/migration_steps.h"
#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

// The servers refuse the size queries of the cancellation while reads are suspended.
TEST(MigrationCleanupTest, ARebalanceIsCancelledJustBeforeAReplacement) {
  const TestCluster cluster({"--servers", "2"});
  const Client client = cluster.Connect();
  const auto monitor = GetValue(ClusterMonitor::Create(cluster.GetConfigPath()));
  const OpenOptions options{.can_write = true, .creates = true};
  const File file = GetValue(client.Open("/file", options));
  const FileInfo original = GetValue(LookUpFile(*monitor, file.id()));
  const FileInfo copy =
      GetValue(LookUpFile(*monitor, GetValue(client.Open("/copy", options)).id()));
  const CopyOrigin origin{original.entry_revision, {original.id}, copy.layout};
  ASSERT_TRUE(IsOk(UpdateMigration(*monitor, copy, MigrationState(0, origin))));
  ASSERT_TRUE(
      IsOk(UpdateMigration(*monitor, original, MigrationState(MakeSealSequence(origin.revision)),
                           /*suspends_reads=*/true)));
  EXPECT_TRUE(IsOk(cluster.Run({"rebalance", "--cancel"})));
  EXPECT_TRUE(IsOk(file.Write(0, AsBytes("text"))));
}

TEST(MigrationCleanupTest, TheCopyOfADrainDoesNotCountForTheGroupOfItsDirectory) {
  constexpr std::uint32_t kGroupId = 54321;
  const TestCluster cluster({"--servers", "3", "--redundancy", "none"});
  const Client client = cluster.Connect();
  const auto monitor = GetValue(ClusterMonitor::Create(cluster.GetConfigPath()));
  const CreateRequest creation{.path = {.path = "/project"}, .type = FileType::kDirectory};
  for (const FileId id : {GetValue(monitor->CallMeta(creation, 1min)).file.id, kRootDirectoryId}) {
    const SetAttributesRequest change{.file = id, .mode = 02777, .gid = kGroupId};
    ASSERT_TRUE(IsOk(monitor->loop().RunTask(
        monitor->meta().SetAttributes(change, monitor->loop().Now() + 1min))));
  }
  const File file = GetValue(client.Open("/project/file", {.can_write = true, .creates = true}));
  ASSERT_TRUE(IsOk(file.Write(0, GenerateBytes(kMiB, 1))));

  std::mutex mutex;
  std::set<std::uint32_t> copy_group_ids;
  const auto record_group_ids = [&](std::uint64_t /*copied_size*/) {
    const std::scoped_lock lock(mutex);
    // It runs on any thread.
    const auto observer = GetValue(ClusterMonitor::Create(cluster.GetConfigPath()));
    for (const ListedFile& listed : GetValue(ListFilesOfServer(*observer, 1))) {
      if (listed.id != file.id()) copy_group_ids.insert(GetValue(client.Stat(listed.path)).gid);
    }
    return Status();
  };
  ASSERT_TRUE(IsOk(SetDraining(*monitor, 0, true, 1min)));
  const auto file_system =
      GetValue(ConnectClusterFileSystem({.config_path = cluster.GetConfigPath()}));
  const ListedFile listed = GetValue(ListFilesOfServer(*monitor, 0)).at(0);
  ASSERT_TRUE(IsOk(MigrateFile(*monitor, *file_system, 0, listed, record_group_ids)));
  EXPECT_THAT(copy_group_ids, ::testing::ElementsAre(::testing::Ne(kGroupId)));
  EXPECT_EQ(GetValue(client.Stat("/project/file")).gid, kGroupId);
}

TEST(MigrationCleanupTest, AFileThatIsCopiedOntoItselfGetsTheStripingOfItsDirectory) {
  const TestCluster cluster({"--servers", "3"});
  const Client client = cluster.Connect();
  const auto monitor = GetValue(ClusterMonitor::Create(cluster.GetConfigPath()));
  const CreateRequest creation{.path = {.path = "/run"}, .type = FileType::kDirectory};
  const FileId directory = GetValue(monitor->CallMeta(creation, 1min)).file.id;
  ASSERT_TRUE(IsOk(client.Open("/run/file", {.can_write = true, .creates = true})));
  const SetAttributesRequest change{.file = directory, .striping = Striping{kMiB, 2}};
  ASSERT_TRUE(IsOk(monitor->loop().RunTask(
      monitor->meta().SetAttributes(change, monitor->loop().Now() + 1min))));

  ASSERT_TRUE(IsOk(cluster.Run({"cp", "sf:/run/file", "sf:/run/file"})));
  EXPECT_EQ(GetValue(client.Stat("/run/file")).stripe_size, kMiB);
  ASSERT_TRUE(IsOk(cluster.Run({"cp", "--stripe-size", "8KiB", "sf:/run/file", "sf:/run/file"})));
  EXPECT_EQ(GetValue(client.Stat("/run/file")).stripe_count, 2);
}

}  // namespace
}  // namespace stripeflow::test
