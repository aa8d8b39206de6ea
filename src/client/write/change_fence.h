#pragma once

#include "client/call.h"

namespace stripeflow::client {

using VersionMap = std::map<ServerId, Version>;  // By home.

// Afterwards, each truncate up to `versions` is in the call's known size, or will never commit.
Task<Status> ResolveTruncates(Call& call, VersionMap versions);

// The same, but it needs the metadata service only for a truncate that its homes have not applied.
Task<Status> LoadTruncates(Call& call, VersionMap versions);

// See ClientEngine::FenceChanges.
Task<Result<FenceResult>> RunFenceChanges(Call& call, std::vector<ServerId> homes);

}  // namespace stripeflow::client
