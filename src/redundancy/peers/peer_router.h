#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/task.h"
#include "meta_client/channel_table.h"

namespace stripeflow {

// Delivers calls to other servers. While a live server accepts no connection from this one, its
// calls go through a relay: a third server that can connect to it.
class PeerRouter {
 public:
  // `view` must outlive the router. Call UpdateChannels after it has changed.
  PeerRouter(EventLoop& loop, Network& network, const SecretKey& cluster_key,
             const ClusterView& view);

  void UpdateChannels() { channels_.Update(view_); }

  // One attempt, through the relay of `server` if it has one.
  Task<Result<ByteVector>> Call(ServerId server, MessageType type, ByteVector body,
                                Duration timeout, ByteVector* payload);
  // One attempt. It fails with ENOTCONN when a relay for `server` is found.
  Task<Result<ByteVector>> CallDirectly(ServerId server, MessageType type, ByteVector body,
                                        Duration timeout, ByteVector* payload);

  bool HasRelay(ServerId server) const { return GetRelay(server) != kNoServer; }
  // One attempt, on a new connection.
  Task<bool> CanConnect(ServerId server, TimePoint deadline);
  // Whether `server` stays live in one incarnation for `duration`, but accepts no connection.
  Task<bool> CheckDisconnected(ServerId server, Duration duration);

 private:
  struct Silence {
    std::uint64_t received_size = 0;  // As in Channel::Progress.
    TimePoint start_time;
  };

  // For a call that has timed out. Returns for how long the channel has been at `received_size`.
  Duration RecordSilence(ServerId server, std::uint64_t received_size, Duration timeout);
  ServerId GetRelay(ServerId server) const;
  // Starts a route check and a probe whenever `channel` has received nothing for a quarter of a
  // lease.
  Task<> MonitorChannel(ServerId server, const Channel& channel);
  // Replaces the connection if it stalls while a new one works.
  Task<> ProbeChannel(ServerId server);
  void StartRouteCheck(ServerId server);
  // Keeps a working relay in `relays_`, until `server` accepts a connection or none is found.
  Task<> CheckRoute(ServerId server);
  std::vector<ServerId> SampleRelayCandidates(ServerId server) const;
  // Returns the first of `candidates` to answer that it can connect to `server`, or kNoServer.
  Task<ServerId> FindRelay(ServerId server, std::vector<ServerId> candidates);

  EventLoop& loop_;
  const ClusterView& view_;
  ChannelTable channels_;
  // By server, while its route check runs. kNoServer until that has found a relay.
  std::map<ServerId, ServerId> relays_;
  std::map<ServerId, Silence> silences_;
  std::set<ServerId> probed_servers_;  // Those with a running ProbeChannel.
  TaskScope probes_;
  TaskScope route_checks_;
};

}  // namespace stripeflow
