#include "cli/metrics_option.h"

#include <spdlog/spdlog.h>

namespace stripeflow {

void MetricsOption::Define(OptionSet& options) {
  options.AddString("metrics-listen", address_, "Address of /metrics and /health, or off")
      .SetValueName("HOST:PORT");
}

Result<std::unique_ptr<MetricsEndpoint>> MetricsOption::StartEndpoint(
    EventLoop& loop, Function<MetricList()> collect_metrics) const {
  if (address_ == "off") return std::unique_ptr<MetricsEndpoint>();
  auto endpoint = MetricsEndpoint::Create(loop, address_, std::move(collect_metrics));
  SF_RETURN_IF_ERROR(endpoint.status().WithContext("--metrics-listen"));
  spdlog::info("metrics on http://{}/metrics", (*endpoint)->address());
  return endpoint;
}

}  // namespace stripeflow
