#pragma once

#include <memory>

#include "net/epoll_loop.h"
#include "net/network.h"
#include "net/socket_loop_group.h"

namespace stripeflow {

// Returns the production network, with threads that take over the sockets of a Service.
std::unique_ptr<Network> CreateThreadedTcpNetwork(EpollLoop& loop, NetworkThreadOptions options);

}  // namespace stripeflow
