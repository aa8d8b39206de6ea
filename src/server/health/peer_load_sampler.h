#pragma once

#include <map>
#include <optional>

#include "protocol/data_messages.h"
#include "redundancy/peers/peer_table.h"
#include "server/health/straggler_detector.h"

namespace stripeflow {

// Asks a few other servers for their load. It sends nothing unless it is queried.
class PeerLoadSampler {
 public:
  PeerLoadSampler(EventLoop& loop, Network& network, const SecretKey& cluster_key,
                  ServerId server_id, const ClusterView& view);

  void UpdatePeers(const ClusterView& view);
  // Asks for new replies, at a limited rate.
  void RequestReports();
  // The median of the latest replies that have a rate. It also calls RequestReports.
  std::optional<Load> GetMedianLoad(LoadReport PingReply::*direction);
  // The replies to the requests of the last `max_age`. Empty unless half of the peers have one.
  std::vector<StallReport> ListStallReports(Duration max_age) const;
  // The sampler must outlive the source.
  StragglerDetector::PeerLoadSource MakeSource(LoadReport PingReply::*direction) {
    return [this, direction] { return GetMedianLoad(direction); };
  }

 private:
  struct Sample {
    PingReply reply;
    TimePoint request_time = TimePoint::min();
    TimePoint reply_time;
    TimePoint next_request_time;
  };

  Task<> RequestLoad(ServerId peer);

  EventLoop& loop_;
  const ServerId server_id_;
  PeerTable peers_;
  std::map<ServerId, Sample> samples_;
  TaskScope requests_;
};

}  // namespace stripeflow
