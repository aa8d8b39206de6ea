#pragma once

#include "client/engine.h"
#include "protocol/size_watch_messages.h"

namespace stripeflow::client {

inline constexpr Duration kFailedWriteTimeout = 10 * kNoticeTimeout;

// Await it after a write of `file` has failed or was cancelled, and before its caller learns of
// that. It waits until the mappings of other mounts show the data that was sent. A mount does not
// see a store of a byte's old value, so it would replace that store when it applies the write
// later (specs/page_life_cycle.pml). It gives up on a silent home after kNoticeTimeout.
Task<> WaitForFailedWrite(EventLoop& loop, ClientEngine& engine, FileId file);

}  // namespace stripeflow::client
