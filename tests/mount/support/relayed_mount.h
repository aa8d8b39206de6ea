#pragma once

#include "check/relay.h"
#include "cluster/port_reservation.h"
#include "config/client_config.h"
#include "mount/support/file_helpers.h"
#include "mount/support/mount_fixture.h"

namespace stripeflow::test {

// A mount that reaches the first metadata service through a relay.
struct RelayedMount {
  explicit RelayedMount(const TestCluster& cluster)
      : RelayedMount(cluster, GetValue(LoadClientConfig(cluster.GetConfigPath())),
                     GetValue(PortReservation().ReserveAddresses(1))[0]) {}

  std::unique_ptr<check::Relay> relay;
  TestMount mount;

 private:
  RelayedMount(const TestCluster& cluster, const ClientConfig& config, const std::string& address)
      : relay(GetValue(check::Relay::Create(address, config.meta_addresses[0]))),
        mount(cluster, {"--config", WriteConfig(cluster, config, address)}) {}

  static std::string WriteConfig(const TestCluster& cluster, const ClientConfig& config,
                                 const std::string& address) {
    std::string path = cluster.GetScratchPath("client.toml");
    WriteWholeFile(path, fmt::format("meta = [{:?}]\nkey_file = {:?}\n", address, config.key_file));
    return path;
  }
};

}  // namespace stripeflow::test
