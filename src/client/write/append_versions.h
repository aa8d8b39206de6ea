#pragma once

#include "client/call.h"
#include "client/write/write_call.h"

// An append can replace a buffered write only if their home has forgotten that write: after
// kBufferedWriteLifetime, or in a later incarnation. Such an append has a durable record of a
// version above the write's, which outlasts the announcements in the home's memory.
namespace stripeflow::client {

// Await it before the append's announcement. `request_time` precedes the requests for `grants`.
Task<Status> RecordAppendVersions(Call& call, const GrantMap& grants, TimePoint request_time);
// Whether an append may have replaced the buffered write with `grants`, which is durable.
Task<Result<bool>> MayHaveLaterAppend(Call& call, const GrantMap& grants);

}  // namespace stripeflow::client
