#pragma once

#include "meta/key_value/operation.h"
#include "meta/membership/view_cache.h"

namespace stripeflow::meta {

// Starts a server's next incarnation. The reply has no view yet.
Task<Result<RegisterReply>> RegisterServer(Operation& operation, ViewCache& views,
                                           const RegisterRequest& request);

}  // namespace stripeflow::meta
