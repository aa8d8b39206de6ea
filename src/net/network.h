#pragma once

#include <sys/uio.h>

#include <memory>
#include <span>
#include <string>

#include "base/function.h"
#include "base/result.h"

namespace stripeflow {

// A non-blocking byte stream. Destroying it closes it, also from inside its event handler.
class Socket {
 public:
  virtual ~Socket() = default;

  // Events are edge-triggered: after a Read or Write transfers fewer bytes than requested, the
  // handler runs when that direction can make progress or has failed. A new socket reports that it
  // is writable once it is connected. Spurious events are allowed.
  virtual void SetEventHandler(Function<void(bool is_readable, bool is_writable)> handler) = 0;
  // Return the byte count, which is 0 if the call would block. End of stream is ECONNRESET.
  virtual Result<std::size_t> Read(std::span<const iovec> buffers) = 0;
  virtual Result<std::size_t> Write(std::span<const iovec> buffers) = 0;
  virtual std::string GetPeerAddress() const = 0;
  // The written bytes that the peer's host has not acknowledged, or 0 if that is unknown.
  virtual std::size_t GetUnacknowledgedSize() const { return 0; }
};

// Accepts connections until it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
  // The bound address, with the port that was chosen for port 0.
  virtual std::string GetAddress() const = 0;
};

// Addresses have the form "host:port". A Network belongs to one event loop.
class Network {
 public:
  using AcceptHandler = Function<void(std::unique_ptr<Socket>)>;

  virtual ~Network() = default;
  virtual Result<std::unique_ptr<Listener>> Listen(const std::string& address,
                                                   AcceptHandler on_accept) = 0;
  // Returns at once. A failure to connect is reported here or by the first Read or Write.
  virtual Result<std::unique_ptr<Socket>> Connect(const std::string& address) = 0;

  // Whether the event loop is saturated and RunInParallel has threads to relieve it.
  virtual bool NeedsParallelTransfers() const { return false; }
  // Calls `transfer(0)` to `transfer(count - 1)`, possibly on several threads, and waits for them.
  // Each call may read or write one socket that no other call uses.
  virtual void RunInParallel(std::size_t count, const Function<void(std::size_t)>& transfer) {
    for (std::size_t index = 0; index < count; ++index) transfer(index);
  }
};

}  // namespace stripeflow
