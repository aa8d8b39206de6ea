#include <gmock/gmock.h>

#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

nlohmann::json GetSpace(const TestCluster& cluster) {
  return nlohmann::json::parse(cluster.Run({"df", "--json"}).output);
}

int RunBench(const TestCluster& cluster, const std::string& phase, const std::string& name,
             std::uint64_t size) {
  return cluster
      .Run({"bench", "--phase", phase, "--name", name, "--processes", "1", "--transfer-size",
            "1MiB", "--total-size", std::to_string(size / kMiB * kMiB)})
      .exit_status;
}

TEST(RebuildReserveTest, LowersTheCapacityOfASmallLocalClusterOnlyOnRequest) {
  const TestCluster cluster({"--servers", "4", "--capacity", "128MiB"});
  const std::uint64_t capacity = GetSpace(cluster)["capacity_bytes"];
  EXPECT_EQ(GetSpace(cluster)["reserved_bytes"], 0);
  EXPECT_THAT(cluster.Run({"doctor"}).output, Not(HasSubstr("rebuild room")));
  // With parity, that is 82% of the capacity.
  ASSERT_EQ(RunBench(cluster, "write", "first", capacity * 0.6), 0);
  EXPECT_THAT(cluster.Run({"doctor"}).output, HasSubstr("rebuild room"));

  cluster.Down();
  cluster.Up({"--rebuild-reserve", "on"});
  EXPECT_EQ(GetSpace(cluster)["available_bytes"], 0);
  EXPECT_NE(RunBench(cluster, "write", "second", kMiB), 0);
  EXPECT_EQ(RunBench(cluster, "read", "first", capacity * 0.6), 0);
  ASSERT_EQ(cluster.Run({"rm", "--recursive", "sf:/first"}).exit_status, 0);
  EXPECT_EQ(RunBench(cluster, "write", "third", kMiB), 0);
  const nlohmann::json space = GetSpace(cluster);
  const double reduced_capacity = space["capacity_bytes"];
  EXPECT_NEAR(reduced_capacity / capacity, 0.581, 0.01);
  EXPECT_NEAR(reduced_capacity + space["reserved_bytes"].get<double>(), capacity, 8);
}

std::string GetProblems(const TestCluster& cluster) {
  return cluster.GetStatus()["problems"].dump();
}

TEST(RebuildReserveTest, AddedServersAreNoRoomForTheRebuildOfOlderFiles) {
  const TestCluster cluster({"--servers", "4", "--capacity", "128MiB"});
  const std::uint64_t capacity = GetSpace(cluster)["capacity_bytes"];
  ASSERT_EQ(RunBench(cluster, "write", "first", capacity * 0.6), 0);
  cluster.Up({"--servers", "7"});
  cluster.WaitUntilHealthy();
  EXPECT_THAT(GetProblems(cluster), HasSubstr("rebuild room"));
  ASSERT_EQ(cluster.Run({"rm", "--recursive", "sf:/first"}).exit_status, 0);
  ASSERT_EQ(RunBench(cluster, "write", "second", capacity * 0.6), 0);
  EXPECT_THAT(GetProblems(cluster), Not(HasSubstr("its oldest files")));
}

TEST(RebuildReserveTest, FullClusterIsRebalancedAfterAnAddition) {
  const TestCluster cluster({"--servers", "4", "--capacity", "128MiB", "--rebuild-reserve", "on"});
  for (int index = 0; RunBench(cluster, "write", std::to_string(index), 4 * kMiB) == 0; ++index)
    ASSERT_LT(index, 128);
  cluster.Up({"--servers", "5"});
  cluster.WaitUntilHealthy();
  // The old servers raise their limits once they have measured their files.
  ASSERT_TRUE(
      WaitUntil([&] { return GetSpace(cluster)["servers"][0]["available_bytes"] > 2 * kMiB; }));
  EXPECT_EQ(cluster.Run({"rebalance"}).exit_status, 0);
  EXPECT_EQ(RunBench(cluster, "write", "new", 16 * kMiB), 0);
}

TEST(RebuildReserveTest, StatusNamesFilesWithTooFewDomainsUntilARebalance) {
  const TestCluster cluster({"--servers", "2"});
  ASSERT_EQ(RunBench(cluster, "write", "first", kMiB), 0);
  EXPECT_THAT(GetProblems(cluster), Not(HasSubstr("narrow files")));
  cluster.Up({"--servers", "3"});
  cluster.WaitUntilHealthy();
  EXPECT_THAT(GetProblems(cluster), HasSubstr("such as sf:/first/"));
  ASSERT_EQ(cluster.Run({"rebalance"}).exit_status, 0);
  EXPECT_THAT(GetProblems(cluster), Not(HasSubstr("narrow files")));
}

}  // namespace
}  // namespace stripeflow::test
