#include "monitoring/metrics_endpoint.h"

#include <microhttpd.h>

#include <future>

#include "base/tsan_suppressions.h"
#include "net/tcp_socket.h"

namespace stripeflow {
namespace {

// Queued before the body arrives, the response makes the library close the connection unread.
MHD_Result SendText(MHD_Connection* connection, unsigned status, std::string text) {
  const std::unique_ptr<MHD_Response, decltype(&MHD_destroy_response)> response(
      MHD_create_response_from_buffer(text.size(), text.data(), MHD_RESPMEM_MUST_COPY),
      MHD_destroy_response);
  if (!response) return MHD_NO;
  MHD_add_response_header(response.get(), MHD_HTTP_HEADER_CONTENT_TYPE,
                          "text/plain; version=0.0.4");
  return MHD_queue_response(connection, status, response.get());
}

}  // namespace

Result<std::unique_ptr<MetricsEndpoint>> MetricsEndpoint::Create(
    EventLoop& loop, const std::string& address, Function<MetricList()> collect_metrics) {
  std::unique_ptr<MetricsEndpoint> endpoint(new MetricsEndpoint(loop, std::move(collect_metrics)));
  SF_RETURN_IF_ERROR(endpoint->Listen(address));
  return endpoint;
}

MetricsEndpoint::~MetricsEndpoint() {
  if (daemon_ != nullptr) MHD_stop_daemon(daemon_);
}

Status MetricsEndpoint::Listen(const std::string& address) {
  SF_ASSIGN_OR_RETURN(FileDescriptor socket, OpenListeningSocket(address));
  const std::string local_address = GetLocalAddress(socket);
  address_ = address.substr(0, address.rfind(':')) + local_address.substr(local_address.rfind(':'));
  const MHD_AccessHandlerCallback on_request =
      [](void* self, MHD_Connection* connection, const char* path, const char* method,
         const char* /*version*/, const char* /*body*/, std::size_t* /*body_size*/,
         void** /*request_state*/) {
        Response response = static_cast<MetricsEndpoint*>(self)->HandleRequest(method, path);
        return SendText(connection, response.status, std::move(response.text));
      };
  daemon_ = MHD_start_daemon(
      MHD_USE_POLL_INTERNAL_THREAD | MHD_USE_THREAD_PER_CONNECTION | MHD_USE_ITC, /*port=*/0,
      /*apc=*/nullptr, /*apc_cls=*/nullptr, on_request, this,             //
      MHD_OPTION_LISTEN_SOCKET, socket.Release(),                         //
      MHD_OPTION_CONNECTION_LIMIT, kMaxConnectionCount,                   //
      MHD_OPTION_PER_IP_CONNECTION_LIMIT, kMaxConnectionCountPerAddress,  //
      MHD_OPTION_CONNECTION_MEMORY_LIMIT, kConnectionMemorySize,          //
      MHD_OPTION_CONNECTION_TIMEOUT, static_cast<unsigned>(kTimeout / 1s), MHD_OPTION_END);
  if (daemon_ == nullptr) return MakeSystemError("cannot start the HTTP server on " + address);
  return {};
}

MetricsEndpoint::Response MetricsEndpoint::HandleRequest(std::string_view method,
                                                         std::string_view path) {
  if (method != MHD_HTTP_METHOD_GET && method != MHD_HTTP_METHOD_HEAD) {
    return {MHD_HTTP_METHOD_NOT_ALLOWED, "the methods are GET and HEAD\n"};
  }
  if (path != "/health" && path != "/metrics") {
    return {MHD_HTTP_NOT_FOUND, "the paths are /health and /metrics\n"};
  }
  const std::optional<MetricList> metrics = FetchMetrics();
  if (!metrics) return {MHD_HTTP_SERVICE_UNAVAILABLE, "unresponsive\n"};
  if (path == "/metrics") return {MHD_HTTP_OK, metrics->Serialize()};
  const unsigned status = metrics->is_healthy() ? MHD_HTTP_OK : MHD_HTTP_SERVICE_UNAVAILABLE;
  return {status, metrics->state() + '\n'};
}

std::optional<MetricList> MetricsEndpoint::FetchMetrics() {
  const auto promise = std::make_shared<std::promise<MetricList>>();
  std::future<MetricList> metrics = promise->get_future();
  loop_.Post(guard_.Bind([this, promise] { promise->set_value(collect_metrics_()); }));
  if (metrics.wait_for(kTimeout) != std::future_status::ready) return std::nullopt;
  return metrics.get();
}

}  // namespace stripeflow
