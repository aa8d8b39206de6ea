#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "net/network.h"
#include "simulator/scheduler.h"

namespace stripeflow::simulator {

class Endpoint;

struct FabricOptions {
  // One-way delay of each segment. Bytes of one connection stay in order.
  Duration min_delay = 20us;
  Duration max_delay = 200us;
  // Bytes of one direction that are written but not yet read.
  std::size_t socket_buffer_size = 256 * kKiB;
  // That a Read or Write transfers only some of the bytes that it could.
  double short_transfer_probability = 0.05;
  // A connection to a host that lost power fails after this time, even if it is idle.
  Duration keepalive_timeout = 60s;
};

// The TCP network between simulated hosts, and its faults. An address is "<host>:<port>".
class Fabric {
 public:
  explicit Fabric(Scheduler& scheduler) : scheduler_(scheduler) {}

  // May be changed at any time.
  FabricOptions& options() { return options_; }

  // Nothing passes from `source` to `target`. As in TCP, the bytes arrive once the link has healed.
  void PartitionOneWay(const std::string& source, const std::string& target);
  void Partition(const std::string& first, const std::string& second);
  void Heal(const std::string& first, const std::string& second);
  // From now on, a connection stalls at its first large segment from `source` to `target`, as on a
  // link whose MTU is too small.
  void DropLargePackets(const std::string& source, const std::string& target) {
    hosts_[source].small_mtu_hosts.insert(&hosts_[target]);
  }
  // Partitions `host` from every other host.
  void SetIsolated(const std::string& host, bool is_isolated);
  // Delays all bytes from `source` to `target` on the connections that exist now, even after the
  // sender has closed them. New connections are not affected.
  void HoldBytes(const std::string& source, const std::string& target);
  void ReleaseBytes(const std::string& source, const std::string& target);
  // Ends every partition, isolation and hold.
  void HealAll();
  // Resets the connections between two hosts, and discards the bytes in transit.
  void DropConnections(const std::string& first, const std::string& second);
  // Limits what `host` sends and, separately, what it receives. 0 is unlimited.
  void SetBandwidth(const std::string& host, std::uint64_t bytes_per_second);
  // Delays the first segment of each connection that `host` opens from now on.
  void SetConnectDelay(const std::string& host, Duration delay) {
    hosts_[host].connect_delay = delay;
  }
  // Exempts the segments from and to `host` from `min_delay` and `max_delay`.
  void DisableDelay(const std::string& host) { hosts_[host].has_delay = false; }
  // A host without power sends nothing, so its peers do not see its connections close.
  void SetPowered(const std::string& host, bool is_powered);

  std::uint64_t GetReceivedSize(const std::string& host) { return hosts_[host].received_size; }
  std::uint64_t GetReceivedSegmentCount(const std::string& host) {
    return hosts_[host].received_segment_count;
  }

 private:
  friend class Endpoint;
  friend class SimulatedNetwork;

  struct Host {
    bool is_isolated = false;
    bool is_powered = true;
    bool has_delay = true;
    std::set<const Host*> unreachable_hosts;  // Never iterated.
    std::set<const Host*> small_mtu_hosts;    // Never iterated.
    std::uint64_t bytes_per_second = 0;
    Duration connect_delay{};
    TimePoint send_idle_time;
    TimePoint receive_idle_time;
    std::uint64_t received_size = 0;
    std::uint64_t received_segment_count = 0;
    std::uint32_t last_port = 30000;
  };
  using Acceptor = Function<void(std::shared_ptr<Endpoint>)>;

  static bool IsReachable(const Host& source, const Host& target);
  // Reserves bandwidth for `size` bytes and returns when they arrive.
  TimePoint ComputeArrivalTime(Host& source, Host& target, std::size_t size);
  // Visits the endpoints on `local` whose peer is on `remote`. Null matches every host.
  void ForEachEndpoint(const Host* local, const Host* remote,
                       const Function<void(Endpoint&)>& visit);
  void ResumeDelivery();

  Scheduler& scheduler_;
  FabricOptions options_;
  std::map<std::string, Host> hosts_;
  std::map<std::string, Acceptor> acceptors_;  // By address.
  std::uint64_t last_endpoint_id_ = 0;
  // Owns each endpoint until both sides of its connection have closed.
  std::map<std::uint64_t, std::shared_ptr<Endpoint>> endpoints_;
};

}  // namespace stripeflow::simulator
