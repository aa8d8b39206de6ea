#pragma once

#include "meta/schema.h"

namespace stripeflow::meta {

// Server id: Marker. See ServerInfo::is_awaited.
inline constexpr Table kAwaitedServers{"/stripeflow/awaited/"};

}  // namespace stripeflow::meta
