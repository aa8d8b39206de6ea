#pragma once

#include <set>
#include <vector>

#include "redundancy/context.h"

namespace stripeflow {

// Tells which lost disks are in one server set with this server. More domains may be lost than
// parity covers although no file has lost that many, as when a new file has linked two pools.
//
// It covers the files that existed at this server's registration. The disk lacks no record of a
// later one.
class ServerSetSurvey {
 public:
  explicit ServerSetSurvey(RedundancyContext& context)
      : context_(context), listing_mutex_(context.loop, 1) {}

  // Lists this server's files, unless a recent listing has covered all `servers`.
  Task<Status> ListServerSets(std::set<ServerId> servers);
  // Whether parity covers the loss of `servers` in each file that this server shares with `peer`,
  // which is one of them. False if that needs a listing.
  bool IsLossCovered(ServerId peer, const std::vector<ServerId>& servers) const;

 private:
  RedundancyContext& context_;
  std::set<ServerId> surveyed_servers_;
  std::set<std::set<ServerId>> server_sets_;  // Each restricted to `surveyed_servers_`.
  TimePoint next_listing_time_ = TimePoint::min();
  Semaphore listing_mutex_;
};

}  // namespace stripeflow
