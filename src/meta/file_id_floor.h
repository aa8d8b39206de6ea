#pragma once

#include "meta/view_cache.h"
#include "protocol/meta_watermark_messages.h"

namespace stripeflow::meta {

// Raises the floor of the file ids, unless the request allows a recent one.
Task<Result<FileIdFloorReply>> GetFileIdFloor(const Clock& clock, const ViewCache& views,
                                              Operation& operation,
                                              const FileIdFloorRequest& request);
Task<Result<FileId>> ReadFileIdFloor(Operation& operation);

}  // namespace stripeflow::meta
