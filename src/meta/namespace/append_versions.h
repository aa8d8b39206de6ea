#pragma once

#include "meta/key_value/operation.h"
#include "protocol/meta_append_messages.h"

namespace stripeflow::meta {

Task<Result<EmptyReply>> RecordAppendVersions(SpaceLimiter& space, Operation& operation,
                                              const RecordAppendVersionsRequest& request);
Task<Result<FindLaterAppendReply>> FindLaterAppend(Operation& operation,
                                                   const FindLaterAppendRequest& request);

}  // namespace stripeflow::meta
