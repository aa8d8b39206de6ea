#pragma once

#include "base/event_loop.h"
#include "cli/output.h"
#include "mount_protocol/job_usage.h"

// The output of `run --summary`.
namespace stripeflow {

Json DescribeJobUsage(const JobUsage& usage, Duration elapsed_time);
std::string FormatJobUsage(const JobUsage& usage, Duration elapsed_time);

}  // namespace stripeflow
