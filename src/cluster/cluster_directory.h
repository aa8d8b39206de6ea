#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace stripeflow {

// In start order. Each role is also the subcommand that runs it.
enum class Role : std::uint8_t { kEtcd, kMeta, kServer };

const char* GetRoleName(Role role);

struct ProcessName {
  Role role = Role::kServer;
  std::uint32_t index = 0;  // For a storage server, its id.

  // Such as "server-3".
  std::string ToString() const;
};

// The files of a cluster. The directory has one configuration file for each process, and these
// files alone define the cluster.
class ClusterDirectory {
 public:
  explicit ClusterDirectory(const std::string& path);
  static ClusterDirectory FromClientConfig(const std::string& config_path);

  const std::string& path() const { return path_; }
  // Resolves a path from a configuration file.
  std::string GetPath(const std::string& name) const;
  std::string GetClientConfigPath() const { return GetPath("client.toml"); }
  std::string GetServerDefaultsPath() const { return GetPath("added-servers.toml"); }
  std::string GetConfigPath(ProcessName name) const { return GetPath(name.ToString() + ".toml"); }
  std::string GetLogPath(ProcessName name) const {
    return GetPath("logs/" + name.ToString() + ".log");
  }
  std::string GetPidPath(ProcessName name) const {
    return GetPath("run/" + name.ToString() + ".pid");
  }
  Result<std::string> GetDataDirectory(ProcessName name) const;

  // client.toml is written last, so it marks a complete directory.
  bool HasCluster() const;
  // Returns an error unless `cluster up` created the directory.
  Status CheckLocalCluster() const;
  // Ordered by index.
  std::vector<ProcessName> ListProcesses(Role role) const;
  // One more than the highest id, including those of removed servers.
  std::uint32_t GetNextServerId() const;
  // Makes ListProcesses leave the server out. Its id is not reused.
  Status MarkServerRemoved(std::uint32_t id) const;

 private:
  std::vector<ProcessName> ListFiles(Role role, const std::string& suffix) const;

  std::string path_;
};

}  // namespace stripeflow
