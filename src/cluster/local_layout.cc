#include "cluster/local_layout.h"

#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>

#include "base/durable_directory.h"
#include "config/toml_file.h"
#include "store/data_directory.h"

namespace stripeflow {
namespace {

// Left free on each file system, for the index, the logs and etcd.
constexpr std::uint64_t kMinReservedSize = 128 * kMiB;
constexpr std::uint64_t kReservedFractionDivisor = 20;

struct Disk {
  std::string data_directory;
  dev_t device = 0;
  std::uint64_t usable_size = 0;
};

Result<std::uint32_t> GetServerCount(const LocalLayout& layout, std::uint32_t default_count) {
  if (layout.disks.empty()) return layout.server_count.value_or(default_count);
  if (layout.server_count.value_or(layout.disks.size()) == layout.disks.size()) {
    return static_cast<std::uint32_t>(layout.disks.size());
  }
  return MakeError(EINVAL, "--servers {} contradicts --disks, which lists {}", *layout.server_count,
                   layout.disks.size());
}

std::string GetDataDirectory(const LocalLayout& layout, std::uint32_t id) {
  std::string name = ProcessName{Role::kServer, id}.ToString();
  if (layout.disks.empty()) return name;
  return ClusterDirectory(layout.disks[id]).GetPath("stripeflow-" + name);
}

Result<Disk> InspectDisk(const ClusterDirectory& directory, const LocalLayout& layout,
                         std::uint32_t id) {
  const std::string path = layout.disks.empty() ? directory.path() : layout.disks[id];
  struct stat status {};
  struct statvfs space {};
  SF_RETURN_IF_ERROR(EnsureDirectory(path, 0700).WithContext("cannot use the disk " + path));
  if (::stat((path + "/").c_str(), &status) != 0 || ::access(path.c_str(), W_OK | X_OK) != 0 ||
      ::statvfs(path.c_str(), &space) != 0) {
    return MakeSystemError("cannot use the disk " + path);
  }
  const std::uint64_t free_size = space.f_bavail * space.f_frsize;
  const std::uint64_t reserved_size =
      std::min(free_size / 4, std::max(free_size / kReservedFractionDivisor, kMinReservedSize));
  return Disk{GetDataDirectory(layout, id), status.st_dev, free_size - reserved_size};
}

// Writes the files of the servers from `first_id` to `server_count` - 1.
Status AddServers(const ClusterDirectory& directory, const LocalLayout& layout,
                  std::uint32_t first_id, std::uint32_t server_count) {
  std::vector<Disk> disks;
  for (std::uint32_t id = first_id; id < server_count; ++id) {
    SF_ASSIGN_OR_RETURN(disks.emplace_back(), InspectDisk(directory, layout, id));
  }
  SF_ASSIGN_OR_RETURN(const ConfigValues stored_values,
                      StoreServerDefaults(directory, layout.settings.server));
  for (std::uint32_t id = first_id; id < server_count; ++id) {
    const Disk& disk = disks[id - first_id];
    const std::uint64_t sharing_count =
        layout.disks.empty() ? server_count : std::ranges::count(disks, disk.device, &Disk::device);
    ConfigValues values = stored_values;
    values.insert({{"id", std::to_string(id)},
                   {"data_directory", disk.data_directory},
                   {"capacity", FormatExactSize(disk.usable_size / sharing_count / kMiB * kMiB)}});
    SF_RETURN_IF_ERROR(UpdateConfig(directory, {Role::kServer, id}, values));
  }
  return {};
}

Status CheckDomainCount(const LocalLayout& layout, std::uint32_t server_count) {
  if (layout.domain_count.value_or(0) <= server_count) return {};
  return MakeError(EINVAL, "--failure-domains {} exceeds the {} servers", *layout.domain_count,
                   server_count);
}

// Without `domain_count`, it keeps the present domains, and spreads the other servers over them.
Status AssignDomains(const ClusterDirectory& directory, std::optional<std::uint32_t> domain_count) {
  std::vector<std::string> names;
  for (std::uint32_t index = 0; index < domain_count.value_or(0); ++index) {
    names.push_back(fmt::format("domain-{}", index));
  }
  std::vector<ProcessName> unassigned;
  for (const ProcessName server : directory.ListProcesses(Role::kServer)) {
    SF_ASSIGN_OR_RETURN(const ConfigFile file, ConfigFile::Load(directory.GetConfigPath(server)));
    const std::string name = file.Get("failure_domain");
    if (domain_count || name.empty()) {
      unassigned.push_back(server);
    } else if (std::ranges::find(names, name) == names.end()) {
      names.push_back(name);
    }
  }
  if (names.empty()) return {};
  for (const ProcessName server : unassigned) {
    SF_RETURN_IF_ERROR(
        UpdateConfig(directory, server, {{"failure_domain", names[server.index % names.size()]}}));
  }
  return {};
}

Result<MetadataAddresses> ReserveAddresses(PortReservation& ports, std::size_t etcd_count,
                                           std::size_t meta_count) {
  MetadataAddresses addresses{.bind_host = ports.host()};
  SF_ASSIGN_OR_RETURN(addresses.etcd, ports.ReserveAddresses(etcd_count));
  SF_ASSIGN_OR_RETURN(addresses.etcd_peers, ports.ReserveAddresses(etcd_count));
  SF_ASSIGN_OR_RETURN(addresses.meta, ports.ReserveAddresses(meta_count));
  return addresses;
}

Status ReplaceTakenPorts(MetadataAddresses& addresses) {
  PortReservation ports(addresses.bind_host);
  std::vector lists = {&addresses.meta, &addresses.etcd};
  // Members find each other through the peer addresses that are stored in their data.
  if (addresses.etcd_peers.size() == 1) lists.push_back(&addresses.etcd_peers);
  for (std::vector<std::string>* list : lists) {
    for (std::string& address : *list) {
      if (ports.ReclaimAddress(address)) continue;
      SF_ASSIGN_OR_RETURN(const std::vector<std::string> replacement, ports.ReserveAddresses(1));
      address = replacement.front();
    }
  }
  return {};
}

Status CheckUnchanged(const std::string& key, const std::string& current_value,
                      const std::string& value) {
  if (value == current_value) return {};
  return MakeError(EINVAL, "the existing cluster has {}={}, which cannot be changed to {}", key,
                   current_value, value);
}

Status CheckFixedSettings(const ClusterDirectory& directory, const LocalLayout& layout) {
  SF_ASSIGN_OR_RETURN(const ConfigFile meta,
                      ConfigFile::Load(directory.GetConfigPath({Role::kMeta, 0})));
  SF_RETURN_IF_ERROR(layout.settings.ValidateServerValues(meta.Get("chunk_size")));
  for (const auto& [key, value] : layout.settings.meta) {
    if (key == "failover" || key == "rebuild_delay") continue;
    const std::string stored = meta.Get(key);
    SF_RETURN_IF_ERROR(
        CheckUnchanged(key, stored.empty() ? GetDefaultSetting(key) : stored, value));
  }
  const auto check_count = [&](const char* key, Role role, std::optional<std::uint32_t> count) {
    const std::size_t current_count = directory.ListProcesses(role).size();
    return CheckUnchanged(key, std::to_string(current_count),
                          std::to_string(count.value_or(current_count)));
  };
  SF_RETURN_IF_ERROR(check_count("metas", Role::kMeta, layout.meta_count));
  SF_RETURN_IF_ERROR(check_count("etcd_members", Role::kEtcd, layout.etcd_count));
  for (const ProcessName server : directory.ListProcesses(Role::kServer)) {
    SF_ASSIGN_OR_RETURN(const std::string path, directory.GetDataDirectory(server));
    SF_RETURN_IF_ERROR(
        layout.settings.ValidateServerValues(meta.Get("chunk_size"), ReadSegmentSize(path))
            .WithContext(server.ToString()));
    if (server.index >= layout.disks.size()) continue;
    SF_RETURN_IF_ERROR(
        CheckUnchanged("data_directory", path, GetDataDirectory(layout, server.index)));
  }
  return {};
}

}  // namespace

Status CreateLocalLayout(const ClusterDirectory& directory, LocalLayout layout,
                         PortReservation& ports) {
  SF_ASSIGN_OR_RETURN(const std::uint32_t server_count,
                      GetServerCount(layout, kDefaultServerCount));
  SF_RETURN_IF_ERROR(CheckDomainCount(layout, server_count));
  SF_RETURN_IF_ERROR(layout.settings.Resolve(server_count));
  if (layout.domain_count == 2U && layout.settings.meta.at("redundancy") == "parity2")
    return MakeError(EINVAL, "--redundancy parity2 needs 3 --failure-domains, not 2");
  SF_ASSIGN_OR_RETURN(
      const MetadataAddresses addresses,
      ReserveAddresses(ports, layout.etcd_count.value_or(1), layout.meta_count.value_or(1)));
  SF_RETURN_IF_ERROR(AddServers(directory, layout, 0, server_count));
  SF_RETURN_IF_ERROR(AssignDomains(directory, layout.domain_count));
  SF_RETURN_IF_ERROR(CreateSecrets(directory, addresses));
  SF_RETURN_IF_ERROR(PermitCreation(directory, /*server_count=*/0));
  for (std::uint32_t index = 0; index < addresses.etcd.size(); ++index) {
    const ProcessName name{Role::kEtcd, index};
    SF_RETURN_IF_ERROR(UpdateConfig(directory, name, {{"data_directory", name.ToString()}}));
  }
  for (std::uint32_t index = 0; index < addresses.meta.size(); ++index) {
    SF_RETURN_IF_ERROR(UpdateConfig(directory, {Role::kMeta, index}, layout.settings.meta));
  }
  return WriteAddresses(directory, addresses);
}

Status UpdateLocalLayout(const ClusterDirectory& directory, const LocalLayout& layout,
                         bool is_stopped) {
  const std::uint32_t next_id = directory.GetNextServerId();
  SF_ASSIGN_OR_RETURN(const std::uint32_t server_count, GetServerCount(layout, next_id));
  if (server_count < next_id) {
    return MakeError(EINVAL,
                     "the existing cluster has server ids up to {}, so it cannot have {} servers; "
                     "remove a server with \"stripeflow server drain\"",
                     next_id - 1, server_count);
  }
  SF_RETURN_IF_ERROR(CheckDomainCount(layout, server_count));
  SF_RETURN_IF_ERROR(CheckFixedSettings(directory, layout));
  for (const ProcessName server : directory.ListProcesses(Role::kServer)) {
    SF_RETURN_IF_ERROR(UpdateConfig(directory, server, layout.settings.server));
  }
  for (const ProcessName meta : directory.ListProcesses(Role::kMeta)) {
    SF_RETURN_IF_ERROR(UpdateConfig(directory, meta, layout.settings.meta));
  }
  SF_RETURN_IF_ERROR(AddServers(directory, layout, next_id, server_count));
  SF_RETURN_IF_ERROR(AssignDomains(directory, layout.domain_count));

  SF_ASSIGN_OR_RETURN(MetadataAddresses addresses, ReadAddresses(directory));
  if (is_stopped) SF_RETURN_IF_ERROR(ReplaceTakenPorts(addresses));
  return WriteAddresses(directory, addresses);
}

}  // namespace stripeflow
