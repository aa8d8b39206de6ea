#pragma once

#include "monitoring/metric_list.h"
#include "protocol/status_messages.h"
#include "redundancy/redundancy_manager.h"

namespace stripeflow {

// Everything that a server exports.
struct ServerMetrics {
  ServerStatus status;
  LatencyBuckets write_latencies;
  LatencyBuckets read_latencies;
  RedundancyStatistics redundancy;
};

MetricList ListMetrics(const ServerMetrics& metrics);

}  // namespace stripeflow
