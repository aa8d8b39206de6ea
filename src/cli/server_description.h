#pragma once

#include <string>

#include "cli/output.h"
#include "cluster/cluster_monitor.h"

// Presentation of server status that several commands share.
namespace stripeflow {

// How long the status commands wait for a process before they report it as unreachable.
inline constexpr Duration kStatusTimeout = 2s;

Json DescribeServer(const ServerSnapshot& server);
Json DescribeSpace(const SpaceStatus& space);

// Lists what needs an administrator's attention, such as "SLOW, 1.20 GiB handed off".
std::string FormatServerNotes(const ServerSnapshot& server);
std::string FormatUsedPercent(const SpaceStatus& space);

}  // namespace stripeflow
