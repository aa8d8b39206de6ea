#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/result.h"

namespace stripeflow {

// Chooses the addresses of one cluster on this host.
//
// Nothing holds the port of a process while it restarts. So each cluster has its own random address
// in 127.0.0.0/8, on which neither another cluster nor an outgoing connection, whose source is
// 127.0.0.1, can take a port.
class PortReservation {
 public:
  PortReservation();
  // For an existing cluster.
  explicit PortReservation(std::string host) : host_(std::move(host)) {}

  const std::string& host() const { return host_; }
  // Returns `count` new "host:port" addresses. Their ports are below the kernel's default range for
  // binds to port 0, which a listener on all addresses may use.
  Result<std::vector<std::string>> ReserveAddresses(std::size_t count);
  // Reserves an address of an earlier ReserveAddresses again. Returns false if it is in use.
  bool ReclaimAddress(const std::string& address);

 private:
  std::string host_;
  std::set<std::string> addresses_;
};

}  // namespace stripeflow
