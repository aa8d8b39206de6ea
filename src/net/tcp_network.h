#pragma once

#include <memory>

#include "net/epoll_loop.h"
#include "net/network.h"

namespace stripeflow {

// Returns the production network. Host names are resolved on a separate thread.
std::unique_ptr<Network> CreateTcpNetwork(EpollLoop& loop);

// Returns EINVAL unless `address` is "host:port" or "[IPv6 address]:port".
Status ValidateAddress(const std::string& address);

}  // namespace stripeflow
