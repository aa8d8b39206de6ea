#pragma once

#include <string>

#include "protocol/status_messages.h"
#include "redundancy/redundancy_manager.h"
#include "server/latency_buckets.h"

namespace stripeflow {

// A copy of everything that a server exports, so that it can be formatted on another thread.
struct ServerMetrics {
  ServerStatus status;
  LatencyBuckets write_latencies;
  LatencyBuckets read_latencies;
  RedundancyStatistics redundancy;
};

// Returns the Prometheus text format.
std::string FormatMetrics(const ServerMetrics& metrics);

}  // namespace stripeflow
