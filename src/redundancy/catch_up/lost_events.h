#pragma once

#include "protocol/peer_messages.h"
#include "redundancy/context.h"

namespace stripeflow {

// A restore of etcd loses file events that only some servers have applied. A scan of all files
// brings this server the truncates and tombstones of `peer`. For the `page` of such a scan that
// starts at `cursor`, this does the rest: it deletes the files whose tombstones `peer` has dropped,
// and sends `peer` the truncates that it lacks.
Task<Status> ExchangeLostEvents(RedundancyContext& context, ServerId peer, const ScanCursor& cursor,
                                const ScanReply& page);

}  // namespace stripeflow
