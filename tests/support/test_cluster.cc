#include "support/test_cluster.h"

#include <csignal>
#include <filesystem>
#include <iostream>

#include "base/text_file.h"
#include "cluster/daemon.h"

namespace stripeflow::test {
namespace {

constexpr std::array kRolesInStopOrder = {Role::kServer, Role::kMeta, Role::kEtcd};
constexpr std::size_t kPrintedLogSize = 1500;

template <typename Outcome>
void ThrowIfFailed(const Outcome& outcome) {
  const ::testing::AssertionResult result = IsOk(outcome);
  if (!result) throw std::runtime_error(result.message());
}

void EndProcess(const Daemon& daemon, int signal) {
  ThrowIfFailed(daemon.SendSignal(signal));
  if (!daemon.WaitForExit(std::chrono::steady_clock::now() + kCommandTimeout)) {
    throw std::runtime_error(daemon.name().ToString() + " did not exit");
  }
}

}  // namespace

TestCluster::TestCluster(const Arguments& up_arguments) : directory_(root_.GetPath("cluster")) {
  // On a loaded machine, a process may get no CPU time for as long as the default failover timeout.
  Arguments arguments = {"--capacity", "1GiB", "--failover-timeout", "1h"};
  arguments.insert(arguments.end(), up_arguments.begin(), up_arguments.end());
  Up(arguments);
}

TestCluster::~TestCluster() {
  for (const Role role : kRolesInStopOrder) {
    std::vector<Daemon> daemons;
    for (const ProcessName name : directory_.ListProcesses(role))
      daemons.emplace_back(directory_, name);
    EXPECT_TRUE(IsOk(StopDaemons(daemons, Duration::zero())));
  }
  CheckLogs();
}

void TestCluster::CheckLogs() const {
  const bool has_failed = ::testing::Test::HasFailure() || std::uncaught_exceptions() > 0;
  for (const Role role : kRolesInStopOrder) {
    for (const ProcessName name : directory_.ListProcesses(role)) {
      const std::string log = ReadLog(name);
      for (const char* marker :
           {"Sanitizer:", "runtime error:", "check failed", "terminate called"}) {
        EXPECT_THAT(log, ::testing::Not(::testing::HasSubstr(marker))) << name.ToString();
      }
      if (!has_failed) continue;
      std::cerr << "--- end of the log of " << name.ToString() << '\n'
                << log.substr(log.size() - std::min(log.size(), kPrintedLogSize));
    }
  }
}

std::string TestCluster::GetDataDirectory(ProcessName name) const {
  return GetValue(directory_.GetDataDirectory(name));
}

Client TestCluster::Connect(ClientOptions options) const {
  options.config_path = GetConfigPath();
  return GetValue(Client::Connect(options));
}

CommandResult TestCluster::Run(const Arguments& arguments) const {
  return Spawn(arguments)->Wait();
}

std::unique_ptr<Subprocess> TestCluster::Spawn(Arguments arguments) const {
  arguments.insert(arguments.begin(), STRIPEFLOW_EXECUTABLE);
  return std::make_unique<Subprocess>(arguments, Arguments{GetConfigVariable()});
}

nlohmann::json TestCluster::GetStatus() const {
  return ParseJsonOutput(Run({"cluster", "status", "--dir", directory_.path(), "--json"}));
}

void TestCluster::WaitUntilHealthy() const {
  nlohmann::json servers;
  const auto is_healthy = [&] {
    servers = GetStatus()["servers"];
    return std::ranges::all_of(servers,
                               [](const auto& server) { return server["state"] == "healthy"; });
  };
  if (!WaitUntil(is_healthy, kCommandTimeout, 200ms)) {
    throw std::runtime_error("the servers are not healthy: " + servers.dump());
  }
}

void TestCluster::Up(const Arguments& up_arguments) const { ThrowIfFailed(TryUp(up_arguments)); }

CommandResult TestCluster::TryUp(const Arguments& up_arguments) const {
  Arguments arguments = {"cluster", "up", "--dir", directory_.path()};
  arguments.insert(arguments.end(), up_arguments.begin(), up_arguments.end());
  return Run(arguments);
}

void TestCluster::Down() const {
  ThrowIfFailed(Run({"cluster", "down", "--dir", directory_.path()}));
}

void TestCluster::Start(ProcessName name, const Arguments& arguments) const {
  if (FindPid(name)) throw std::runtime_error(name.ToString() + " is already running");
  ThrowIfFailed(Daemon(directory_, name).Start(STRIPEFLOW_EXECUTABLE, arguments));
}

void TestCluster::Kill(ProcessName name) const { EndProcess({directory_, name}, SIGKILL); }

void TestCluster::Stop(ProcessName name) const { EndProcess({directory_, name}, SIGTERM); }

void TestCluster::Pause(ProcessName name) const {
  ThrowIfFailed(Daemon(directory_, name).SendSignal(SIGSTOP));
  if (const std::optional<pid_t> pid = FindPid(name)) WaitUntilStopped(*pid);
}

void TestCluster::Resume(ProcessName name) const {
  ThrowIfFailed(Daemon(directory_, name).SendSignal(SIGCONT));
}

std::optional<pid_t> TestCluster::FindPid(ProcessName name) const {
  return Daemon(directory_, name).FindPid();
}

void TestCluster::WipeDisk(ProcessName name) const {
  if (FindPid(name)) throw std::runtime_error(name.ToString() + " is still running");
  std::filesystem::remove_all(GetDataDirectory(name));
}

std::string TestCluster::ReadLog(ProcessName name) const {
  const Result<std::string> log = ReadTextFile(directory_.GetLogPath(name), kGiB);
  return log.ok() ? *log : "";
}

}  // namespace stripeflow::test
