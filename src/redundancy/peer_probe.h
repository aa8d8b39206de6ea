#pragma once

#include <map>
#include <vector>

#include "redundancy/context.h"

namespace stripeflow {

// Finds paused or unreachable servers within a second, long before their leases expire.
class PeerProbe {
 public:
  explicit PeerProbe(RedundancyContext& context) : context_(context) {}

  // Pings those of `servers` that have no recent ping.
  void Probe(const std::vector<ServerId>& servers);
  // Those that are down, or whose latest ping has failed or is overdue.
  std::vector<ServerId> ListUnresponsive(const std::vector<ServerId>& servers) const;

 private:
  struct Peer {
    TimePoint ping_time = TimePoint::min();
    Duration latency{};  // Of the latest ping that was answered.
    bool is_pending = false;
    bool has_failed = false;
  };

  Duration GetMaxLatency() const;
  Task<> Ping(ServerId server);

  RedundancyContext& context_;
  std::map<ServerId, Peer> peers_;
  TaskScope pings_;
};

}  // namespace stripeflow
