#pragma once

#include <memory>

#include "net/epoll_loop.h"
#include "net/network.h"

namespace stripeflow {

// The measurements behind these values are in journal/network-threads.md.
struct NetworkThreadOptions {
  // With 1, all sockets stay on the main loop.
  std::size_t thread_count = 1;
  // The threads start when the main loop uses this much of a core.
  int start_percent = 70;
  // They stop when they and the main loop together use less than this.
  int stop_percent = 60;
};

// Returns the production network, with threads that take over the sockets of a Service.
std::unique_ptr<Network> CreateThreadedTcpNetwork(EpollLoop& loop, NetworkThreadOptions options);

}  // namespace stripeflow
