#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/event_loop.h"
#include "http/http_listener.h"
#include "monitoring/metric_list.h"

namespace stripeflow {

// Serves GET /metrics and GET /health over HTTP from its own threads. The event loop only collects
// the samples. Requests are not authenticated, so the samples must hold no file names or data.
// Destroy it on the loop's thread.
class MetricsEndpoint {
 public:
  // Listens on "host:port". `collect_metrics` runs on `loop`, and never after the destructor.
  static Result<std::unique_ptr<MetricsEndpoint>> Create(EventLoop& loop,
                                                         const std::string& address,
                                                         Function<MetricList()> collect_metrics);

  const std::string& address() const { return listener_->address(); }

 private:
  MetricsEndpoint(EventLoop& loop, Function<MetricList()> collect_metrics)
      : loop_(loop), collect_metrics_(std::move(collect_metrics)) {}
  // Returns nullopt if the event loop does not respond.
  std::optional<MetricList> FetchMetrics();

  EventLoop& loop_;
  Function<MetricList()> collect_metrics_;
  LifetimeGuard guard_;
  std::unique_ptr<HttpListener> listener_;
};

}  // namespace stripeflow
