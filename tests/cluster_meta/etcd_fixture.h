#pragma once

#include <memory>
#include <string>

#include "cluster/configuration.h"
#include "config/client_config.h"
#include "etcd/etcd_store.h"
#include "meta_client/meta_client.h"
#include "net/tcp_network.h"
#include "support/test_cluster.h"

namespace stripeflow::test {

// Direct access to the etcd members and metadata services of a cluster of real processes.
class EtcdFixture : public testing::Test {
 protected:
  // Starts `node_count` etcd members and as many metadata services.
  explicit EtcdFixture(std::uint32_t node_count)
      : cluster_({"--servers", "2", "--etcd-members", std::to_string(node_count), "--metas",
                  std::to_string(node_count)}) {}

  std::string GetCertificateDirectory() const { return cluster_.directory().GetPath("tls"); }
  std::unique_ptr<KeyValueStore> ConnectToEtcd(const std::string& certificate_directory) {
    return GetValue(CreateEtcdStore(*loop_, addresses_.etcd, certificate_directory));
  }
  std::unique_ptr<MetaClient> ConnectToMeta() {
    return std::make_unique<MetaClient>(*loop_, *network_, credentials_, addresses_.meta);
  }
  TimePoint GetDeadline() const { return loop_->Now() + 1min; }

  TestCluster cluster_;
  MetadataAddresses addresses_ = GetValue(ReadAddresses(cluster_.directory()));
  Credentials credentials_{.secret = GetValue(ReadKeyFile(
                               GetValue(LoadClientConfig(cluster_.GetConfigPath())).key_file))};
  std::unique_ptr<EpollLoop> loop_ = GetValue(EpollLoop::Create());
  std::unique_ptr<Network> network_ = CreateTcpNetwork(*loop_);
};

}  // namespace stripeflow::test
