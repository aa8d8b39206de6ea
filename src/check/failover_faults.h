#pragma once

#include "check/fault_context.h"

// Faults that move shards. Each requires that calls on every server of a file succeed meanwhile.
namespace stripeflow::check {

// Kills or pauses a server until it has failed over. Half of the time it waits for the rebuild,
// discards that server's disk and kills a second server.
Status LoseServers(FaultContext& context);

// Kills two domains, at once or during the first one's failover or rebuild. Each server then
// starts on its old disk or an empty one. With fewer than five domains, writes wait meanwhile.
Status LoseTwoDomains(FaultContext& context);

// Evacuates a server, as `server drain --migrate --keep` does, and then cancels the drain.
Status DrainServer(FaultContext& context);

}  // namespace stripeflow::check
