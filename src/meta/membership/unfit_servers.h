#pragma once

#include "meta/key_value/operation.h"
#include "meta/membership/view_cache.h"

// Servers that hold their lease, or release it, although they should not own their shard.
namespace stripeflow::meta {

// Buffers the record behind ServerInfo::unfit_revision.
void WriteUnfitServer(Operation& operation, ServerId id, const UnfitRecord& record);

// Passes the report on to the server through the view, unless its shard cannot move.
Task<Result<EmptyReply>> ReportUnreachable(ViewCache& views, const EventLoop& loop,
                                           Operation& operation,
                                           const ReportUnreachableRequest& request);

}  // namespace stripeflow::meta
