#pragma once

#include <gtest/gtest.h>

#include <csignal>
#include <memory>
#include <optional>
#include <string>

#include "support/test_cluster.h"

namespace stripeflow::test {

// Whether this process can mount with --async-io.
bool SupportsAsyncIo();
// Whether STRIPEFLOW_TEST_ASYNC_IO is set. Each mount without a launcher then gets --async-io.
bool UsesAsyncIo();

// A `stripeflow mount` process on a temporary directory. Construction throws on failure.
class TestMount {
 public:
  // `launcher` is a command that executes its further arguments.
  TestMount(const TestCluster& cluster, const Arguments& arguments, const Arguments& launcher = {});
  // Fails the test unless the process exits cleanly or was killed with Kill.
  ~TestMount();

  const std::string& path() const { return directory_.path(); }
  std::string GetPath(const std::string& name) const { return directory_.GetPath(name); }
  pid_t pid() const { return process_->pid(); }

  void Pause();
  void Resume() { process_->SendSignal(SIGCONT); }
  void Kill();
  void RequestStop() { process_->SendSignal(SIGTERM); }

 private:
  TemporaryDirectory directory_;
  std::unique_ptr<Subprocess> process_;
  bool is_killed_ = false;
};

// Returns whether a file system is mounted on `path`, without accessing it.
bool IsMounted(const std::string& path);

// A cluster with two mounts, which stand for two hosts.
class MountFixture : public ::testing::Test {
 protected:
  void SetUp() override;
  virtual Arguments GetClusterArguments() const { return {"--servers", "3"}; }
  // For the first mount. The second has the defaults.
  virtual Arguments GetMountArguments() const { return {}; }
  virtual Arguments GetMountLauncher() const { return {}; }

  TestCluster& cluster() { return *cluster_; }
  TestMount& first_mount() { return *first_mount_; }
  std::string GetPath(const std::string& name) const { return first_mount_->GetPath(name); }
  std::string GetSecondPath(const std::string& name) const { return second_mount_->GetPath(name); }
  ProcessName FindHome(const std::string& name, std::size_t unit_index) {
    return Server(GetValue(cluster().Connect().Stat("/" + name)).servers.at(unit_index));
  }

 private:
  std::optional<TestCluster> cluster_;
  std::optional<TestMount> first_mount_;
  std::optional<TestMount> second_mount_;
};

// A file that the first mount creates has all its data on one server. Without the other one, its
// buffered writes return, but cannot become durable.
class WriteBehindFixture : public MountFixture {
 protected:
  Arguments GetClusterArguments() const override { return {"--servers", "2", "--failover", "off"}; }
  Arguments GetMountArguments() const override { return {"--write-behind", "--stripe-count", "1"}; }
  ProcessName FindParityServer(const std::string& name) {
    return Server(1 - FindHome(name, 0).index);
  }
};

}  // namespace stripeflow::test
