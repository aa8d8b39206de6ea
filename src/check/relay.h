#pragma once

#include <array>
#include <atomic>
#include <list>
#include <memory>
#include <string>
#include <thread>

#include "base/event_loop.h"
#include "base/file_descriptor.h"
#include "check/random.h"
#include "net/socket_address.h"

namespace stripeflow::check {

// The alignment makes an atomic of it lock-free.
struct alignas(8) LinkCondition {
  // Blocked bytes are not lost. They arrive once the block ends, even if their sender has given up.
  bool blocks_requests = false;
  bool blocks_replies = false;
  // Limits each direction of each connection to about 0.4 MB/s.
  bool is_slow = false;
  // Closes the connections, including new ones.
  bool drops_connections = false;
  // Delays some transfers by a random time, so that connections overtake each other.
  bool has_jitter = false;
};

inline constexpr LinkCondition kBlockedLink{.blocks_requests = true, .blocks_replies = true};

// Forwards the TCP connections of one address to another on its own thread, so that network faults
// need no privileges.
class Relay {
 public:
  static Result<std::unique_ptr<Relay>> Create(const std::string& listen_address,
                                               const std::string& target_address);

  // Thread-safe.
  void SetCondition(LinkCondition condition) { condition_ = condition; }

 private:
  // One socket, and the bytes from it that the other socket has not taken yet.
  struct Endpoint {
    FileDescriptor socket;
    std::string buffer;
    TimePoint send_time;
  };
  // The client's endpoint, then the target's.
  using Connection = std::array<Endpoint, 2>;

  Relay(FileDescriptor listener, const SocketAddress& target_address);

  void Run(const std::stop_token& stop);
  void AcceptConnection();
  void WaitForSockets(LinkCondition condition) const;
  // Returns false if the connection has ended.
  bool Forward(Endpoint& source, Endpoint& target, LinkCondition condition);

  const FileDescriptor listener_;
  const SocketAddress target_address_;
  std::atomic<LinkCondition> condition_;
  std::list<Connection> connections_;
  Random random_;
  std::jthread thread_;
};

}  // namespace stripeflow::check
