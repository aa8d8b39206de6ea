#pragma once

#include "meta/key_value/operation.h"
#include "meta/restore/rollback_guard.h"
#include "protocol/meta_watermark_messages.h"

namespace stripeflow::meta {

inline constexpr const char* kFileIdFloorKey = "/stripeflow/file_id_floor";

// Raises the floor of the file ids, unless the request allows one of `max_age`.
Task<Result<FileIdFloorReply>> GetFileIdFloor(const Clock& clock, const RollbackGuard& guard,
                                              Duration max_age, Operation& operation,
                                              const FileIdFloorRequest& request);

// Gives the floor a new revision, so that RollbackGuard counts a server that joins in `operation`
// among those that must confirm etcd. Requires RollbackGuard::is_confirmed_by_majority.
Task<Status> RewriteFileIdFloor(Operation& operation);

}  // namespace stripeflow::meta
