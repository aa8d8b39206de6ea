#pragma once

#include <string>

#include "meta/schema.h"

// The host of the disk that has registered last. An acting owner replaces `ServerRecord::address`,
// but holds no lock, so `lock_identity` keeps the disk's address meanwhile. It equals no process's
// lock identity, so all format versions can read it.
namespace stripeflow::meta {

// Call it before the registration of an acting owner changes `record` or `shard`.
void SaveDiskAddress(ServerRecord& record, const ShardState& shard);

// Returns an empty string if a service of release 0.5.0 has registered the acting owner.
std::string GetDiskAddress(const ServerRecord& record, const ShardState& shard);

// Returns false if either address is invalid.
bool HaveDifferentHosts(const std::string& first_address, const std::string& second_address);

}  // namespace stripeflow::meta
