#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/cluster_directory.h"
#include "config/options.h"

// Writes the configuration files of a cluster, local or on several hosts. Existing files keep the
// keys that are not mentioned.
namespace stripeflow {

// Values by TOML key.
using ConfigValues = std::map<std::string, std::string>;

// Options that are passed on to every process of a role.
struct ProcessSettings {
  void DefineOptions(OptionSet& options);
  // Refuses values with which a server would not start. An empty `chunk_size` is the default.
  // `segment_size` is that of its log, or 0 for a new one.
  Status ValidateServerValues(const std::string& chunk_size, std::uint32_t segment_size = 0) const;
  // Checks the settings of a new cluster, and selects the default redundancy for `server_count`.
  Status Resolve(std::size_t server_count);

  ConfigValues meta;  // Fixed once the cluster has started, except those for failover.
  ConfigValues server;
};

// Returns the default of a key of ProcessSettings::meta that is fixed, in canonical form.
std::string GetDefaultSetting(const std::string& key);

// All addresses are "host:port".
struct MetadataAddresses {
  // The IP address on which the processes listen.
  std::string bind_host;
  std::vector<std::string> etcd;
  std::vector<std::string> etcd_peers;
  std::vector<std::string> meta;
};

// Creates the cluster key and etcd's certificates, unless they exist.
Status CreateSecrets(const ClusterDirectory& directory, const MetadataAddresses& addresses);
// Lets a metadata service create the cluster once, when `server_count` storage servers have
// started.
Status PermitCreation(const ClusterDirectory& directory, std::size_t server_count);

Status UpdateConfig(const ClusterDirectory& directory, ProcessName name,
                    const ConfigValues& values);
// Adds `values` to those that later servers start with, and returns all of these.
Result<ConfigValues> StoreServerDefaults(const ClusterDirectory& directory, ConfigValues values);

// Creates the files of the etcd members and metadata services, stores `addresses` in these and in
// the storage servers' files, and finally writes client.toml.
Status WriteAddresses(const ClusterDirectory& directory, const MetadataAddresses& addresses);
Result<MetadataAddresses> ReadAddresses(const ClusterDirectory& directory);

}  // namespace stripeflow
