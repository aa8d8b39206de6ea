#include "server/metrics_endpoint.h"

#include <httplib.h>

#include <future>

#include "net/socket_address.h"

namespace stripeflow {
namespace {

constexpr std::size_t kThreadCount = 2;
constexpr Duration kRequestTimeout = 2s;
constexpr int kHttpOk = 200;
constexpr int kHttpUnavailable = 503;

void SetText(httplib::Response& response, int status, const std::string& text) {
  response.status = status;
  response.set_content(text, "text/plain; version=0.0.4");
}

void AnswerHealth(const ServerMetrics& metrics, httplib::Response& response) {
  const ServerState state = metrics.status.state;
  SetText(response, state == ServerState::kHealthy ? kHttpOk : kHttpUnavailable,
          fmt::format("{}\n", GetStateName(state)));
}

void AnswerMetrics(const ServerMetrics& metrics, httplib::Response& response) {
  SetText(response, kHttpOk, FormatMetrics(metrics));
}

}  // namespace

Result<std::unique_ptr<MetricsEndpoint>> MetricsEndpoint::Create(
    EventLoop& loop, const std::string& address, Function<ServerMetrics()> get_metrics) {
  std::unique_ptr<MetricsEndpoint> endpoint(new MetricsEndpoint(loop, std::move(get_metrics)));
  SF_RETURN_IF_ERROR(endpoint->Listen(address));
  return endpoint;
}

MetricsEndpoint::MetricsEndpoint(EventLoop& loop, Function<ServerMetrics()> get_metrics)
    : loop_(loop),
      get_metrics_(std::move(get_metrics)),
      server_(std::make_unique<httplib::Server>()) {
  server_->new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
  server_->set_keep_alive_max_count(1);
  server_->set_keep_alive_timeout(kRequestTimeout / 1s);
  server_->set_read_timeout(kRequestTimeout);
  server_->set_write_timeout(kRequestTimeout);
  server_->set_payload_max_length(0);
  // The library's default is SO_REUSEPORT, under which two servers would share one port.
  server_->set_socket_options([](int socket) {
    const int enabled = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  });
  const auto add_route = [this](const char* path, auto answer) {
    server_->Get(path, [this, answer](const httplib::Request&, httplib::Response& response) {
      if (const std::optional<ServerMetrics> metrics = FetchMetrics()) {
        answer(*metrics, response);
      } else {
        SetText(response, kHttpUnavailable, "unresponsive\n");
      }
    });
  };
  add_route("/health", AnswerHealth);
  add_route("/metrics", AnswerMetrics);
}

MetricsEndpoint::~MetricsEndpoint() {
  if (!thread_.joinable()) return;
  server_->stop();
  thread_.join();
}

Status MetricsEndpoint::Listen(const std::string& address) {
  SF_ASSIGN_OR_RETURN(const HostAndPort parts, SplitAddress(address));
  int port = std::stoi(parts.port);
  errno = EADDRNOTAVAIL;  // Stays if the host name is unknown.
  if (port == 0) {
    port = server_->bind_to_any_port(parts.host);
  } else if (!server_->bind_to_port(parts.host, port)) {
    port = -1;
  }
  if (port < 0) {
    const int code = errno;
    return MakeSystemError(fmt::format("cannot serve metrics on {}", address), code);
  }
  address_ = fmt::format("{}:{}", address.substr(0, address.rfind(':')), port);
  std::packaged_task<void()> serve([this] { server_->listen_after_bind(); });
  const std::future<void> end = serve.get_future();
  thread_ = std::thread(std::move(serve));
  // Server::stop does nothing until the thread has started accepting.
  while (!server_->is_running() && end.wait_for(1ms) != std::future_status::ready) continue;
  return {};
}

std::optional<ServerMetrics> MetricsEndpoint::FetchMetrics() {
  const auto promise = std::make_shared<std::promise<ServerMetrics>>();
  std::future<ServerMetrics> metrics = promise->get_future();
  loop_.Post(guard_.Bind([this, promise] { promise->set_value(get_metrics_()); }));
  if (metrics.wait_for(kRequestTimeout) != std::future_status::ready) return std::nullopt;
  return metrics.get();
}

}  // namespace stripeflow
