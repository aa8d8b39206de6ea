#include "cluster/port_reservation.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <random>

#include "config/units.h"

namespace stripeflow {
namespace {

constexpr std::uint16_t kMinPort = 10000;
constexpr std::uint16_t kMaxPort = 32767;
constexpr int kMaxAttemptCount = 1000;

bool AllowAddressReuse(const FileDescriptor& socket) {
  const int is_enabled = 1;
  return ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) == 0;
}

bool BindLoopback(const FileDescriptor& socket, std::uint16_t port) {
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  return ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

FileDescriptor CreateSocket() {
  return FileDescriptor(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
}

}  // namespace

Result<std::vector<std::string>> PortReservation::ReserveAddresses(std::size_t count) {
  std::random_device random;
  std::vector<std::string> addresses;
  for (int attempt_count = 0; addresses.size() < count; ++attempt_count) {
    const std::uint16_t port = std::uniform_int_distribution(kMinPort, kMaxPort)(random);
    FileDescriptor socket = CreateSocket();
    // The bind is exclusive because reuse is allowed only afterwards.
    if (BindLoopback(socket, port) && AllowAddressReuse(socket) && LockPort(port)) {
      sockets_.push_back(std::move(socket));
      addresses.push_back(fmt::format("127.0.0.1:{}", port));
    } else if (attempt_count >= kMaxAttemptCount) {
      return MakeSystemError("cannot bind a port on 127.0.0.1");
    }
  }
  return addresses;
}

bool PortReservation::ReclaimAddress(const std::string& address) {
  const Result<std::uint64_t> port = ParseUnsigned(GetPort(address));
  FileDescriptor socket = CreateSocket();
  // An exclusive bind would fail on the previous listener's connections in TIME_WAIT.
  if (!port.ok() || !AllowAddressReuse(socket) || !BindLoopback(socket, *port) ||
      !LockPort(*port)) {
    return false;
  }
  sockets_.push_back(std::move(socket));
  return true;
}

// A bind with reuse does not notice another reservation. A name in the abstract socket namespace
// does, and it has the same scope as a port.
bool PortReservation::LockPort(std::uint16_t port) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path + 1, "stripeflow-port-{}", port);
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return false;
  }
  sockets_.push_back(std::move(socket));
  return true;
}

std::string GetHost(const std::string& address) { return address.substr(0, address.rfind(':')); }

std::string GetPort(const std::string& address) { return address.substr(address.rfind(':') + 1); }

}  // namespace stripeflow
