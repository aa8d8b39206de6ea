#pragma once

#include "meta/operation.h"
#include "meta/view_cache.h"

namespace stripeflow::meta {

// Starts a server's next incarnation. The reply has no view yet.
Task<Result<RegisterReply>> RegisterServer(Operation& operation, ViewCache& views,
                                           const RegisterRequest& request);

}  // namespace stripeflow::meta
