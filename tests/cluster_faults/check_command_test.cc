#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

TEST(CheckCommandTest, VerifyPassesAfterARestartAndFindsAChangedByteOrSize) {
  const TestCluster cluster({"--servers", "3"});
  const Arguments verify = {"check", "--directory=/kept", "--verify"};
  ASSERT_TRUE(IsOk(cluster.Run({"check", "--directory=/kept", "--keep", "--duration=1s",
                                "--processes=2", "--file-size=1M"})));
  for (const std::uint32_t id : {0, 1, 2}) cluster.Kill(Server(id));
  cluster.Up();
  ASSERT_TRUE(IsOk(cluster.Run(verify)));

  const File file = GetValue(cluster.Connect().Open("/kept/shared-0", {.can_write = true}));
  ByteVector byte(1);
  ASSERT_EQ(GetValue(file.Read(1000, byte)), 1);
  byte[0] ^= std::byte{1};
  ASSERT_TRUE(IsOk(file.Write(1000, byte)));
  EXPECT_TRUE(FailsWith(cluster.Run(verify), "offset=1000 has"));
  ASSERT_TRUE(IsOk(file.Truncate(77)));
  EXPECT_TRUE(FailsWith(cluster.Run(verify), "size=77; expected"));
}

TEST(CheckCommandTest, LeavesExistingFilesAndClustersAlone) {
  const TestCluster cluster({"--servers", "2"});
  const Client client = cluster.Connect();
  ASSERT_TRUE(IsOk(client.MakeDirectory("/results")));
  EXPECT_TRUE(FailsWith(cluster.Run({"check", "--directory=/results"}), "cannot create"));
  EXPECT_TRUE(FailsWith(cluster.Run({"check", "--new-cluster", cluster.directory().path()}),
                        "File exists"));
  EXPECT_TRUE(FailsWith(cluster.Run({"check", "--history", cluster.GetConfigPath()}), "exists"));
  EXPECT_TRUE(FailsWith(cluster.Run({"check", "--faults=kill-server"}), "needs --new-cluster"));

  ASSERT_TRUE(IsOk(cluster.Run({"check", "--duration=1s", "--processes=2", "--file-size=1M"})));
  EXPECT_EQ(GetValue(client.ListDirectory("/")).size(), 1);
  EXPECT_TRUE(GetValue(client.ListDirectory("/results")).empty());
}

TEST(CheckCommandTest, ServerMemoryAboveTheLimitIsAViolation) {
  const TemporaryDirectory directory;
  EXPECT_TRUE(FailsWith(RunStripeflow({"check", "--new-cluster", directory.GetPath("cluster"),
                                       "--servers=3", "--max-server-memory=1MiB"}),
                        "of resident memory"));
}

TEST(CheckCommandTest, DiskFaultsNeedParity) {
  const TemporaryDirectory directory;
  EXPECT_TRUE(FailsWith(RunStripeflow({"check", "--new-cluster", directory.GetPath("cluster"),
                                       "--redundancy=none", "--faults=empty-disk"}),
                        "this cluster allows kill-server"));
}

}  // namespace
}  // namespace stripeflow::test
