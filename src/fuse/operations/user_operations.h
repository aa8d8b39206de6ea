#pragma once

#include "fuse/shard.h"
#include "mount_protocol/user_ioctls.h"

// The ioctls of mount_protocol/user_ioctls.h.
namespace stripeflow::mount {

Task<Status> GetStriping(Shard& shard, Request& request, FileId id);
Task<Status> SetStriping(Shard& shard, Request& request, FileId id, StripingMessage message);
Task<Status> GetWriteBehind(Shard& shard, Request& request, FileId id);
Task<Status> SetWriteBehind(Shard& shard, Request& request, FileId id, WriteBehindMessage message);
Task<Status> GetQuota(Shard& shard, Request& request, OwnerKind kind, QuotaMessage message);

}  // namespace stripeflow::mount
