#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>

#include "receiver.h"

namespace roofline {
namespace {

constexpr int kPollTimeoutMs = 10;

class EpollReceiver final : public Receiver {
 public:
  using Receiver::Receiver;

  void Run(const std::atomic<bool>& is_stopping) override {
    Watch(wakeup_, nullptr);
    for (Peer& peer : peers_) Watch(peer.socket, &peer);
    std::array<epoll_event, 256> events;
    while (!is_stopping) {
      ++system_call_count_;
      const int count = ::epoll_wait(epoll_, events.data(), events.size(), kPollTimeoutMs);
      for (int index = 0; index < count; ++index) {
        if (auto* peer = static_cast<Peer*>(events[index].data.ptr)) Receive(*peer);
      }
      ExchangeUnits();
    }
  }

 private:
  void Watch(int descriptor, Peer* peer) const {
    epoll_event event{EPOLLIN | EPOLLET, {peer}};
    Require(::epoll_ctl(epoll_, EPOLL_CTL_ADD, descriptor, &event) == 0, "epoll_ctl");
  }

  // Stops where the protocol says that the client waits, so no call returns EAGAIN needlessly.
  void Receive(Peer& peer) {
    while (true) {
      const bool is_request = !peer.has_request;
      const iovec buffer = GetReceiveBuffer(peer);
      ++system_call_count_;
      const ssize_t size = ::recv(peer.socket, buffer.iov_base, buffer.iov_len, MSG_DONTWAIT);
      if (size <= 0) return;
      OnReceived(peer, size);
      if (static_cast<std::size_t>(size) < buffer.iov_len || !peer.has_request) return;
      if (is_request && !options_.is_inline) return;
    }
  }

  void SendMessage(Peer& peer) override {
    ++system_call_count_;
    Require(::send(peer.socket, peer.request, kMessageSize, MSG_NOSIGNAL) == kMessageSize, "send");
  }

  int epoll_ = ::epoll_create1(EPOLL_CLOEXEC);
};

}  // namespace

std::unique_ptr<Receiver> CreateEpollReceiver(const Options& options,
                                              const std::vector<int>& sockets, std::size_t index) {
  return std::make_unique<EpollReceiver>(options, sockets, index);
}

}  // namespace roofline
