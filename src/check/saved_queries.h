#pragma once

#include <vector>

#include "check/check_options.h"
#include "check/workload.h"

// Stores the expected contents of a check's files in its directory, so that another host can verify
// them later. Both functions use the client library.
namespace stripeflow::check {

Status SaveQueries(const CheckOptions& options, const std::vector<ExpectedQuery>& queries);
// Rejects a file that contains anything but reads and size queries.
Result<std::vector<ExpectedQuery>> LoadQueries(const CheckOptions& options);

}  // namespace stripeflow::check
