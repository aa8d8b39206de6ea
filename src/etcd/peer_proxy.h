#pragma once

#include <memory>
#include <string>

#include "etcd/etcd_member.h"
#include "http/http_listener.h"

namespace stripeflow {

// The answer of a PeerProxy to each request that it does not forward.
inline constexpr int kHttpStatusOfCatchingUpMember = 503;

// Occupies the peer port of a member, and forwards the connections of one other member, without
// TLS, to a Unix socket.
class PeerProxy {
 public:
  static Result<std::unique_ptr<PeerProxy>> Create(const EtcdMember& member,
                                                   std::uint64_t source_id,
                                                   const std::string& socket_path);

  // Since the source last sent data, or since the creation.
  Duration GetIdleTime() const;

 private:
  class Server;

  Server* server_ = nullptr;  // Owned by `listener_`.
  std::unique_ptr<HttpListener> listener_;
};

}  // namespace stripeflow
