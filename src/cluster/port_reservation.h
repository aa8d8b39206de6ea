#pragma once

#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace stripeflow {

// Holds loopback ports until the processes that will listen on them have started. A listener with
// SO_REUSEADDR can bind a reserved port; another reservation cannot.
class PortReservation {
 public:
  // Returns `count` addresses. Their ports are below the kernel's default range for outgoing
  // connections, so they stay free while a process restarts.
  Result<std::vector<std::string>> ReserveAddresses(std::size_t count);

 private:
  std::vector<FileDescriptor> sockets_;
};

// Whether a process could now listen on the loopback port of `address`.
bool IsLoopbackPortFree(const std::string& address);

// Splits "host:port". An IPv6 host keeps its brackets.
std::string GetHost(const std::string& address);
std::string GetPort(const std::string& address);

}  // namespace stripeflow
