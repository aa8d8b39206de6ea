#include "simulator/fabric.h"

#include <algorithm>
#include <vector>

#include "simulator/endpoint.h"

namespace stripeflow::simulator {
namespace {

// Queues `size` bytes, available at `start`, on a link. Returns when the last one has passed.
TimePoint ReserveLink(TimePoint& idle_time, std::uint64_t bytes_per_second, TimePoint start,
                      std::size_t size) {
  if (bytes_per_second == 0) return start;
  idle_time = std::max(idle_time, start) + Duration(1s) * size / bytes_per_second;
  return idle_time;
}

}  // namespace

void Fabric::PartitionOneWay(const std::string& source, const std::string& target) {
  hosts_[source].unreachable_hosts.insert(&hosts_[target]);
}

void Fabric::Partition(const std::string& first, const std::string& second) {
  PartitionOneWay(first, second);
  PartitionOneWay(second, first);
}

void Fabric::Heal(const std::string& first, const std::string& second) {
  hosts_[first].unreachable_hosts.erase(&hosts_[second]);
  hosts_[second].unreachable_hosts.erase(&hosts_[first]);
  ResumeDelivery();
}

void Fabric::SetIsolated(const std::string& host, bool is_isolated) {
  hosts_[host].is_isolated = is_isolated;
  ResumeDelivery();
}

void Fabric::HoldBytes(const std::string& source, const std::string& target) {
  ForEachEndpoint(&hosts_[source], &hosts_[target], [](Endpoint& sender) { sender.SetHeld(true); });
}

void Fabric::ReleaseBytes(const std::string& source, const std::string& target) {
  ForEachEndpoint(&hosts_[source], &hosts_[target],
                  [](Endpoint& sender) { sender.SetHeld(false); });
}

void Fabric::HealAll() {
  for (auto& [name, host] : hosts_) {
    host.is_isolated = false;
    host.unreachable_hosts.clear();
  }
  ForEachEndpoint(nullptr, nullptr, [](Endpoint& sender) { sender.SetHeld(false); });
}

void Fabric::DropConnections(const std::string& first, const std::string& second) {
  ForEachEndpoint(&hosts_[first], &hosts_[second],
                  [](Endpoint& endpoint) { endpoint.ResetConnection(ECONNRESET); });
}

void Fabric::SetBandwidth(const std::string& host, std::uint64_t bytes_per_second) {
  hosts_[host].bytes_per_second = bytes_per_second;
}

void Fabric::SetPowered(const std::string& host, bool is_powered) {
  if (std::exchange(hosts_[host].is_powered, is_powered) == is_powered) return;
  if (is_powered) {
    ResumeDelivery();
  } else {
    ForEachEndpoint(&hosts_[host], nullptr, [](Endpoint& endpoint) { endpoint.LosePower(); });
  }
}

bool Fabric::IsReachable(const Host& source, const Host& target) {
  if (!target.is_powered) return false;
  return &source == &target ||
         !(source.is_isolated || target.is_isolated || source.unreachable_hosts.contains(&target));
}

TimePoint Fabric::ComputeArrivalTime(Host& source, Host& target, std::size_t size) {
  TimePoint time = scheduler_.Now();
  time = ReserveLink(source.send_idle_time, source.bytes_per_second, time, size);
  time = ReserveLink(target.receive_idle_time, target.bytes_per_second, time, size);
  if (!source.has_delay || !target.has_delay) return time;
  return time + scheduler_.random().GenerateBetween(options_.min_delay, options_.max_delay);
}

void Fabric::ForEachEndpoint(const Host* local, const Host* remote,
                             const Function<void(Endpoint&)>& visit) {
  // `visit` may remove endpoints.
  std::vector<std::shared_ptr<Endpoint>> matches;
  for (const auto& [id, endpoint] : endpoints_) {
    if (endpoint->Connects(local, remote)) matches.push_back(endpoint);
  }
  for (const auto& endpoint : matches) visit(*endpoint);
}

void Fabric::ResumeDelivery() {
  ForEachEndpoint(nullptr, nullptr, [](Endpoint& sender) { sender.ScheduleDelivery(); });
}

}  // namespace stripeflow::simulator
