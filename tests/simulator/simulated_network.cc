#include "simulator/simulated_network.h"

#include "simulator/endpoint.h"

namespace stripeflow::simulator {
namespace {

class SimulatedSocket final : public Socket {
 public:
  SimulatedSocket(EventLoop& loop, std::shared_ptr<Endpoint> endpoint)
      : loop_(loop), endpoint_(std::move(endpoint)) {}
  ~SimulatedSocket() override {
    if (discards_on_close_) endpoint_->ResetConnection(ECONNRESET);
    endpoint_->Close();
  }

  void SetEventHandler(Function<void(bool, bool)> handler) override {
    handler_ = std::make_shared<Function<void(bool, bool)>>(std::move(handler));
    endpoint_->SetEventHandler(
        [this](bool is_readable, bool is_writable) { QueueEvent(is_readable, is_writable); });
  }
  Result<std::size_t> Read(std::span<const iovec> buffers) override {
    return endpoint_->Read(buffers);
  }
  Result<std::size_t> Write(std::span<const iovec> buffers) override {
    return endpoint_->Write(buffers);
  }
  std::string GetPeerAddress() const override { return endpoint_->GetPeerAddress(); }
  std::size_t GetUnacknowledgedSize() const override { return endpoint_->GetUndeliveredSize(); }
  void DiscardOnClose() override { discards_on_close_ = true; }

 private:
  void QueueEvent(bool is_readable, bool is_writable) {
    if (!is_readable_ && !is_writable_) loop_.Defer(guard_.Bind([this] { RunHandler(); }));
    is_readable_ |= is_readable;
    is_writable_ |= is_writable;
  }
  void RunHandler() {
    const auto handler = handler_;  // The handler may destroy this socket.
    (*handler)(std::exchange(is_readable_, false), std::exchange(is_writable_, false));
  }

  EventLoop& loop_;
  std::shared_ptr<Endpoint> endpoint_;
  std::shared_ptr<Function<void(bool, bool)>> handler_;
  bool discards_on_close_ = false;
  bool is_readable_ = false;
  bool is_writable_ = false;
  LifetimeGuard guard_;
};

}  // namespace

class SimulatedNetwork::SimulatedListener final : public Listener {
 public:
  SimulatedListener(Fabric& fabric, EventLoop& loop, std::string address, AcceptHandler on_accept)
      : fabric_(fabric), address_(std::move(address)), on_accept_(std::move(on_accept)) {
    fabric_.acceptors_[address_] = [this, &loop](std::shared_ptr<Endpoint> endpoint) {
      auto socket = std::make_unique<SimulatedSocket>(loop, std::move(endpoint));
      loop.Defer(guard_.Bind(
          [this, socket = std::move(socket)]() mutable { on_accept_(std::move(socket)); }));
    };
  }
  ~SimulatedListener() override { fabric_.acceptors_.erase(address_); }

  std::string GetAddress() const override { return address_; }

 private:
  Fabric& fabric_;
  const std::string address_;
  AcceptHandler on_accept_;
  LifetimeGuard guard_;
};

Result<std::unique_ptr<Listener>> SimulatedNetwork::Listen(const std::string& address,
                                                           AcceptHandler on_accept) {
  const std::size_t colon = address.rfind(':');
  if (colon == std::string::npos) return MakeError(EINVAL, "address={} has no port", address);
  const std::string bound_address =
      address.ends_with(":0") ? AllocateAddress() : host_ + address.substr(colon);
  if (fabric_.acceptors_.contains(bound_address)) {
    return MakeSystemError("listen on " + bound_address, EADDRINUSE);
  }
  return std::make_unique<SimulatedListener>(fabric_, loop_, bound_address, std::move(on_accept));
}

Result<std::unique_ptr<Socket>> SimulatedNetwork::Connect(const std::string& address,
                                                          SegmentLimit segment_limit) {
  return std::make_unique<SimulatedSocket>(
      loop_, Endpoint::Connect(fabric_, AllocateAddress(), address, segment_limit));
}

std::string SimulatedNetwork::AllocateAddress() {
  return fmt::format("{}:{}", host_, ++fabric_.hosts_[host_].last_port);
}

}  // namespace stripeflow::simulator
