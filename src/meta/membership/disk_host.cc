#include "meta/membership/disk_host.h"

#include "net/socket_address.h"

namespace stripeflow::meta {
namespace {

constexpr std::string_view kAddressPrefix = "disk_address=";

}  // namespace

void SaveDiskAddress(ServerRecord& record, const ShardState& shard) {
  record.lock_identity = fmt::format("{}{}", kAddressPrefix, GetDiskAddress(record, shard));
}

std::string GetDiskAddress(const ServerRecord& record, const ShardState& shard) {
  if (shard.acting_owner == kNoServer) return record.address;
  if (!record.lock_identity.starts_with(kAddressPrefix)) return "";
  return record.lock_identity.substr(kAddressPrefix.size());
}

bool HaveDifferentHosts(const std::string& first_address, const std::string& second_address) {
  const Result<HostAndPort> first = SplitAddress(first_address);
  const Result<HostAndPort> second = SplitAddress(second_address);
  return first.ok() && second.ok() && first->host != second->host;
}

}  // namespace stripeflow::meta
