#include "cluster/cluster_directory.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/durable_directory.h"
#include "config/toml_file.h"
#include "config/units.h"

namespace stripeflow {
namespace {

constexpr const char* kRemovedSuffix = ".toml.removed";

}  // namespace

const char* GetRoleName(Role role) {
  if (role == Role::kEtcd) return "etcd";
  return role == Role::kMeta ? "meta" : "server";
}

std::string ProcessName::ToString() const { return fmt::format("{}-{}", GetRoleName(role), index); }

ClusterDirectory::ClusterDirectory(const std::string& path) {
  std::error_code error;
  path_ = std::filesystem::weakly_canonical(std::filesystem::absolute(path), error);
  if (error) path_ = std::filesystem::absolute(path);
}

ClusterDirectory ClusterDirectory::FromClientConfig(const std::string& config_path) {
  return ClusterDirectory(std::filesystem::absolute(config_path).parent_path());
}

std::string ClusterDirectory::GetPath(const std::string& name) const {
  return std::filesystem::path(path_) / name;
}

Result<std::string> ClusterDirectory::GetDataDirectory(ProcessName name) const {
  SF_ASSIGN_OR_RETURN(const ConfigFile config, ConfigFile::Load(GetConfigPath(name)));
  const std::string path = config.Get("data_directory");
  if (path.empty()) return MakeError(EINVAL, "{}: missing key data_directory", GetConfigPath(name));
  return GetPath(path);
}

bool ClusterDirectory::HasCluster() const {
  return ::access(GetClientConfigPath().c_str(), F_OK) == 0;
}

Status ClusterDirectory::CheckLocalCluster() const {
  if (::access(GetClientConfigPath().c_str(), R_OK) != 0) {
    return MakeSystemError(fmt::format("{} is not a cluster directory: client.toml", path_));
  }
  if (::access(GetPath("run").c_str(), F_OK) == 0) return {};
  return MakeError(EINVAL, "{} has a client.toml but was not created by \"cluster up\"", path_);
}

std::vector<ProcessName> ClusterDirectory::ListProcesses(Role role) const {
  return ListFiles(role, ".toml");
}

std::uint32_t ClusterDirectory::GetNextServerId() const {
  std::uint32_t next_id = 0;
  for (const char* suffix : {".toml", kRemovedSuffix}) {
    const std::vector<ProcessName> servers = ListFiles(Role::kServer, suffix);
    if (!servers.empty()) next_id = std::max(next_id, servers.back().index + 1);
  }
  return next_id;
}

Status ClusterDirectory::MarkServerRemoved(std::uint32_t id) const {
  const ProcessName name{Role::kServer, id};
  const std::string path = GetConfigPath(name);
  if (::rename(path.c_str(), GetPath(name.ToString() + kRemovedSuffix).c_str()) == 0) {
    return SyncParentDirectory(path);
  }
  return errno == ENOENT ? Status() : MakeSystemError("cannot rename " + path);
}

std::vector<ProcessName> ClusterDirectory::ListFiles(Role role, const std::string& suffix) const {
  std::vector<ProcessName> names;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(path_, ignored)) {
    const std::string file_name = entry.path().filename();
    const std::size_t begin = file_name.find('-') + 1;
    const auto index = ParseUnsigned(file_name.substr(begin, file_name.find('.') - begin));
    if (!index.ok()) continue;
    const ProcessName name{role, static_cast<std::uint32_t>(*index)};
    if (file_name == name.ToString() + suffix) names.push_back(name);
  }
  std::ranges::sort(names, {}, &ProcessName::index);
  return names;
}

}  // namespace stripeflow
