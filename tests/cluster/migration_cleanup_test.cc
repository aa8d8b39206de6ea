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

}  // namespace
}  // namespace stripeflow::test
