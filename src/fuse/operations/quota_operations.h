#pragma once

#include "fuse/access/quota_table.h"
#include "fuse/shard.h"

// Enforces the quotas of a file's user and group. A call waits for the metadata service only if the
// mount's estimate is outdated or exceeds a limit, and gets EDQUOT only if a new count confirms
// that.
namespace stripeflow::mount {

// Await it when the file is opened for writing, so that the writes have limits to go by
// while no metadata service answers.
Task<Status> LoadQuotas(Shard& shard, const FileNode& node);
// Await it before creating a file, a directory or a symbolic link.
Task<Result<QuotaReservation>> ChargeNewFile(Shard& shard, const CreateRequest& create);
// Await it on the node's shard, before a call that raises the size to at least `end_offset`.
Task<Result<QuotaReservation>> ChargeSize(Shard& shard, FileNode& node, std::uint64_t end_offset);
Task<Result<QuotaReservation>> ChargeAppend(Shard& shard, FileNode& node, std::uint64_t size);
// Call it once the node's known size is that of this mount's truncate.
void RecordOwnTruncate(Shard& shard, const FileNode& node);
// Await it on the file's shard, before `update`, which may give the file to another owner.
Task<Result<QuotaReservation>> ChargeNewOwners(Shard& shard, const fuse_ctx& caller,
                                               const SetAttributesRequest& update);
// Returns the limits and the usage from a new count. Without limits, there is none unless
// `counts_unlimited` is set.
Task<Result<OwnerQuota>> FetchQuota(Shard& shard, QuotaOwner owner, bool counts_unlimited);

}  // namespace stripeflow::mount
