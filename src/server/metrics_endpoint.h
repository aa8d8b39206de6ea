#pragma once

#include <memory>
#include <optional>
#include <string>
#include <thread>

#include "base/event_loop.h"
#include "base/result.h"
#include "server/server_metrics.h"

namespace httplib {
class Server;
}

namespace stripeflow {

// Serves GET /metrics and GET /health over HTTP from its own threads. The event loop only copies
// the counters. Requests are not authenticated, and the answers hold no file names or data.
class MetricsEndpoint {
 public:
  // Listens on "host:port". `get_metrics` runs on `loop`, and never after the destructor.
  static Result<std::unique_ptr<MetricsEndpoint>> Create(EventLoop& loop,
                                                         const std::string& address,
                                                         Function<ServerMetrics()> get_metrics);
  // Call it on the loop's thread.
  ~MetricsEndpoint();

  // The bound address, with the port that was chosen for port 0.
  const std::string& address() const { return address_; }

 private:
  MetricsEndpoint(EventLoop& loop, Function<ServerMetrics()> get_metrics);
  Status Listen(const std::string& address);
  // Returns nullopt if the event loop does not respond.
  std::optional<ServerMetrics> FetchMetrics();

  EventLoop& loop_;
  Function<ServerMetrics()> get_metrics_;
  std::unique_ptr<httplib::Server> server_;
  std::string address_;
  std::thread thread_;
  LifetimeGuard guard_;
};

}  // namespace stripeflow
