#pragma once

#include <vector>

#include "client/call.h"

namespace stripeflow::client {

// Returns a truncate version from each server of the file, in layout order. They are a consistent
// cut: there is one instant such that exactly the writes that got their versions before it have
// lower ones. So a truncate never spares one write and cuts another that started after it returned.
Task<Result<std::vector<Version>>> FetchTruncateVersions(Call& call);

}  // namespace stripeflow::client
