#pragma once

#include <map>
#include <memory>
#include <vector>

#include "protocol/fragment.h"
#include "protocol/meta_membership_messages.h"
#include "redundancy/peers/peer_router.h"
#include "redundancy/redundancy_host.h"

namespace stripeflow {

// For a call that reads or writes only the index, and for one that may move a window of data.
inline constexpr Duration kIndexCallTimeout = 10s;
inline constexpr Duration kDataCallTimeout = 2min;
// A pass continues after its caller has timed out, and then satisfies the caller's next request.
inline constexpr Duration kReconcileTimeout = 2 * kDataCallTimeout;

struct FetchFragmentRequest;
struct FetchParityRequest;
struct GetMarksRequest;
struct LastVersionRequest;
struct PinRequest;
struct ReachabilityRequest;
struct ReconstructRequest;
struct RelayRequest;
struct ReplicateMarksRequest;
struct StatusRequest;

template <typename T, typename... Types>
concept AnyOf = (std::is_same_v<T, Types> || ...);

// Whether a request and its reply each wait until their sender's log position is published (I11).
// The exceptions only copy immutable records, or say nothing that the receiver stores or acts on.
template <typename Request>
inline constexpr bool kAwaitsPublication =
    !AnyOf<Request, FetchFragmentRequest, FetchParityRequest, GetMarksRequest, LastVersionRequest,
           PinRequest, ReachabilityRequest, ReconstructRequest, RelayRequest, ReplicateMarksRequest,
           StatusRequest>;

// The other servers: their addresses, their fences and the connections to them. This server is
// listed too, and is called like any other.
class PeerTable {
 public:
  // Without a `host`, the requests must not depend on the records of a disk.
  PeerTable(EventLoop& loop, Network& network, const SecretKey& cluster_key,
            const ClusterView& view, RedundancyHost* host = nullptr);

  void Update(const ClusterView& view);
  const ClusterView& view() const { return view_; }
  Network& network() const { return network_; }
  PeerRouter& router() { return router_; }
  bool Contains(ServerId server) const { return view_.FindServer(server) != nullptr; }
  // Only a hint; see ServerInfo::is_live.
  bool IsLive(ServerId server) const {
    return Contains(server) && view_.FindServer(server)->is_live;
  }
  std::vector<ServerId> ListIds() const;
  // Those that may share a file with `server`, which is one of them.
  std::vector<ServerId> ListLinkedIds(ServerId server) const;
  std::size_t GetServerCount() const { return view_.servers.size(); }

  // Whether `server` keeps a live disk for a lease, but accepts no connection from this server and
  // has no relay. A new connection needs neither its disk nor its queues.
  Task<bool> CheckUnreachable(ServerId server);

  // From now on, dependencies on earlier incarnations of `current.server` are refused.
  void RaiseFence(const Dependency& current);
  Status CheckFence(const Dependency& dependency) const;
  // How often a fence has been raised.
  std::uint64_t fence_count() const { return fence_count_; }

  // One attempt. Errors name the server.
  template <typename Request>
  Task<Result<typename Request::Reply>> Call(ServerId server, const Request& request,
                                             Duration timeout, ByteVector* payload = nullptr) {
    return Channel::DecodeReply<typename Request::Reply>(
        kAwaitsPublication<Request> && host_ != nullptr
            ? CallAfterPublication(server, Request::kType, Encode(request), timeout, payload)
            : router_.Call(server, Request::kType, Encode(request), timeout, payload));
  }

 private:
  Task<Result<ByteVector>> CallAfterPublication(ServerId server, MessageType type, ByteVector body,
                                                Duration timeout, ByteVector* payload);

  EventLoop& loop_;
  RedundancyHost* const host_;
  Network& network_;
  ClusterView view_;
  std::uint64_t fence_count_ = 0;
  std::map<ServerId, Incarnation> fences_;
  PeerRouter router_;
};

}  // namespace stripeflow
