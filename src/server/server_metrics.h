#pragma once

#include <map>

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
  // Of the acting owners in this process, by shard. They have no endpoint of their own.
  std::map<ServerId, RedundancyStatistics> acting_owners;
};

MetricList ListMetrics(const ServerMetrics& metrics);

}  // namespace stripeflow
