#pragma once

#include <memory>
#include <string>
#include <thread>

#include "base/event_loop.h"
#include "base/result.h"

namespace httplib {
class Server;
}

namespace stripeflow {

// Runs an HTTP server for small requests on its own threads, until destruction.
class HttpListener {
 public:
  // Of each read and write on a connection.
  static constexpr Duration kTimeout = 2s;

  // Binds "host:port". `server` has its routes.
  static Result<std::unique_ptr<HttpListener>> Create(std::unique_ptr<httplib::Server> server,
                                                      const std::string& address,
                                                      std::size_t max_body_size = 0);
  // Waits for the handlers in progress.
  ~HttpListener();

  // The bound address, with the port that was chosen for port 0.
  const std::string& address() const { return address_; }

 private:
  HttpListener(std::unique_ptr<httplib::Server> server, std::string address);

  std::unique_ptr<httplib::Server> server_;
  std::string address_;
  std::thread thread_;
};

}  // namespace stripeflow
