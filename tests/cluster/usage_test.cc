#include <csignal>
#include <sstream>

#include "base/text_file.h"
#include "config/toml_file.h"
#include "net/socket_address.h"
#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

using ::testing::HasSubstr;

TEST(UsageTest, BadArgumentsNameTheCause) {
  const TemporaryDirectory directory;
  const std::string& path = directory.path();
  const std::map<Arguments, std::string> expected_messages = {
      {{"frobnicate"}, "unknown command \"frobnicate\""},
      {{"cluster", "sideways"}, "unknown command \"cluster sideways\""},
      {{"cluster", "up"}, "--dir is required"},
      {{"cluster", "up", "--dir"}, "--dir"},
      {{"cluster", "up", "--dir", path, "--sever", "4"}, "unknown option --sever"},
      {{"cluster", "up", "--dir", path, "--servers", "0"},
       "--servers: 0 is below the minimum of 1"},
      {{"cluster", "up", "--dir", path, "--servers", "-3"}, "\"-3\" is not a non-negative integer"},
      {{"cluster", "up", "--dir", path, "--capacity", "5 furlongs"}, "unknown unit \"furlongs\""},
      {{"cluster", "up", "--dir", path, "--redundancy", "raid"}, "\"raid\" is not one of"},
      {{"cluster", "up", "--dir", path, "--servers", "1", "--redundancy", "parity"}, "2 servers"},
      {{"cluster", "up", "--dir", path, "--servers", "3", "--disks", path}, "contradicts --disks"},
      {{"cluster", "up", "--dir", path, "--disks", path + "/no/disk"}, "/no/disk: No such file"},
      {{"cluster", "up", "--dir", path, "--disks", path + "/\xff"}, "not valid UTF-8"},
      {{"cluster", "init", "--dir", path, "--meta-hosts", "m", "--server-hosts", "$(s)",
        "--capacity", "1g"},
       "\"$(s)\" is not a host name"},
      {{"cluster", "init", "--dir", path, "--meta-hosts", "m", "--server-hosts", "s", "--capacity",
        "1g", "--chunk-size", "3"},
       "chunk_size=3 is not a power of two"},
      {{"cluster", "status", "--dir", path}, "is not a cluster directory"},
      {{"cluster", "down", "--dir", path + "/missing"}, "is not a cluster directory"},
      {{"bench", "--pattern", "random"}, "file-per-process, shared, strided"},
      {{"bench", "--transfer-size", "0"}, "--transfer-size: 0 is below the minimum"},
      {{"bench", "--hosts", "2"}, "requires --coordinator"},
      {{"bench", "--directory", path + "/missing"}, "/missing/"},
      {{"bench", "--directory", path, "--phase", "read"}, "no complete checkpoint"},
      {{"bench", "extra"}, "unexpected operand \"extra\""},
      {{"cp", "only-one"}, "missing operand DESTINATION"},
      {{"cp", path + "/missing", path + "/copy"}, "/missing: No such file"},
      {{"ls", "--config", path + "/missing.toml"}, "missing.toml: No such file"},
      {{"ls", "--config", path}, "Is a directory"},
      {{"server", "--config", path + "/missing.toml"}, "missing.toml: No such file"}};
  for (const auto& [arguments, message] : expected_messages) {
    EXPECT_TRUE(FailsWith(RunStripeflow(arguments), message))
        << ::testing::PrintToString(arguments);
  }
}

TEST(UsageTest, ABadConfigFileIsReportedWithItsLine) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath("bad.toml");
  ASSERT_TRUE(IsOk(WriteTextFile(path, "id = 3\ncapacity = \"lots\"\n")));
  EXPECT_TRUE(
      FailsWith(RunStripeflow({"server", "--config", path}), path + ":2: capacity: \"lots\""));
  EXPECT_TRUE(FailsWith(RunStripeflow({"df"}, {"STRIPEFLOW_CONFIG=" + path}),
                        path + ":1: id: unknown key"));
}

TEST(UsageTest, AServerNeedsItsCapacity) {
  const TemporaryDirectory directory;
  EXPECT_TRUE(FailsWith(
      RunStripeflow({"server", "--id", "0", "--data-directory", directory.GetPath("data"), "--meta",
                     "127.0.0.1:1", "--key-file", directory.GetPath("missing.key")}),
      "--capacity"));
}

TEST(UsageTest, EveryCommandHasHelpWithExamples) {
  std::istringstream lines(RunStripeflow({"--help"}).output);
  int command_count = 0;
  for (std::string line; std::getline(lines, line) && line != "Examples:";) {
    if (!line.starts_with("  ") || line[2] == ' ') continue;
    const std::string name = line.substr(2, line.find("  ", 2) - 2);
    std::istringstream words(name + " --help");
    const CommandResult help =
        RunStripeflow(Arguments(std::istream_iterator<std::string>(words), {}));
    EXPECT_TRUE(IsOk(help));
    EXPECT_THAT(help.output, ::testing::StartsWith("Usage: stripeflow " + name));
    EXPECT_THAT(help.output, HasSubstr("\nExamples:\n")) << name;
    ++command_count;
  }
  EXPECT_GE(command_count, 20);
}

TEST(UsageTest, AServiceCanLogJson) {
  const TestCluster cluster({"--servers", "1"});
  cluster.Stop(Meta(0));
  const auto service =
      cluster.Spawn({"meta", "--json", "--config", cluster.directory().GetConfigPath(Meta(0))});
  ASSERT_TRUE(IsOk(cluster.Run({"ls"})));
  service->SendSignal(SIGTERM);
  const CommandResult result = service->Wait();
  EXPECT_TRUE(IsOk(result));
  std::istringstream lines(result.error_output);
  std::string messages;
  for (std::string line; std::getline(lines, line);)
    messages += nlohmann::json::parse(line)["message"].get<std::string>();
  EXPECT_THAT(messages, HasSubstr("metadata service listening"));
}

std::string WriteConfigWithWrongKey(const TestCluster& cluster) {
  std::string config_path = cluster.GetScratchPath("client.toml");
  EXPECT_TRUE(IsOk(WriteTextFile(config_path, GetValue(ReadTextFile(cluster.GetConfigPath())))));
  EXPECT_TRUE(
      IsOk(WriteTextFile(cluster.GetScratchPath("cluster.key"), std::string(64, '1'), 0600)));
  return config_path;
}

TEST(UsageTest, AnUnreachableClusterOrAWrongKeyIsAnError) {
  const TestCluster cluster({"--servers", "1"});
  EXPECT_TRUE(FailsWith(cluster.Run({"ls", "--config", WriteConfigWithWrongKey(cluster)}), "key"));
  cluster.Stop(Meta(0));
  EXPECT_TRUE(FailsWith(cluster.Run({"ls", "--timeout", "300ms"}), "Connection refused"));
  EXPECT_TRUE(FailsWith(cluster.Run({"doctor"}), "checks failed"));
}

TEST(UsageTest, AnOpenFileGivesAnErrorAfterAChangeOfKeys) {
  const TestCluster cluster({"--servers", "1"});
  // No other test has the loopback address of the metadata service. Open MPI listens on all
  // addresses, at ports from 1024.
  const std::string meta_address =
      GetValue(ConfigFile::Load(cluster.GetConfigPath())).GetList("meta").at(0);
  const std::string address = GetValue(SplitAddress(meta_address)).host + ":9025";
  cluster.Stop(Server(0));
  cluster.Start(Server(0), {"--listen", address});
  cluster.Up();
  const Client client = cluster.Connect({.timeout = 1min});
  const File file = GetValue(client.Open("/file", {.can_write = true, .creates = true}));
  cluster.Down();
  ASSERT_TRUE(
      IsOk(WriteTextFile(cluster.directory().GetPath("cluster.key"), std::string(64, '1'), 0600)));
  cluster.Start(Server(0), {"--listen", address});
  cluster.Up();
  EXPECT_EQ(file.Write(0, AsBytes(address)).code(), EACCES);
}

TEST(UsageTest, AnOpenFileGivesAnErrorAfterAChangeOfKeysAndOfItsServersAddress) {
  const TestCluster cluster({"--servers", "1"});
  // As above, no other process gets this port.
  const std::string meta_address =
      GetValue(ConfigFile::Load(cluster.GetConfigPath())).GetList("meta").at(0);
  cluster.Stop(Server(0));
  cluster.Start(Server(0), {"--listen", GetValue(SplitAddress(meta_address)).host + ":9025"});
  cluster.Up();
  const Client client = cluster.Connect({.timeout = 1min});
  const File file = GetValue(client.Open("/file", {.can_write = true, .creates = true}));
  cluster.Down();
  ASSERT_TRUE(
      IsOk(WriteTextFile(cluster.directory().GetPath("cluster.key"), std::string(64, '1'), 0600)));
  cluster.Up();
  EXPECT_EQ(file.Write(0, AsBytes("text")).code(), EACCES);
}

TEST(UsageTest, AWrongKeyIsRefusedBesideAStoppedService) {
  const TestCluster cluster({"--servers", "1", "--metas", "3"});
  cluster.Stop(Meta(0));
  const CommandResult result =
      cluster.Run({"ls", "--config", WriteConfigWithWrongKey(cluster), "--timeout", "20s"});
  EXPECT_TRUE(FailsWith(result, "key"));
  EXPECT_FALSE(FailsWith(result, "timed out"));
}

}  // namespace
}  // namespace stripeflow::test
