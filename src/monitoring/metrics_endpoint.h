#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/event_loop.h"
#include "base/result.h"
#include "monitoring/metric_list.h"

struct MHD_Daemon;

namespace stripeflow {

// Serves GET /metrics and GET /health over HTTP from its own threads. The event loop only collects
// the samples. Requests are not authenticated, so the samples must hold no file names or data, and
// every resource that a request uses has a bound. Destroy it on the loop's thread.
class MetricsEndpoint {
 public:
  // Further connections wait in the backlog, or are closed.
  static constexpr unsigned kMaxConnectionCount = 32;
  static constexpr unsigned kMaxConnectionCountPerAddress = 8;
  // Holds a request's line and headers. A body is never read.
  static constexpr std::size_t kConnectionMemorySize = 16 * kKiB;
  // Of an idle connection, and of the wait for the event loop.
  static constexpr Duration kTimeout = 2s;

  // Listens on "host:port". `collect_metrics` runs on `loop`, and never after the destructor.
  static Result<std::unique_ptr<MetricsEndpoint>> Create(EventLoop& loop,
                                                         const std::string& address,
                                                         Function<MetricList()> collect_metrics);
  // Waits for the requests in progress.
  ~MetricsEndpoint();

  // The bound address, with the port that was chosen for port 0.
  const std::string& address() const { return address_; }

 private:
  struct Response {
    unsigned status = 0;
    std::string text;
  };

  MetricsEndpoint(EventLoop& loop, Function<MetricList()> collect_metrics)
      : loop_(loop), collect_metrics_(std::move(collect_metrics)) {}
  Status Listen(const std::string& address);
  Response HandleRequest(std::string_view method, std::string_view path);
  // Returns nullopt if the event loop does not respond.
  std::optional<MetricList> FetchMetrics();

  EventLoop& loop_;
  Function<MetricList()> collect_metrics_;
  LifetimeGuard guard_;
  std::string address_;
  MHD_Daemon* daemon_ = nullptr;
};

}  // namespace stripeflow
