#pragma once

#include "server/server_context.h"

namespace stripeflow {

// Answers UpdateMigrationRequest and ListMigrationsRequest. `context` must outlive the calls.
void RegisterMigrationHandlers(const ServerContext& context);

}  // namespace stripeflow
