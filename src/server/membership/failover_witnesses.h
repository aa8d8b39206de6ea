#pragma once

#include "server/membership/membership.h"

namespace stripeflow {

// For an acting owner: has the servers of GetFailoverWitnessCount other domains save its
// registration. A restore of etcd then knows that the shard's disk lacks writes. Returns
// kShardMovedError if the owner is cut off from its peers, so that another one takes the shard.
Task<Status> SaveFailoverOnPeers(EventLoop& loop, Network& network, const Membership& membership,
                                 const ServerOptions& options);

}  // namespace stripeflow
