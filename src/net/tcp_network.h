#pragma once

#include <memory>

#include "net/epoll_loop.h"
#include "net/network.h"

namespace stripeflow {

// Returns the production network. Host names are resolved on a separate thread.
// With a `thread_count` above 1, helper threads share a Service's socket calls while `loop` is
// saturated.
std::unique_ptr<Network> CreateTcpNetwork(EpollLoop& loop, std::size_t thread_count = 1);

// Returns EINVAL unless `address` is "host:port" or "[IPv6 address]:port".
Status ValidateAddress(const std::string& address);

}  // namespace stripeflow
