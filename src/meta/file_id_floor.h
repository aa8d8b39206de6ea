#pragma once

#include "meta/operation.h"
#include "meta/rollback_guard.h"
#include "protocol/meta_watermark_messages.h"

namespace stripeflow::meta {

inline constexpr const char* kFileIdFloorKey = "/stripeflow/file_id_floor";

// Raises the floor of the file ids, unless the request allows one of `max_age`.
Task<Result<FileIdFloorReply>> GetFileIdFloor(const Clock& clock, const RollbackGuard& guard,
                                              Duration max_age, Operation& operation,
                                              const FileIdFloorRequest& request);

}  // namespace stripeflow::meta
