#include "cluster/port_reservation.h"

#include <sys/socket.h>

#include <random>

#include "base/file_descriptor.h"
#include "net/socket_address.h"

namespace stripeflow {
namespace {

constexpr int kMinPort = 10000;
constexpr int kMaxPort = 32767;
constexpr int kMaxAttemptCount = 1000;

int GenerateInteger(int minimum, int maximum) {
  std::random_device random;
  return std::uniform_int_distribution(minimum, maximum)(random);
}

// As for the later listener, an earlier one's connections in TIME_WAIT are no obstacle.
bool CanBind(const std::string& address) {
  const Result<SocketAddress> resolved = ResolveAddress(address, /*allows_lookup=*/true);
  if (!resolved.ok()) return false;
  const FileDescriptor socket(::socket(resolved->storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  return ::bind(socket.get(), resolved->get(), resolved->size) == 0;
}

}  // namespace

PortReservation::PortReservation()
    : host_(fmt::format("127.{}.{}.{}", GenerateInteger(1, 254), GenerateInteger(1, 254),
                        GenerateInteger(1, 254))) {}

Result<std::vector<std::string>> PortReservation::ReserveAddresses(std::size_t count) {
  std::vector<std::string> addresses;
  for (int failure_count = 0; addresses.size() < count;) {
    std::string address = fmt::format("{}:{}", host_, GenerateInteger(kMinPort, kMaxPort));
    if (ReclaimAddress(address)) {
      addresses.push_back(std::move(address));
    } else if (++failure_count == kMaxAttemptCount) {
      return MakeSystemError("cannot bind a port on " + host_);
    }
  }
  return addresses;
}

bool PortReservation::ReclaimAddress(const std::string& address) {
  return CanBind(address) && addresses_.insert(address).second;
}

}  // namespace stripeflow
