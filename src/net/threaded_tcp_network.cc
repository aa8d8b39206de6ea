#include "net/threaded_tcp_network.h"

#include "net/tcp_network.h"
#include "net/tcp_socket.h"

namespace stripeflow {
namespace {

class TcpNetworkThread final : public NetworkThread {
 public:
  TcpNetworkThread(std::shared_ptr<SocketLoopGroup> group, std::size_t index)
      : group_(std::move(group)), loop_(group_->GetLoop(index)) {}

  EventLoop& loop() override { return loop_; }
  bool is_running() const override { return group_->has_threads(); }

  void Dispatch(Callback callback) override {
    if (is_running()) return loop_.Post(std::move(callback));
    callback();
    loop_.RunQueuedCallbacks();
  }

  void TransferSocket(std::unique_ptr<Socket> socket, Network::AcceptHandler on_arrival) override {
    auto moved = std::make_unique<TcpSocket>(loop_, socket->GetPeerAddress());
    Dispatch([moved = std::move(moved), descriptor = static_cast<TcpSocket&>(*socket).Detach(),
              on_arrival = std::move(on_arrival)]() mutable {
      moved->Attach(std::move(descriptor));
      on_arrival(std::move(moved));
    });
  }

  void Stop() override { group_->Stop(); }

 private:
  const std::shared_ptr<SocketLoopGroup> group_;
  EpollLoop& loop_;
};

class ThreadedTcpNetwork final : public Network {
 public:
  ThreadedTcpNetwork(EpollLoop& loop, const NetworkThreadOptions& options)
      : loop_(loop), network_(CreateTcpNetwork(loop)), options_(options) {}

  Result<std::unique_ptr<Listener>> Listen(const std::string& address,
                                           AcceptHandler on_accept) override {
    return network_->Listen(address, std::move(on_accept));
  }
  Result<std::unique_ptr<Socket>> Connect(const std::string& address,
                                          SegmentLimit segment_limit) override {
    return network_->Connect(address, segment_limit);
  }

  Result<std::vector<std::unique_ptr<NetworkThread>>> CreateThreads() override {
    std::vector<std::unique_ptr<NetworkThread>> threads;
    if (options_.thread_count == 1) return threads;
    SF_ASSIGN_OR_RETURN(const auto group, SocketLoopGroup::Create(loop_, options_));
    while (threads.size() < options_.thread_count) {
      threads.push_back(std::make_unique<TcpNetworkThread>(group, threads.size()));
    }
    return threads;
  }

 private:
  EpollLoop& loop_;
  const std::unique_ptr<Network> network_;
  const NetworkThreadOptions options_;
};

}  // namespace

std::unique_ptr<Network> CreateThreadedTcpNetwork(EpollLoop& loop, NetworkThreadOptions options) {
  return std::make_unique<ThreadedTcpNetwork>(loop, options);
}

}  // namespace stripeflow
