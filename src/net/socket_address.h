#pragma once

#include <sys/socket.h>

#include <string>

#include "base/result.h"

namespace stripeflow {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  std::string ToString() const;
  bool IsLoopback() const;
};

struct HostAndPort {
  std::string host;
  std::string port;
};

// Returns EINVAL unless `address` is "host:port" or "[IPv6 address]:port".
Result<HostAndPort> SplitAddress(const std::string& address);

// Prefers IPv4. With `allows_lookup`, host names are resolved and the call may block.
Result<SocketAddress> ResolveAddress(const std::string& address, bool allows_lookup);

// Returns `address` with its host name replaced by a numeric address, and may block. The name stays
// if it is unknown here or resolves to loopback, as a host's own name often does.
std::string MakeAddressNumeric(const std::string& address);

}  // namespace stripeflow
