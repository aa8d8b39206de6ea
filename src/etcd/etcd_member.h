#pragma once

#include <cstdint>
#include <set>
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
  // The same without the data directory, the listen addresses, the certificates and the log level.
  std::vector<std::string> GetCommonArguments() const;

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
  // The configured members that the cluster which it joins does not have yet.
  std::set<std::size_t> missing_indexes;
  // It removes all other members from its cluster, and keeps its data.
  bool forces_new_cluster = false;
};

}  // namespace stripeflow
