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
  // The source returns the median of the latest replies that have a rate. It also asks for new
  // replies, at a limited rate. The sampler must outlive it.
  StragglerDetector::PeerLoadSource MakeSource(LoadReport PingReply::*direction) {
    return [this, direction] { return GetMedianLoad(direction); };
  }

 private:
  struct Sample {
    PingReply reply;
    TimePoint reply_time;
    TimePoint next_request_time;
  };

  std::optional<Load> GetMedianLoad(LoadReport PingReply::*direction);
  Task<> RequestLoad(ServerId peer);

  EventLoop& loop_;
  const ServerId server_id_;
  PeerTable peers_;
  std::map<ServerId, Sample> samples_;
  TaskScope requests_;
};

}  // namespace stripeflow
