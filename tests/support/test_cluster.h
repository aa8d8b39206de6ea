#pragma once

#include <memory>
#include <string>

#include "cluster/cluster_directory.h"
#include "stripeflow/client.h"
#include "support/subprocess.h"
#include "support/test_helpers.h"

namespace stripeflow::test {

inline ProcessName Server(std::uint32_t id) { return {Role::kServer, id}; }
inline ProcessName Meta(std::uint32_t index) { return {Role::kMeta, index}; }
inline ProcessName Etcd(std::uint32_t index) { return {Role::kEtcd, index}; }

// A cluster of real processes in a temporary directory. A method that fails throws, which fails the
// test with its cause. The cluster is removed on destruction.
//
//   TestCluster cluster({"--servers", "4", "--lease-duration", "2s"});
//   const Client client = cluster.Connect();
//   cluster.Kill(Server(1));
//   cluster.WipeDisk(Server(1));
//   cluster.Up();
//   cluster.WaitUntilHealthy();
class TestCluster {
 public:
  // `up_arguments` are options of `cluster up`. The capacity defaults to 1 GiB for each server.
  explicit TestCluster(const Arguments& up_arguments = {});
  // Fails the test if a log has a crash or sanitizer report. Prints the logs' ends after a failure.
  ~TestCluster();

  const ClusterDirectory& directory() const { return directory_; }
  std::string GetConfigPath() const { return directory_.GetClientConfigPath(); }
  // "STRIPEFLOW_CONFIG=...", for the environment of a Subprocess.
  std::string GetConfigVariable() const { return "STRIPEFLOW_CONFIG=" + GetConfigPath(); }
  // A path for the test's own files.
  std::string GetScratchPath(const std::string& name) const { return root_.GetPath(name); }
  std::string GetDataDirectory(ProcessName name) const;

  Client Connect(ClientOptions options = {}) const;
  // Run and start `stripeflow <arguments>` against this cluster.
  CommandResult Run(const Arguments& arguments) const;
  std::unique_ptr<Subprocess> Spawn(Arguments arguments) const;
  // The output of `cluster status --json`.
  nlohmann::json GetStatus() const;
  void WaitUntilHealthy() const;

  // Starts the processes that are not running, and waits until all serve.
  void Up(const Arguments& up_arguments = {}) const;
  CommandResult TryUp(const Arguments& up_arguments = {}) const;
  void Down() const;

  // Starts one process without waiting. `arguments` follow the subcommand: {"replace"}, or flags.
  void Start(ProcessName name, const Arguments& arguments = {}) const;
  // Send SIGKILL and SIGTERM, and wait for the exit.
  void Kill(ProcessName name) const;
  void Stop(ProcessName name) const;
  void Pause(ProcessName name) const;
  void Resume(ProcessName name) const;
  // Empty if the process is not running.
  std::optional<pid_t> FindPid(ProcessName name) const;
  // Removes the data directory of a stopped process.
  void WipeDisk(ProcessName name) const;
  std::string ReadLog(ProcessName name) const;

 private:
  void CheckLogs() const;

  TemporaryDirectory root_;
  ClusterDirectory directory_;
};

}  // namespace stripeflow::test
