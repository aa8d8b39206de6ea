#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace stripeflow {

// The configuration of one member of the cluster's etcd. Addresses are "host:port".
struct EtcdMember {
  Status Validate() const;
  // These need a valid configuration.
  std::string GetClientListenAddress() const;
  std::string GetPeerListenAddress() const;
  // The command line of etcd, with the settings that the metadata service relies on.
  std::vector<std::string> GetArguments() const;

  // In the two lists, which cover all members.
  std::uint32_t index = 0;
  std::vector<std::string> client_addresses;
  std::vector<std::string> peer_addresses;
  std::string bind_host = "127.0.0.1";
  std::string data_directory;
  std::string certificate_directory;
  // The size of the database at which etcd refuses writes.
  std::uint64_t quota = 8 * kGiB;
  // It was added to a running cluster. This has no effect once the member has data.
  bool joins = false;
  // It removes all other members from its cluster, and keeps its data.
  bool forces_new_cluster = false;
};

}  // namespace stripeflow
