#pragma once

#include "base/event_loop.h"
#include "base/task.h"
#include "net/channel.h"

namespace stripeflow {

// Run it while a probe on `channel` is unanswered, and cancel it at the answer. It disconnects the
// channel if no byte moves for about `stall_time`, nor during a trial connection to the same peer.
// That trial ends only when the network and the peer respond, so congestion or a busy or paused
// peer costs no request, and a dead connection is replaced as soon as a new one can work.
Task<> DisconnectIfDead(Channel& channel, Duration stall_time);

}  // namespace stripeflow
