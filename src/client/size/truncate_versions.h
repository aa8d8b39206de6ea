#pragma once

#include <vector>

#include "client/call.h"

namespace stripeflow::client {

// Returns a truncate version from each server of the file, in layout order. They are a consistent
// cut: there is one instant such that exactly the writes that got their versions before it have
// lower ones. So a truncate never spares one write and cuts another that started after it returned.
// The servers delay the file's writes for `write_hold_ms`, which grows with each failed attempt.
Task<Result<std::vector<Version>>> FetchTruncateVersions(Call& call, std::uint32_t& write_hold_ms);
std::uint32_t IncreaseWriteHold(std::uint32_t write_hold_ms);

}  // namespace stripeflow::client
