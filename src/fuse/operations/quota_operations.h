#pragma once

#include "fuse/access/quota_table.h"
#include "fuse/shard.h"

// Enforces the quota of a file's owner. A call waits for the metadata service only if the mount's
// estimate is outdated or exceeds a limit, and gets EDQUOT only if a new count confirms that.
namespace stripeflow::mount {

// Await it when a file of `uid` is opened for writing, so that the writes have limits to go by
// while no metadata service answers.
Task<Status> LoadQuota(Shard& shard, std::uint32_t uid);
// Await it before creating a file, a directory or a symbolic link.
Task<Result<QuotaReservation>> ChargeNewFile(Shard& shard, std::uint32_t uid);
// Await it on the node's shard, before a call that raises the size to at least `end_offset`.
Task<Result<QuotaReservation>> ChargeSize(Shard& shard, FileNode& node, std::uint64_t end_offset);
Task<Result<QuotaReservation>> ChargeAppend(Shard& shard, FileNode& node, std::uint64_t size);
// Returns the limits and the usage from a new count.
Task<Result<UserQuota>> FetchUserQuota(Shard& shard, std::uint32_t uid);

}  // namespace stripeflow::mount
