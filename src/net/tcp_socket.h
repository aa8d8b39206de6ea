#pragma once

#include <memory>
#include <string>

#include "net/epoll_loop.h"
#include "net/network.h"
#include "net/socket_address.h"

namespace stripeflow {

// Returns a non-blocking TCP socket that is to listen on or connect to `address`. Accepted sockets
// inherit its options.
Result<FileDescriptor> OpenTcpSocket(const SocketAddress& address);
// Returns such a socket that listens on "host:port". It may block to resolve a host name.
Result<FileDescriptor> OpenListeningSocket(const std::string& address);
// The bound address of `socket`, with the port that was chosen for port 0.
std::string GetLocalAddress(const FileDescriptor& socket);

// A TCP connection. Until Connect or Attach is called, reads and writes would block.
class TcpSocket final : public Socket {
 public:
  TcpSocket(EpollLoop& loop, std::string peer_address);
  ~TcpSocket() override;

  // Failures, including that of `address`, are reported by Read and Write.
  void Connect(const Result<SocketAddress>& address, SegmentLimit segment_limit);
  void Attach(FileDescriptor descriptor);
  // Returns the descriptor of Attach. The socket is not usable afterwards.
  FileDescriptor Detach();
  const LifetimeGuard& lifetime() const { return lifetime_; }

  void SetEventHandler(Function<void(bool, bool)> handler) override;
  Result<std::size_t> Read(std::span<const iovec> buffers) override;
  Result<std::size_t> Write(std::span<const iovec> buffers) override;
  std::string GetPeerAddress() const override { return peer_address_; }
  std::size_t GetUnacknowledgedSize() const override;
  void DiscardOnClose() override;

 private:
  Status StartConnecting(const Result<SocketAddress>& address, SegmentLimit segment_limit);
  void Fail(Status error);
  void Notify(bool is_readable, bool is_writable);
  void DeferReadEvent();

  EpollLoop& loop_;
  std::string peer_address_;
  FileDescriptor descriptor_;
  EpollLoop::WatchId watch_ = 0;
  Status error_;
  bool has_peer_closed_ = false;
  std::shared_ptr<Function<void(bool, bool)>> handler_;
  LifetimeGuard lifetime_;
};

}  // namespace stripeflow
