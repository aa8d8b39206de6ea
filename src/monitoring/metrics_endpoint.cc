#include "monitoring/metrics_endpoint.h"

#include <httplib.h>

#include <future>

namespace stripeflow {
namespace {

constexpr int kHttpOk = 200;
constexpr int kHttpUnavailable = 503;

void SetText(httplib::Response& response, int status, const std::string& text) {
  response.status = status;
  response.set_content(text, "text/plain; version=0.0.4");
}

void AnswerHealth(const MetricList& metrics, httplib::Response& response) {
  SetText(response, metrics.is_healthy() ? kHttpOk : kHttpUnavailable, metrics.state() + '\n');
}

void AnswerMetrics(const MetricList& metrics, httplib::Response& response) {
  SetText(response, kHttpOk, metrics.Serialize());
}

}  // namespace

Result<std::unique_ptr<MetricsEndpoint>> MetricsEndpoint::Create(
    EventLoop& loop, const std::string& address, Function<MetricList()> collect_metrics) {
  std::unique_ptr<MetricsEndpoint> endpoint(new MetricsEndpoint(loop, std::move(collect_metrics)));
  auto server = std::make_unique<httplib::Server>();
  const auto add_route = [&server, self = endpoint.get()](const char* path, auto answer) {
    server->Get(path, [self, answer](const httplib::Request&, httplib::Response& response) {
      if (const std::optional<MetricList> metrics = self->FetchMetrics()) {
        answer(*metrics, response);
      } else {
        SetText(response, kHttpUnavailable, "unresponsive\n");
      }
    });
  };
  add_route("/health", AnswerHealth);
  add_route("/metrics", AnswerMetrics);
  SF_ASSIGN_OR_RETURN(endpoint->listener_, HttpListener::Create(std::move(server), address));
  return endpoint;
}

std::optional<MetricList> MetricsEndpoint::FetchMetrics() {
  const auto promise = std::make_shared<std::promise<MetricList>>();
  std::future<MetricList> metrics = promise->get_future();
  loop_.Post(guard_.Bind([this, promise] { promise->set_value(collect_metrics_()); }));
  if (metrics.wait_for(HttpListener::kTimeout) != std::future_status::ready) return std::nullopt;
  return metrics.get();
}

}  // namespace stripeflow
