#pragma once

#include "cli/output.h"
#include "cluster/cluster_monitor.h"

// The part of `top` that shows who is loading the system.
namespace stripeflow {

// Returns the rates of the busiest jobs, from every metadata service that answers.
std::vector<JobLoad> FetchJobLoads(ClusterMonitor& monitor, Duration timeout);
// Has the arrays "jobs" and "users".
Json DescribeJobLoads(const std::vector<JobLoad>& loads);
// Returns a table of at most `max_count` jobs, or nothing if there is no load.
std::string FormatJobLoads(const std::vector<JobLoad>& loads, std::size_t max_count);

}  // namespace stripeflow
