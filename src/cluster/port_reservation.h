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
  // Reserves the port of an earlier ReserveAddresses again. Returns false if it is in use.
  bool ReclaimAddress(const std::string& address);

 private:
  bool LockPort(std::uint16_t port);

  std::vector<FileDescriptor> sockets_;
};

// Splits "host:port". An IPv6 host keeps its brackets.
std::string GetHost(const std::string& address);
std::string GetPort(const std::string& address);

}  // namespace stripeflow
