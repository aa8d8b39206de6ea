#pragma once

#include <memory>
#include <string>

#include "config/options.h"
#include "monitoring/metrics_endpoint.h"

namespace stripeflow {

// --metrics-listen and --json, of the commands that run a service.
class MonitoringOptions {
 public:
  void Define(OptionSet& options);
  // Call it before the first log message.
  void SetLogFormat() const;
  // Returns null if the endpoint is off. The arguments are as for MetricsEndpoint::Create.
  Result<std::unique_ptr<MetricsEndpoint>> StartEndpoint(
      EventLoop& loop, Function<MetricList()> collect_metrics) const;

 private:
  std::string address_ = "127.0.0.1:0";
  bool logs_json_ = false;
};

}  // namespace stripeflow
