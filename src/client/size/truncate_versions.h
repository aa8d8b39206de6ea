#pragma once

#include <algorithm>

#include "client/call.h"

namespace stripeflow::client {

// The most truncates that a file with `server_count` servers keeps because they may hide data.
constexpr std::size_t GetMaxTruncateCount(std::size_t server_count) {
  return std::max<std::size_t>(65536 / server_count, 1024);
}

// Sets `versions` and `hides_nothing` of `request`. ENOSPC beyond GetMaxTruncateCount.
// The versions are a consistent cut: there is one instant such that exactly the writes that got
// their versions before it have lower ones. So a truncate never spares one write and cuts another
// that started after it returned. The servers delay the file's writes for `write_hold_ms`, which
// grows with each failed attempt.
Task<Status> FetchTruncateVersions(Call& call, TruncateRequest& request,
                                   std::uint32_t& write_hold_ms);
std::uint32_t IncreaseWriteHold(std::uint32_t write_hold_ms);

}  // namespace stripeflow::client
