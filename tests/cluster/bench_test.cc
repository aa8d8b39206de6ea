#include <csignal>

#include "base/text_file.h"
#include "cluster/port_reservation.h"
#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

using ::testing::IsEmpty;

// Returns the pids of the children of `process`, once it has `count` of them.
std::vector<pid_t> WaitForChildren(const Subprocess& process, std::size_t count) {
  std::vector<pid_t> pids;
  EXPECT_TRUE(WaitUntil([&] {
    std::istringstream words(
        RunCommand({"ps", "-o", "pid=", "--ppid", std::to_string(process.pid())}).output);
    pids.assign(std::istream_iterator<pid_t>(words), {});
    return pids.size() == count;
  }));
  return pids;
}

bool HasExited(pid_t pid) {
  const Result<std::string> status = ReadTextFile(fmt::format("/proc/{}/stat", pid));
  return !status.ok() || status->find(") Z ") != std::string::npos;
}

// A run that outlasts the test.
const Arguments kLongRun = {"bench", "--processes",  "4",   "--transfer-size",
                            "1",     "--total-size", "1GiB"};

TEST(BenchTest, VerifiesEachPatternAndRemovesItsFiles) {
  const TestCluster cluster;
  for (const char* pattern : {"file-per-process", "shared", "strided"}) {
    const nlohmann::json result =
        ParseJsonOutput(cluster.Run({"bench", "--pattern", pattern, "--processes", "7",
                                     "--transfer-size", "47008", "--total-size", "5MB", "--json"}));
    EXPECT_EQ(result["verified_bytes"], 5'000'000) << pattern;
    EXPECT_EQ(result["write_calls"], 107);
    EXPECT_GT(result["write_mib_per_s"], 0);
    EXPECT_GT(result["read_mib_per_s"], 0);
    EXPECT_LE(result["write_latency_ms"]["p50"], result["write_latency_ms"]["max"]);
  }
  EXPECT_THAT(GetValue(cluster.Connect().ListDirectory("/")), IsEmpty());
}

TEST(BenchTest, ASeparateReadPhaseDetectsChangedAndMissingBytes) {
  const TestCluster cluster({"--servers", "2"});
  ASSERT_TRUE(
      IsOk(cluster.Run({"bench", "--phase", "write", "--processes", "3", "--total-size", "9MiB"})));
  const Arguments read = {"bench", "--phase",         "read", "--processes",
                          "2",     "--transfer-size", "2MiB", "--json"};
  EXPECT_EQ(ParseJsonOutput(cluster.Run(read))["verified_bytes"], 9 * kMiB);
  EXPECT_TRUE(FailsWith(cluster.Run({"bench", "--phase", "read", "--total-size", "1GiB"}), "9MiB"));

  const File file =
      GetValue(cluster.Connect().Open("/bench/stripeflow-bench.1", {.can_write = true}));
  std::array<std::byte, 1> byte{};
  ASSERT_TRUE(IsOk(file.Read(1234567, byte)));
  byte[0] ^= std::byte{1};
  ASSERT_TRUE(IsOk(file.Write(1234567, byte)));
  EXPECT_TRUE(
      FailsWith(cluster.Run(read), "mismatch in sf:/bench/stripeflow-bench.1 at offset=1234567"));
  ASSERT_TRUE(IsOk(file.Truncate(1000)));
  EXPECT_TRUE(FailsWith(cluster.Run(read), "short read"));
}

TEST(BenchTest, ReplacesTheFilesOfThePreviousCheckpointAsRequested) {
  const TestCluster cluster({"--servers", "2"});
  const auto write = [&](const char* replacement, const char* size) {
    EXPECT_TRUE(IsOk(cluster.Run({"bench", "--phase", "write", "--processes", "1", "--total-size",
                                  size, "--replace", replacement})));
    return GetValue(cluster.Connect().Stat("/bench/stripeflow-bench.0"));
  };
  const std::uint64_t id = write("remove", "3MiB").id;
  EXPECT_EQ(write("overwrite", "2MiB").size, 3 * kMiB);
  const FileAttributes truncated = write("truncate", "1MiB");
  EXPECT_EQ(truncated.size, 1 * kMiB);
  EXPECT_EQ(truncated.id, id);
  EXPECT_NE(write("remove", "1MiB").id, id);
}

TEST(BenchTest, PosixModeKeepsFilesThatItDidNotCreate) {
  const TemporaryDirectory directory;
  const Arguments write = {"bench", "--directory",  directory.path(), "--phase",
                           "write", "--total-size", "2MiB",           "--fsync-per-write"};
  ASSERT_TRUE(IsOk(RunStripeflow(write)));
  ASSERT_TRUE(IsOk(RunStripeflow(write)));
  ASSERT_TRUE(IsOk(WriteTextFile(directory.GetPath("bench/notes"), "keep")));
  EXPECT_TRUE(FailsWith(RunStripeflow(write), "notes was not created by the benchmark"));
  const CommandResult read =
      RunStripeflow({"bench", "--directory", directory.path(), "--phase", "read", "--json"});
  EXPECT_EQ(ParseJsonOutput(read)["verified_bytes"], 2 * kMiB);
}

TEST(BenchTest, NoRankOutlivesADeadRankOrItsParent) {
  const TestCluster cluster({"--servers", "1"});
  for (const std::string victim : {"rank", "interrupted parent", "killed parent"}) {
    SCOPED_TRACE(victim);
    const auto bench = cluster.Spawn(kLongRun);
    const std::vector<pid_t> ranks = WaitForChildren(*bench, 4);
    if (victim == "rank") {
      ASSERT_EQ(::kill(ranks[2], SIGKILL), 0);
      EXPECT_TRUE(FailsWith(bench->Wait(), "was ended by signal 9"));
    } else {
      bench->SendSignal(victim == "killed parent" ? SIGKILL : SIGTERM);
      EXPECT_FALSE(bench->Wait().ok());
    }
    EXPECT_TRUE(WaitUntil([&] { return std::ranges::all_of(ranks, HasExited); }));
  }
}

TEST(BenchTest, AFailedCallNamesTheServer) {
  const TestCluster cluster({"--servers", "2"});
  cluster.Pause(Server(1));
  EXPECT_TRUE(FailsWith(
      cluster.Run({"bench", "--processes", "2", "--total-size", "4MiB", "--timeout", "2s"}),
      "server 1"));
}

class MultiHostBenchTest : public ::testing::Test {
 protected:
  std::unique_ptr<Subprocess> StartHost(int index, Arguments arguments) const {
    arguments.insert(arguments.end(), {"--hosts", "3", "--host-index", std::to_string(index),
                                       "--coordinator", address_});
    return cluster_.Spawn(arguments);
  }

  const TestCluster cluster_{{"--servers", "2"}};
  PortReservation ports_;
  const std::string address_ = GetValue(ports_.ReserveAddresses(1)).front();
};

TEST_F(MultiHostBenchTest, TheCoordinatorPrintsOneCombinedResult) {
  const Arguments run = {"bench", "--processes", "7", "--total-size", "21MiB", "--json"};
  const std::array hosts = {StartHost(2, run), StartHost(1, run), StartHost(0, run)};
  const nlohmann::json result = ParseJsonOutput(hosts[2]->Wait());
  EXPECT_EQ(result["write_bytes"], 21 * kMiB);
  EXPECT_EQ(result["verified_bytes"], 21 * kMiB);
  for (const auto& host : {hosts[0].get(), hosts[1].get()}) {
    EXPECT_TRUE(IsOk(host->Wait()));
    EXPECT_EQ(host->Wait().output, "");
  }
}

TEST_F(MultiHostBenchTest, ADeadHostEndsTheOthers) {
  const std::array hosts = {StartHost(0, kLongRun), StartHost(1, kLongRun), StartHost(2, kLongRun)};
  WaitForChildren(*hosts[1], 1);
  hosts[1]->SendSignal(SIGKILL);
  EXPECT_TRUE(FailsWith(hosts[0]->Wait(), "host 1 disconnected"));
  EXPECT_TRUE(FailsWith(hosts[2]->Wait(), "host 1 disconnected"));
}

TEST_F(MultiHostBenchTest, AHostOfTheNextRunWaitsForItsOwnCoordinator) {
  const std::array first_run = {StartHost(0, kLongRun), StartHost(1, kLongRun),
                                StartHost(2, kLongRun)};
  WaitForChildren(*first_run[0], 1);
  const Arguments run = {"bench", "--processes", "3", "--total-size", "3MiB"};
  const std::array early_hosts = {StartHost(1, run), StartHost(2, run)};
  EXPECT_FALSE(WaitUntil([&] { return !early_hosts[0]->IsRunning(); }, 1s));
  first_run[0]->SendSignal(SIGTERM);
  EXPECT_TRUE(FailsWith(first_run[0]->Wait(), "interrupted"));
  EXPECT_TRUE(IsOk(StartHost(0, run)->Wait()));
}

TEST_F(MultiHostBenchTest, DifferentOptionsAndMissingHostsAreErrors) {
  const auto coordinator = StartHost(0, {"bench", "--processes", "6"});
  EXPECT_TRUE(FailsWith(StartHost(1, {"bench", "--processes", "9"})->Wait(), "processes=6"));
  EXPECT_TRUE(FailsWith(coordinator->Wait(), "processes=9"));
  EXPECT_TRUE(FailsWith(StartHost(0, {"bench", "--join-timeout", "1s"})->Wait(), "host_index=1,2"));
}

TEST_F(MultiHostBenchTest, AHostWithoutTheKeyCannotJoin) {
  const std::string key_path = cluster_.GetScratchPath("other.key");
  ASSERT_TRUE(IsOk(WriteTextFile(key_path, std::string(64, '1'), 0600)));
  const auto coordinator = StartHost(0, {"bench"});
  EXPECT_TRUE(FailsWith(StartHost(1, {"bench", "--key-file", key_path})->Wait(), "key"));
  EXPECT_TRUE(coordinator->IsRunning());
}

}  // namespace
}  // namespace stripeflow::test
