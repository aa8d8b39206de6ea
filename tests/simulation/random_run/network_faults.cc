#include <spdlog/spdlog.h>

#include "simulation/random_run/fault_injector.h"

namespace stripeflow::simulation {

Task<> FaultInjector::PartitionLink() {
  const std::string first = ChooseNode().host();
  const std::string second = ChooseNode().host();
  co_await WaitForDiskWrite(ChooseServer());
  const bool is_two_way = random_.Draw(0.5);
  spdlog::info("partition {} {} {}", first, is_two_way ? "<->" : "->", second);
  fabric_.PartitionOneWay(first, second);
  if (is_two_way) fabric_.PartitionOneWay(second, first);
  co_await WaitForFaultEnd();
  spdlog::info("heal {} <-> {}", first, second);
  fabric_.Heal(first, second);
}

Task<> FaultInjector::IsolateNode() {
  const std::string host = ChooseNode().host();
  co_await WaitForDiskWrite(ChooseServer());
  spdlog::info("{}: isolated", host);
  fabric_.SetIsolated(host, true);
  co_await WaitForFaultEnd();
  spdlog::info("{}: no longer isolated", host);
  fabric_.SetIsolated(host, false);
}

Task<> FaultInjector::HoldBytes() {
  std::string source =
      random_.Draw(0.7) ? random_.Choose(cluster_.clients())->host() : ChooseServer().host();
  std::string target =
      random_.Draw(0.8) ? ChooseServer().host() : random_.Choose(cluster_.metas())->host();
  if (random_.Draw(0.3)) std::swap(source, target);
  co_await WaitForDiskWrite(ChooseServer());
  spdlog::info("hold {} -> {}", source, target);
  fabric_.HoldBytes(source, target);
  co_await WaitForFaultEnd();
  spdlog::info("release {} -> {}", source, target);
  fabric_.ReleaseBytes(source, target);
}

Task<> FaultInjector::DropConnections() {
  ServerNode& server = ChooseServer();
  co_await WaitForDiskWrite(server);
  for (const Node* node : cluster_.ListNodes()) {
    if (random_.Draw(0.5)) continue;
    spdlog::info("drop connections {} <-> {}", server.host(), node->host());
    fabric_.DropConnections(server.host(), node->host());
  }
}

Task<> FaultInjector::SlowLink() {
  const std::string host = ChooseNode().host();
  spdlog::info("{}: slow link", host);
  fabric_.SetBandwidth(host, random_.GenerateSkewed(32 * kKiB, 1 * kMiB));
  co_await WaitForFaultEnd();
  fabric_.SetBandwidth(host, 0);
}

Task<> FaultInjector::FailEtcd() {
  MetaNode& meta = *random_.Choose(cluster_.metas());
  spdlog::info("{}: etcd errors", meta.host());
  meta.etcd_options().error_probability = random_.Choose({0.0, 0.1, 0.5, 1.0});
  meta.etcd_options().stale_read_probability = random_.Choose({0.0, 0.5, 1.0});
  meta.etcd_options().max_latency = random_.GenerateSkewed(1ms, 1s);
  co_await WaitForFaultEnd();
  meta.etcd_options() = {};
}

}  // namespace stripeflow::simulation
