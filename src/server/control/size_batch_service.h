#pragma once

#include "server/server_context.h"

namespace stripeflow {

// Registers the handler of SizeBatchRequest. `context` must outlive the service.
void RegisterSizeBatchHandler(const ServerContext& context);

}  // namespace stripeflow
