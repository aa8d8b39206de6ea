#include "net/connector.h"

namespace stripeflow {
namespace {

// Linux repeats a SYN after at most 1 s and 3 s, so one is sent at least every 2 s.
constexpr Duration kRestartInterval = 4s;
// A connected attempt is usually waiting in the listener's backlog, which another would lengthen.
// But the peer speaks first, so nothing is retransmitted if the peer has lost the connection.
constexpr Duration kConnectedRestartInterval = 12s;

}  // namespace

class Connector::Attempt final : public Connection::Handler {
 public:
  Attempt(Connector& connector, std::unique_ptr<Socket> socket)
      : connector_(connector),
        start_time_(connector.loop_.Now()),
        connection_(
            Connection::Create(connector.loop_, std::move(socket), *this, connector.batcher_)) {}
  ~Attempt() override { connection_->Close(); }

  Connection& connection() const { return *connection_; }
  bool IsDueForRestart() const {
    return !connection_->is_connected() ||
           connector_.loop_.Now() - start_time_ >= kConnectedRestartInterval;
  }

 private:
  PayloadBuffers GetPayloadBuffers(const Frame& frame) override {
    return connector_.handler_.GetPayloadBuffers(frame);
  }
  void OnFrame(const Frame& frame) override {
    if (connector_.connection_ == nullptr) connector_.SelectAttempt(*this);
    connector_.handler_.OnFrame(frame);
  }
  void OnFailure(const Status& error) override { connector_.RemoveAttempt(*this, error); }

  Connector& connector_;
  const TimePoint start_time_;
  const std::shared_ptr<Connection> connection_;
};

Connector::Connector(EventLoop& loop, Network& network, std::string address,
                     SegmentLimit segment_limit, Connection::Handler& handler,
                     TransferBatcher* batcher)
    : loop_(loop),
      network_(network),
      address_(std::move(address)),
      segment_limit_(segment_limit),
      handler_(handler),
      batcher_(batcher) {}

Connector::~Connector() = default;

Status Connector::StartAttempt() {
  restart_timer_.StartAfter(kRestartInterval, [this] { RestartSecondAttempt(); });
  SF_ASSIGN_OR_RETURN(std::unique_ptr<Socket> socket, network_.Connect(address_, segment_limit_));
  attempts_.push_back(std::make_unique<Attempt>(*this, std::move(socket)));
  return {};
}

void Connector::RestartSecondAttempt() {
  if (attempts_.size() > 1 && !attempts_.back()->IsDueForRestart()) {
    return restart_timer_.StartAfter(kRestartInterval, [this] { RestartSecondAttempt(); });
  }
  attempts_.resize(1);
  // The first attempt continues after an error.
  static_cast<void>(StartAttempt());
}

void Connector::SelectAttempt(const Attempt& attempt) {
  restart_timer_.Cancel();
  connection_ = &attempt.connection();
  std::erase_if(attempts_, [&](const auto& other) { return other.get() != &attempt; });
}

void Connector::RemoveAttempt(const Attempt& attempt, const Status& error) {
  // A refusal shows that the first attempt cannot succeed either.
  if (attempts_.size() == 1 || error.code() == ECONNREFUSED) return handler_.OnFailure(error);
  std::erase_if(attempts_, [&](const auto& other) { return other.get() == &attempt; });
}

}  // namespace stripeflow
