#include "cluster/configuration.h"

#include <unistd.h>

#include "cluster/creation_permit.h"
#include "config/toml_file.h"
#include "etcd/certificates.h"
#include "meta/cluster_settings.h"
#include "net/credentials.h"
#include "net/socket_address.h"
#include "protocol/guarantee_messages.h"
#include "server/server_options.h"
#include "store/space/segment_table.h"

namespace stripeflow {
namespace {

constexpr const char* kKeyFileName = "cluster.key";
constexpr const char* kCertificateDirectoryName = "tls";

using ConfigLists = std::map<std::string, std::vector<std::string>>;

Status UpdateConfigFile(const std::string& path, const ConfigValues& values,
                        const ConfigLists& lists) {
  SF_ASSIGN_OR_RETURN(ConfigFile file, ConfigFile::Load(path));
  for (const auto& [key, value] : values) file.Set(key, value);
  for (const auto& [key, list] : lists) file.SetList(key, list);
  return file.Save();
}

// Adds an option that stores its value in `values` in canonical form, so that values compare equal.
template <typename Parser, typename Formatter>
void AddSetting(OptionSet& options, ConfigValues& values, const std::string& name,
                const std::string& value_name, const std::string& help, Parser parse,
                Formatter format) {
  options.AddValue(name, value_name, "", help,
                   [=, &values, key = Option{.name = name}.GetKey()](const std::string& text) {
                     SF_ASSIGN_OR_RETURN(const auto value, parse(text));
                     values[key] = format(value);
                     return Status();
                   });
}

auto MakeChoiceParser(std::vector<std::string> choices) {
  return [choices = std::move(choices)](const std::string& text) -> Result<std::string> {
    if (std::ranges::count(choices, text) != 0) return text;
    return MakeError(EINVAL, "\"{}\" is not one of {}", text, fmt::join(choices, ", "));
  };
}

std::uint32_t ClampTo32Bits(std::uint64_t value) {
  return std::min<std::uint64_t>(value, UINT32_MAX);
}

// `values` are in canonical form.
Status ValidateClusterSettings(const ConfigValues& values) {
  ClusterSettings settings;
  for (const auto& [key, text] : values) {
    if (key == "chunk_size") settings.chunk_size = ClampTo32Bits(*ParseSize(text));
    if (key == "lease_duration")
      settings.lease_duration_ms = ClampTo32Bits(*ParseDuration(text) / 1ms);
    if (key == "version_lifetime")
      settings.version_lifetime_ms = ClampTo32Bits(*ParseDuration(text) / 1ms);
  }
  return meta::ValidateSettings(settings);
}

}  // namespace

void ProcessSettings::DefineOptions(OptionSet& options) {
  const auto add_size = [&](ConfigValues& values, const char* name, const char* help) {
    AddSetting(options, values, name, "SIZE", help, ParseSize, FormatExactSize);
  };
  const auto add_duration = [&](const char* name, const char* help) {
    AddSetting(options, meta, name, "DURATION", help, ParseDuration, FormatExactDuration);
  };
  AddSetting(options, meta, "redundancy", "parity|parity2|none",
             "Whether data survives the loss of one failure domain, two, or none (default: "
             "parity, or none with one server)",
             MakeChoiceParser({"parity", "parity2", "none"}), std::identity());
  add_size(meta, "chunk-size", "Largest unit of a flow; see \"meta --help\"");
  add_duration("lease-duration", "Lease of servers and lock holders; see \"meta --help\"");
  add_duration("version-lifetime", "Longest time that a write may take; see \"meta --help\"");
  AddSetting(options, meta, "failover", "on|off",
             "Whether the others take over from a lost server (default: on)",
             MakeChoiceParser({"on", "off"}), std::identity());
  add_duration("rebuild-delay", "Time from a failover until the rebuild (default: 10min)");
  AddSetting(options, server, "failover-timeout", "DURATION",
             "Silence after which a server fails over; see \"server --help\"", ParseDuration,
             FormatExactDuration);
  add_size(server, "capacity", "Size limit of each server's data");
  AddSetting(options, server, "rebuild-reserve", "auto|on|off",
             "Whether servers keep space for a rebuild; see \"server --help\"",
             MakeChoiceParser({"auto", "on", "off"}), std::identity());
  AddSetting(options, server, "rebuild-percent", "N",
             "Share of each disk for a rebuild beside a job; see \"server --help\"", ParseUnsigned,
             [](std::uint64_t value) { return std::to_string(value); });
  add_size(server, "pool-size", "Each server's write buffers; see \"server --help\"");
  add_size(server, "cache-size", "Each server's read cache; see \"server --help\"");
  AddSetting(options, server, "ring-depth", "N", "Buffers for each flow; see \"server --help\"",
             ParseUnsigned, [](std::uint64_t value) { return std::to_string(value); });
}

Status ProcessSettings::ValidateServerValues(const std::string& chunk_size,
                                             std::uint32_t segment_size) const {
  StoreOptions store;
  store.segment_size = segment_size;
  FlowOptions flows;
  if (!chunk_size.empty()) {
    SF_ASSIGN_OR_RETURN(store.chunk_size, ParseSize(chunk_size));
  }
  for (const auto& [key, text] : server) {
    if (key == "failover_timeout" && *ParseDuration(text) < kMinFailoverTimeout) {
      return MakeError(EINVAL, "failover_timeout={} is below {}", text,
                       FormatExactDuration(kMinFailoverTimeout));
    }
    if (key == "rebuild_percent" && *ParseUnsigned(text) > 100)
      return MakeError(EINVAL, "rebuild_percent={} exceeds 100", text);
    if (key == "capacity") store.capacity = *ParseSize(text);
    if (key == "pool_size") flows.write_pool_size = *ParseSize(text);
    if (key == "cache_size") flows.read_pool_size = *ParseSize(text) / 2;
    if (key == "ring_depth") flows.ring_depth = ClampTo32Bits(*ParseUnsigned(text));
  }
  if (server.contains("capacity")) SF_RETURN_IF_ERROR(ChooseSegmentSize(store));
  return ValidateFlowOptions(flows, store.chunk_size);
}

Status ProcessSettings::Resolve(std::size_t server_count) {
  SF_RETURN_IF_ERROR(ValidateClusterSettings(meta));
  SF_RETURN_IF_ERROR(ValidateServerValues(meta.contains("chunk_size") ? meta["chunk_size"] : ""));
  const auto entry = meta.try_emplace("redundancy", server_count > 1 ? "parity" : "none").first;
  const std::size_t min_count = entry->second == "parity2" ? 3 : 2;
  if (server_count >= min_count || entry->second == "none") return {};
  return MakeError(EINVAL, "--redundancy {} needs at least {} servers", entry->second, min_count);
}

std::string GetDefaultSetting(const std::string& key) {
  const ClusterSettings settings;
  if (key == "chunk_size") return FormatExactSize(settings.chunk_size);
  if (key == "lease_duration") return FormatExactDuration(settings.GetLeaseDuration());
  return key == "version_lifetime" ? FormatExactDuration(settings.GetVersionLifetime()) : "parity";
}

Status CreateSecrets(const ClusterDirectory& directory, const MetadataAddresses& addresses) {
  const std::string key_path = directory.GetPath(kKeyFileName);
  if (::access(key_path.c_str(), F_OK) != 0) SF_RETURN_IF_ERROR(CreateKeyFile(key_path));
  std::vector<std::string> hosts;
  for (const std::string& address : addresses.etcd) {
    SF_ASSIGN_OR_RETURN(HostAndPort parts, SplitAddress(address));
    hosts.push_back(std::move(parts.host));
  }
  const Status status = CreateCertificates(directory.GetPath(kCertificateDirectoryName), hosts);
  return status.code() == EEXIST ? Status() : status;
}

Status PermitCreation(const ClusterDirectory& directory, std::size_t server_count) {
  return WriteCreationPermit(directory.GetPath(kCertificateDirectoryName), server_count);
}

Status UpdateConfig(const ClusterDirectory& directory, ProcessName name,
                    const ConfigValues& values) {
  return UpdateConfigFile(directory.GetConfigPath(name), values, {});
}

Result<ConfigValues> StoreServerDefaults(const ClusterDirectory& directory, ConfigValues values) {
  const std::string path = directory.GetServerDefaultsPath();
  SF_RETURN_IF_ERROR(UpdateConfigFile(path, values, {}));
  SF_ASSIGN_OR_RETURN(const ConfigFile file, ConfigFile::Load(path));
  for (const TomlEntry& entry : file.entries()) values[entry.key] = file.Get(entry.key);
  return values;
}

Status WriteAddresses(const ClusterDirectory& directory, const MetadataAddresses& addresses) {
  for (std::uint32_t index = 0; index < addresses.etcd.size(); ++index) {
    SF_RETURN_IF_ERROR(
        UpdateConfigFile(directory.GetConfigPath({Role::kEtcd, index}),
                         {{"index", std::to_string(index)},
                          {"bind", addresses.bind_host},
                          {"tls_dir", kCertificateDirectoryName}},
                         {{"members", addresses.etcd}, {"peers", addresses.etcd_peers}}));
  }
  for (std::uint32_t index = 0; index < addresses.meta.size(); ++index) {
    SF_ASSIGN_OR_RETURN(const HostAndPort meta, SplitAddress(addresses.meta[index]));
    SF_RETURN_IF_ERROR(UpdateConfigFile(directory.GetConfigPath({Role::kMeta, index}),
                                        {{"listen", addresses.bind_host + ':' + meta.port},
                                         {"key_file", kKeyFileName},
                                         {"tls_dir", kCertificateDirectoryName}},
                                        {{"etcd", addresses.etcd}}));
  }
  std::vector<std::string> paths;
  for (const ProcessName server : directory.ListProcesses(Role::kServer)) {
    paths.push_back(directory.GetConfigPath(server));
  }
  paths.push_back(directory.GetClientConfigPath());
  for (const std::string& path : paths) {
    SF_RETURN_IF_ERROR(
        UpdateConfigFile(path, {{"key_file", kKeyFileName}}, {{"meta", addresses.meta}}));
  }
  return {};
}

Result<MetadataAddresses> ReadAddresses(const ClusterDirectory& directory) {
  SF_ASSIGN_OR_RETURN(const ConfigFile client, ConfigFile::Load(directory.GetClientConfigPath()));
  SF_ASSIGN_OR_RETURN(const ConfigFile etcd,
                      ConfigFile::Load(directory.GetConfigPath({Role::kEtcd, 0})));
  return MetadataAddresses{etcd.Get("bind"), etcd.GetList("members"), etcd.GetList("peers"),
                           client.GetList("meta")};
}

}  // namespace stripeflow
