#pragma once

#include <sys/uio.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/event_loop.h"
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
  // Makes the destructor reset the connection, which discards the bytes that are not yet delivered.
  virtual void DiscardOnClose() {}
};

// Accepts connections until it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
  // The bound address, with the port that was chosen for port 0.
  virtual std::string GetAddress() const = 0;
  // EMFILE if `percent` of the descriptors that connections may have are in use.
  virtual Status CheckDescriptorLimit(std::uint32_t /*percent*/) const { return {}; }
};

// A second event loop, for sockets. Another thread runs it while the Network's loop, the *main
// loop*, is saturated. Otherwise the main loop's thread runs it, so that a light load pays for no
// wake-ups. Its callbacks may not start timers. Call the methods on the main loop.
class NetworkThread {
 public:
  using AcceptHandler = Function<void(std::unique_ptr<Socket>)>;

  // Destroy its sockets first, after Stop.
  virtual ~NetworkThread() = default;

  virtual EventLoop& loop() = 0;
  // Whether another thread runs it. Its callbacks may call this too: it never changes during one.
  virtual bool is_running() const = 0;
  // Runs `callback` on this loop, in the order of the calls, and at once unless is_running.
  virtual void Dispatch(Callback callback) = 0;
  // Dispatches a call to `on_arrival` with `socket`, which a listener has just accepted.
  virtual void TransferSocket(std::unique_ptr<Socket> socket, AcceptHandler on_arrival) = 0;
  // Waits for the running callbacks of all loops that were created with this one. No others run
  // afterwards.
  virtual void Stop() = 0;
};

// With IPv6 and TCP headers, it fits the smallest MTU that IPv6 allows.
inline constexpr int kSmallSegmentSize = 1200;

// kSmall limits the segments of both directions to kSmallSegmentSize.
enum class SegmentLimit : std::uint8_t { kPathMtu, kSmall };

// Addresses have the form "host:port". A Network belongs to one event loop.
class Network {
 public:
  using AcceptHandler = NetworkThread::AcceptHandler;

  virtual ~Network() = default;
  virtual Result<std::unique_ptr<Listener>> Listen(const std::string& address,
                                                   AcceptHandler on_accept) = 0;
  // Returns at once. A failure to connect is reported here or by the first Read or Write.
  virtual Result<std::unique_ptr<Socket>> Connect(const std::string& address,
                                                  SegmentLimit segment_limit) = 0;
  // The threads for the sockets of one Service. With none, they stay on this network's loop.
  virtual Result<std::vector<std::unique_ptr<NetworkThread>>> CreateThreads() {
    return std::vector<std::unique_ptr<NetworkThread>>();
  }
};

}  // namespace stripeflow
