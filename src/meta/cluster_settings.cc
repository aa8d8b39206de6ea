#include "meta/cluster_settings.h"

#include <bit>

#include "meta/active_format.h"

namespace stripeflow::meta {
namespace {

Status ValidateDuration(std::string_view name, Duration value, Duration minimum, Duration maximum) {
  if (value >= minimum && value <= maximum) return {};
  return MakeError(EINVAL, "{}={}ms is not between {}s and {}h", name, value / 1ms, minimum / 1s,
                   maximum / 60min);
}

ClusterSettings ApplyOptions(ClusterSettings settings, const MetaServiceOptions& options) {
  settings.redundancy = options.redundancy.value_or(settings.redundancy);
  if (options.redundancy) settings.parity_count = options.parity_count;
  settings.chunk_size = options.chunk_size.value_or(settings.chunk_size);
  settings.version_lifetime_ms = options.version_lifetime_ms.value_or(settings.version_lifetime_ms);
  settings.lease_duration_ms = options.lease_duration_ms.value_or(settings.lease_duration_ms);
  return settings;
}

std::string FormatSettings(const ClusterSettings& settings) {
  return fmt::format("redundancy={} chunk_size={} version_lifetime={}ms lease_duration={}ms",
                     settings.GetRedundancyName(), settings.chunk_size,
                     settings.version_lifetime_ms, settings.lease_duration_ms);
}

ClusterSettings CreateCluster(Operation& operation, EventLoop& loop, ClusterSettings settings) {
  loop.FillSecureRandom(std::as_writable_bytes(std::span(&settings.cluster_id, 1)));
  settings.cluster_id |= 1;
  const std::int64_t now_ns = loop.GetUnixTimeNs();
  operation.Watch(kFormatKey, 0);
  operation.transaction().puts.push_back({kFormatKey, std::to_string(kFormatVersion)});
  WriteInitialFormat(operation);
  operation.Write(kSettingsKey, settings);
  operation.Write(kMembershipKey, Marker());
  operation.Write(kFiles.GetKey(kRootDirectoryId), FileInfo{.id = kRootDirectoryId,
                                                            .type = FileType::kDirectory,
                                                            .mode = 01777,
                                                            .access_time_ns = now_ns,
                                                            .parent = kRootDirectoryId});
  operation.Write(kDirectoryTimes.GetKey(kRootDirectoryId), DirectoryTimes{now_ns, now_ns});
  return settings;
}

}  // namespace

Status ValidateSettings(const ClusterSettings& settings) {
  if (!std::has_single_bit(settings.chunk_size) || settings.chunk_size < kBlockSize ||
      settings.chunk_size > kMaxPayloadSize) {
    return MakeError(EINVAL, "chunk_size={} is not a power of two from {} to {}",
                     settings.chunk_size, kBlockSize, kMaxPayloadSize);
  }
  SF_RETURN_IF_ERROR(ValidateDuration("lease_duration", settings.GetLeaseDuration(),
                                      2 * kHeartbeatInterval, 60min));
  return ValidateDuration("version_lifetime", settings.GetVersionLifetime(), 1s, 24 * 60min);
}

Task<Result<ClusterSettings>> LoadOrCreateSettings(Operation& operation, EventLoop& loop,
                                                   const MetaServiceOptions& options,
                                                   bool may_create) {
  const KeyRange format_range{kFormatKey};
  SF_CO_ASSIGN_OR_RETURN(const auto format, co_await ReadRange(operation.store(), format_range));
  if (format.entries.empty()) {
    const ClusterSettings initial = ApplyOptions({}, options);
    SF_CO_RETURN_IF_ERROR(ValidateSettings(initial));
    if (!may_create) co_return Status(ENOMEDIUM, "etcd holds no cluster");
    co_return CreateCluster(operation, loop, initial);
  }
  const std::string& version = format.entries[0].value;
  if (version == "1" || version == "2" || version == "3" || version == "4" || version == "5" ||
      version == "6") {
    // Its values are valid as they are. The new number keeps older services from starting.
    operation.Watch(kFormatKey, format.entries[0].revision);
    operation.transaction().puts.push_back({kFormatKey, std::to_string(kFormatVersion)});
  } else if (version != std::to_string(kFormatVersion)) {
    co_return MakeError(EPROTONOSUPPORT,
                        "etcd holds format_version={}, but this release supports only 1 to {}",
                        version, kFormatVersion);
  }
  auto format_check =
      CheckFormatIsSupported(operation, GetSupportedFormatVersions(), "this metadata service");
  SF_CO_RETURN_IF_ERROR(co_await format_check);
  SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await operation.Read<ClusterSettings>(kSettingsKey));
  const ClusterSettings requested = ApplyOptions(stored.value, options);
  if (!HaveEqualFields(requested, stored.value)) {
    co_return MakeError(EINVAL, "the cluster was created with {}, which cannot be changed to {}",
                        FormatSettings(stored.value), FormatSettings(requested));
  }
  co_return stored.value;
}

}  // namespace stripeflow::meta
