#pragma once

#include "meta_client/meta_client.h"

namespace stripeflow {

// Starts or cancels the drain of `server`. After ETIMEDOUT it may still take effect, but not after
// a later call has succeeded.
Task<Status> SetServerDraining(MetaClient& meta, ServerId server, bool is_draining,
                               Duration timeout);

}  // namespace stripeflow
