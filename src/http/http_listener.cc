#include "http/http_listener.h"

#include <httplib.h>

#include <future>

#include "base/tsan_suppressions.h"
#include "net/socket_address.h"

namespace stripeflow {
namespace {

constexpr std::size_t kThreadCount = 2;

void SetLimits(httplib::Server& server, std::size_t max_body_size) {
  server.new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
  server.set_keep_alive_max_count(1);
  server.set_keep_alive_timeout(HttpListener::kTimeout / 1s);
  server.set_read_timeout(HttpListener::kTimeout);
  server.set_write_timeout(HttpListener::kTimeout);
  server.set_payload_max_length(max_body_size);
  // The library's default is SO_REUSEPORT, under which two servers would share one port.
  server.set_socket_options([](int socket) {
    const int enabled = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  });
}

}  // namespace

Result<std::unique_ptr<HttpListener>> HttpListener::Create(std::unique_ptr<httplib::Server> server,
                                                           const std::string& address,
                                                           std::size_t max_body_size) {
  SF_ASSIGN_OR_RETURN(const HostAndPort parts, SplitAddress(address));
  SetLimits(*server, max_body_size);
  int port = std::stoi(parts.port);
  errno = EADDRNOTAVAIL;  // Stays if the host name is unknown.
  if (port == 0) {
    port = server->bind_to_any_port(parts.host);
  } else if (!server->bind_to_port(parts.host, port)) {
    port = -1;
  }
  if (port < 0) {
    const int code = errno;
    return MakeSystemError("cannot listen on " + address, code);
  }
  return std::unique_ptr<HttpListener>(new HttpListener(
      std::move(server), fmt::format("{}:{}", address.substr(0, address.rfind(':')), port)));
}

HttpListener::HttpListener(std::unique_ptr<httplib::Server> server, std::string address)
    : server_(std::move(server)), address_(std::move(address)) {
  std::packaged_task<void()> serve([this] { server_->listen_after_bind(); });
  const std::future<void> end = serve.get_future();
  thread_ = std::thread(std::move(serve));
  // Server::stop does nothing until the thread has started accepting.
  while (!server_->is_running() && end.wait_for(1ms) != std::future_status::ready) continue;
}

HttpListener::~HttpListener() {
  server_->stop();
  thread_.join();
}

}  // namespace stripeflow
