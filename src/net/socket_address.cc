#include "net/socket_address.h"

#include <netdb.h>
#include <netinet/in.h>

#include <array>
#include <charconv>
#include <cstring>
#include <memory>

namespace stripeflow {

std::string SocketAddress::ToString() const {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (::getnameinfo(get(), size, host.data(), host.size(), port.data(), port.size(),
                    NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return "unknown";
  }
  return storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host.data(), port.data())
                                       : fmt::format("{}:{}", host.data(), port.data());
}

bool SocketAddress::IsLoopback() const {
  if (storage.ss_family == AF_INET6) {
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6*>(&storage)->sin6_addr);
  }
  const in_addr_t host = ntohl(reinterpret_cast<const sockaddr_in*>(&storage)->sin_addr.s_addr);
  return host >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

Result<HostAndPort> SplitAddress(const std::string& address) {
  const std::size_t colon = address.rfind(':');
  if (colon == std::string::npos || colon == 0) {
    return MakeError(EINVAL, "address '{}' does not have the form host:port", address);
  }
  HostAndPort parts{address.substr(0, colon), address.substr(colon + 1)};
  std::uint16_t port = 0;
  const char* port_end = parts.port.data() + parts.port.size();
  const auto [end, error] = std::from_chars(parts.port.data(), port_end, port);
  if (error != std::errc() || end != port_end) {
    return MakeError(EINVAL, "port of address '{}' is not a number from 0 to 65535", address);
  }
  if (parts.host.starts_with('[') && parts.host.ends_with(']')) {
    parts.host = parts.host.substr(1, parts.host.size() - 2);
  } else if (parts.host.find_first_of(":/ ") != std::string::npos) {
    return MakeError(EINVAL, "address '{}' does not have the form host:port or [IPv6]:port",
                     address);
  }
  return parts;
}

Result<SocketAddress> ResolveAddress(const std::string& address, bool allows_lookup) {
  SF_ASSIGN_OR_RETURN(const HostAndPort parts, SplitAddress(address));
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | (allows_lookup ? 0 : AI_NUMERICHOST),
                       .ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  const int error = ::getaddrinfo(parts.host.c_str(), parts.port.c_str(), &hints, &first);
  if (error != 0) {
    return MakeError(EHOSTUNREACH, "cannot resolve host '{}': {}", parts.host,
                     ::gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(first, ::freeaddrinfo);
  const addrinfo* chosen = first;
  while (chosen != nullptr && chosen->ai_family != AF_INET) chosen = chosen->ai_next;
  if (chosen == nullptr) chosen = first;
  SocketAddress resolved{.size = chosen->ai_addrlen};
  std::memcpy(&resolved.storage, chosen->ai_addr, chosen->ai_addrlen);
  return resolved;
}

std::string MakeAddressNumeric(const std::string& address) {
  const Result<SocketAddress> resolved = ResolveAddress(address, /*allows_lookup=*/true);
  return resolved.ok() && !resolved->IsLoopback() ? resolved->ToString() : address;
}

}  // namespace stripeflow
