#include "cluster_redundancy/disk_faults.h"
#include "cluster_redundancy/modeled_file.h"

namespace stripeflow::test {
namespace {

Arguments AddDomainCount(Arguments arguments, int domain_count) {
  arguments.insert(arguments.end(), {"--failure-domains", std::to_string(domain_count)});
  return arguments;
}

TEST(FailureDomainTest, SurvivesTheLossOfAllDisksOfOneHostUnderLoad) {
  const TestCluster cluster(AddDomainCount(GetClusterArguments(6), 3));
  const nlohmann::json status = cluster.GetStatus();
  EXPECT_EQ(status["is_protected"], true);
  EXPECT_EQ(status["failure_domain_count"], 3);
  EXPECT_EQ(status["parity_fraction"], 0.5);
  EXPECT_EQ(status["servers"][4]["failure_domain"], "domain-1");
  RandomLoad load(cluster.Connect(), 4, 4 * kMiB);
  load.WaitForOperations(100);
  cluster.Kill(Server(1));
  EXPECT_EQ(cluster.GetStatus()["is_protected"], false);
  cluster.Up();
  cluster.WaitUntilHealthy();
  EmptyDisks(cluster, {1, 4});
  load.WaitForOperations(100);
  load.Stop();
  cluster.WaitUntilHealthy();
  EXPECT_TRUE(load.Verify(cluster.Connect()));
  EXPECT_THAT(ListDamagedPaths(cluster), ::testing::IsEmpty());
  EXPECT_EQ(cluster.GetStatus()["is_protected"], true);
}

TEST(FailureDomainTest, ARenamedHostStaysOneDomain) {
  const TestCluster cluster(GetClusterArguments(3));
  const auto make_command = [&](const std::string& host_name, const Arguments& options) {
    Arguments command = {"unshare",
                         "--map-root-user",
                         "--uts",
                         "sh",
                         "-c",
                         R"(hostname "$0" && exec "$@")",
                         host_name,
                         STRIPEFLOW_EXECUTABLE,
                         "server",
                         "--config",
                         cluster.directory().GetConfigPath(Server(1))};
    command.insert(command.end(), options.begin(), options.end());
    return command;
  };
  const auto list_domains = [&](std::size_t server_count) {
    Arguments names;
    EXPECT_TRUE(WaitUntil([&] {
      names.clear();
      const nlohmann::json status = cluster.GetStatus();
      for (const nlohmann::json& server : status["servers"]) {
        if (server["state"] == "healthy") names.push_back(server["failure_domain"]);
      }
      return names.size() == server_count;
    }));
    return names;
  };
  cluster.Stop(Server(1));
  const Subprocess restarted_server(make_command("second", {}));
  EXPECT_EQ(list_domains(3), Arguments(3, "second"));
  const Subprocess added_server(
      make_command("third", {"--id", "3", "--listen", "127.0.0.1:0", "--data-directory",
                             cluster.GetScratchPath("added")}));
  EXPECT_EQ(list_domains(4), Arguments(4, "second"));
}

TEST(FailureDomainTest, RegroupsTheDataOfOneHostForNewDomains) {
  const TestCluster cluster(GetClusterArguments(4));
  EXPECT_EQ(cluster.GetStatus()["failure_domain_count"], 4);
  EXPECT_EQ(cluster.GetStatus()["is_protected"], true);
  ModeledFile file(cluster.Connect(), "/file", 1);
  file.Write(0, 3 * kMiB + 1);
  const Arguments up = {"cluster", "up", "--dir", cluster.directory().path()};
  EXPECT_TRUE(FailsWith(cluster.Run(AddDomainCount(up, 5)), "exceeds the 4 servers"));
  for (const std::uint32_t id : {0, 1, 2, 3}) cluster.Stop(Server(id));
  ASSERT_TRUE(IsOk(cluster.Run(AddDomainCount(up, 2))));
  ASSERT_TRUE(WaitUntil([&] { return cluster.GetStatus()["is_protected"] == true; }));
  EmptyDisks(cluster, {0, 2});
  EXPECT_TRUE(file.Verify(cluster.Connect()));
}

}  // namespace
}  // namespace stripeflow::test
