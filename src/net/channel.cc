#include "net/channel.h"

#include "base/async.h"
#include "base/scope_exit.h"
#include "net/connector.h"

namespace stripeflow {
namespace {

// As long as the kernel waits for a silent peer. Connector shortens the wait after an outage.
constexpr Duration kHandshakeTimeout = 60s;
// The stalls of two connections count as consecutive within this time, and new connections then
// have small segments for as long.
constexpr Duration kStallMemoryDuration = 2min;
// Requests for a peer that does not read are dropped with the connection at this size.
constexpr std::size_t kMaxBacklogSize = 64 * kMiB;

Status DecodeError(const Frame& frame) {
  SF_ASSIGN_OR_RETURN(ErrorMessage error, Decode<ErrorMessage>(frame.body));
  return {error.code > 0 ? error.code : EPROTO, std::move(error.message)};
}

// Receives the reply of one call.
class CallHandler final : public StreamHandler {
 public:
  CallHandler(EventLoop& loop, ByteVector* reply_payload) : reply(loop), payload_(reply_payload) {
    if (payload_ != nullptr) payload_->clear();
  }

  PayloadBuffers GetPayloadBuffers(const Frame& frame) override {
    if (payload_ == nullptr || reply.is_set()) return {};
    payload_->resize(frame.payload_size);
    return {*payload_};
  }
  void OnFrame(const Frame& frame) override {
    if (frame.type != kReplyType) {
      return OnError(MakeError(EPROTO, "expected a reply, received message type={}", frame.type));
    }
    reply.Set(ByteVector(frame.body.begin(), frame.body.end()));
  }
  void OnError(const Status& error) override { reply.Set(error); }

  Promise<Result<ByteVector>> reply;

 private:
  ByteVector* payload_;
};

}  // namespace

class Channel::Implementation final : public Connection::Handler {
 public:
  Implementation(EventLoop& loop, Network& network, Credentials credentials, std::string address,
                 std::optional<std::uint32_t> server_id, TransferBatcher* batcher)
      : loop_(loop),
        network_(network),
        credentials_(credentials),
        address_(std::move(address)),
        server_id_(server_id),
        batcher_(batcher) {}

  StreamId OpenStream(StreamHandler& handler) {
    const StreamId id = ++last_stream_id_;
    streams_.emplace(id, &handler);
    Connect();
    return id;
  }

  void CloseStream(StreamId id, bool keeps_control_frames) {
    if (streams_.erase(id) == 0 || !IsCurrent(id)) return;
    GetSendQueue().RemoveFrames(id, keeps_control_frames);
    if (connection_ && connection_->GetReceivingStream() == id) connection_->DiscardPayload();
  }

  void SendFrame(StreamId id, MessageType type, ByteView body, Payload payload) {
    if (!IsCurrent(id) || !streams_.contains(id)) return;
    GetSendQueue().Push(type, id, body, std::move(payload));
    if (connection_) connection_->ScheduleFlush();
    if (GetSendQueue().GetMemorySize() > kMaxBacklogSize) {
      OnFailure(MakeError(ENOBUFS, "more than {} bytes of requests are unsent", kMaxBacklogSize));
    }
  }

  Task<Result<ServiceIdentity>> WaitUntilConnected(TimePoint deadline) {
    const std::uint64_t initial_failure_count = failure_count_;
    Connect();
    while (state_ != State::kOpen) {
      if (failure_count_ != initial_failure_count) co_return last_error_;
      const bool is_notified = co_await state_changed_.WaitUntil(deadline);
      if (!is_notified) co_return MakeError(ETIMEDOUT, "timeout while connecting to {}", address_);
    }
    co_return identity_;
  }

  void OnFailure(const Status& error) override {
    const bool is_permanent = error.code() == EACCES || error.code() == EPROTONOSUPPORT;
    last_error_ = MakeError(is_permanent ? error.code() : ENOTCONN, "connection to {} failed: {}",
                            address_, error.message());
    ++failure_count_;
    state_ = State::kDisconnected;
    last_failed_stream_id_ = last_stream_id_;
    handshake_timer_.Cancel();
    early_frames_ = {};
    connection_ = nullptr;
    connector_.reset();
    state_changed_.NotifyAll();
    loop_.Defer(lifetime_.Bind([this, last_id = last_stream_id_, error = last_error_] {
      while (!streams_.empty() && streams_.begin()->first <= last_id) {
        streams_.extract(streams_.begin()).mapped()->OnError(error);
      }
    }));
  }

 private:
  friend class Channel;
  enum class State : std::uint8_t { kDisconnected, kAwaitingChallenge, kAwaitingWelcome, kOpen };

  // Whether the stream was opened on the current connection.
  bool IsCurrent(StreamId id) const { return id > last_failed_stream_id_; }

  SendQueue& GetSendQueue() { return connection_ ? connection_->send_queue() : early_frames_; }

  // One stall is common after a partition. A peer that is paused or cut off finishes no handshake,
  // so it causes no second one.
  void RecordStall() {
    if (state_ != State::kOpen) return;
    const TimePoint expiry = loop_.Now() + kStallMemoryDuration;
    if (loop_.Now() < std::exchange(stall_expiry_, expiry)) small_segments_expiry_ = expiry;
  }

  void Connect() {
    if (state_ != State::kDisconnected) return;
    const SegmentLimit segment_limit =
        loop_.Now() < small_segments_expiry_ ? SegmentLimit::kSmall : SegmentLimit::kPathMtu;
    connector_ =
        std::make_unique<Connector>(loop_, network_, address_, segment_limit, *this, batcher_);
    if (const Status status = connector_->Start(); !status.ok()) return OnFailure(status);
    state_ = State::kAwaitingChallenge;
    handshake_timer_.StartAfter(kHandshakeTimeout,
                                [this] { OnFailure(MakeError(ETIMEDOUT, "handshake timeout")); });
  }

  PayloadBuffers GetPayloadBuffers(const Frame& frame) override {
    const auto stream = streams_.find(frame.stream_id);
    if (stream == streams_.end() || !IsCurrent(frame.stream_id)) return {};
    PayloadBuffers buffers = stream->second->GetPayloadBuffers(frame);
    return streams_.contains(frame.stream_id) ? std::move(buffers) : PayloadBuffers();
  }

  void OnFrame(const Frame& frame) override {
    if (state_ != State::kOpen) {
      const Status status = ContinueHandshake(frame);
      if (!status.ok()) OnFailure(status);
      return;
    }
    if (frame.type == LivenessProbe::kType) {
      connection_->send_queue().Push(LivenessProbe::kType, 0, {}, {});
      return connection_->ScheduleFlush();
    }
    const auto stream = streams_.find(frame.stream_id);
    if (stream == streams_.end() || !IsCurrent(frame.stream_id)) return;
    StreamHandler& handler = *stream->second;
    if (frame.type != ErrorMessage::kType) return handler.OnFrame(frame);
    CloseStream(frame.stream_id, /*keeps_control_frames=*/true);
    handler.OnError(DecodeError(frame));
  }

  Status ContinueHandshake(const Frame& frame) {
    if (frame.type == ErrorMessage::kType) return DecodeError(frame);
    if (state_ == State::kAwaitingChallenge) return AnswerChallenge(frame);
    SF_ASSIGN_OR_RETURN(const Welcome welcome, DecodeHandshakeFrame<Welcome>(frame));
    if (!AreMacsEqual(welcome.proof, expected_proof_)) {
      return MakeError(EACCES, "the peer does not hold this cluster's key");
    }
    state_ = State::kOpen;
    handshake_timer_.Cancel();
    connection_->AllowLargeFrames();
    if (batcher_ != nullptr) connection_->EnablePrivateChecksums();
    state_changed_.NotifyAll();
    return {};
  }

  Status AnswerChallenge(const Frame& frame) {
    SF_ASSIGN_OR_RETURN(const std::uint32_t version, NegotiateVersion(frame));
    SF_ASSIGN_OR_RETURN(const Challenge challenge, DecodeHandshakeFrame<Challenge>(frame));
    Response response{.version = version};
    for (const ServiceIdentity& guest : challenge.guests) {
      if (guest.server_id == server_id_) response.guest = guest;
    }
    identity_ = response.guest.value_or(challenge.identity);
    if (server_id_ && (identity_.incarnation == 0 || identity_.server_id != *server_id_)) {
      return MakeError(ENOTCONN, "the peer is not server {}", *server_id_);
    }
    loop_.FillSecureRandom(response.nonce);
    const HandshakeProofs proofs = ComputeProofs(credentials_.secret, challenge, response.nonce);
    response.proof = proofs.client;
    expected_proof_ = proofs.service;
    state_ = State::kAwaitingWelcome;
    connection_ = connector_->connection();
    connection_->send_queue().Push(Response::kType, 0, Encode(response), {});
    connection_->send_queue().Splice(early_frames_);
    connection_->ScheduleFlush();
    return {};
  }

  EventLoop& loop_;
  Network& network_;
  Credentials credentials_;
  std::string address_;
  std::optional<std::uint32_t> server_id_;
  TransferBatcher* batcher_;

  State state_ = State::kDisconnected;
  std::unique_ptr<Connector> connector_;  // Null while disconnected.
  Connection* connection_ = nullptr;      // The connector's, from the Challenge on.
  SendQueue early_frames_;                // Sent after the Response.
  ServiceIdentity identity_;
  Mac expected_proof_{};
  Status last_error_;
  std::uint64_t failure_count_ = 0;
  TimePoint stall_expiry_ = TimePoint::min();
  TimePoint small_segments_expiry_ = TimePoint::min();

  std::map<StreamId, StreamHandler*> streams_;
  StreamId last_stream_id_ = 0;
  StreamId last_failed_stream_id_ = 0;

  Timer handshake_timer_{loop_};
  Condition state_changed_{loop_};
  LifetimeGuard lifetime_;
};

Channel::Channel(EventLoop& loop, Network& network, Credentials credentials, std::string address,
                 std::optional<std::uint32_t> server_id, TransferBatcher* batcher)
    : implementation_(std::make_unique<Implementation>(loop, network, credentials,
                                                       std::move(address), server_id, batcher)) {}

Channel::~Channel() = default;

std::unique_ptr<Channel> Channel::Clone() const {
  const Implementation& original = *implementation_;
  return std::make_unique<Channel>(original.loop_, original.network_, original.credentials_,
                                   original.address_, original.server_id_);
}

EventLoop& Channel::loop() const { return implementation_->loop_; }

const std::string& Channel::address() const { return implementation_->address_; }

void Channel::SetAddress(const std::string& address) {
  if (address == implementation_->address_) return;
  Disconnect(fmt::format("the address changed to {}", address));
  implementation_->address_ = address;
}

void Channel::Disconnect(const std::string& reason) {
  if (implementation_->connector_) implementation_->OnFailure({ENOTCONN, reason});
}

void Channel::DisconnectStalled(const std::string& reason) {
  implementation_->RecordStall();
  Disconnect(reason);
}

std::optional<ServiceIdentity> Channel::GetIdentity() const {
  if (implementation_->state_ != Implementation::State::kOpen) return std::nullopt;
  return implementation_->identity_;
}

Task<Result<ServiceIdentity>> Channel::WaitUntilConnected(TimePoint deadline) {
  return implementation_->WaitUntilConnected(deadline);
}

std::size_t Channel::GetUnsentSize() const { return implementation_->GetSendQueue().size(); }

Channel::Progress Channel::GetProgress() const {
  Connection* connection = implementation_->connection_;
  if (connection == nullptr) return {};
  const SendQueue& queue = connection->send_queue();
  return {.received_size = connection->total_received_size(),
          .queued_size = queue.total_sent_size() + queue.size(),
          .delivered_size = queue.total_sent_size() - connection->GetUnacknowledgedSize()};
}

StreamId Channel::OpenStream(StreamHandler& handler) {
  return implementation_->OpenStream(handler);
}

void Channel::CloseStream(StreamId id) {
  implementation_->CloseStream(id, /*keeps_control_frames=*/true);
}

void Channel::SendFrame(StreamId id, MessageType type, ByteView body, Payload payload) {
  implementation_->SendFrame(id, type, body, std::move(payload));
}

Task<Result<ByteVector>> Channel::CallEncoded(MessageType type, ByteVector body, TimePoint deadline,
                                              ByteVector* reply_payload) {
  if (body.size() > kMaxBodySize) {
    co_return MakeError(EMSGSIZE, "request size={} exceeds {}", body.size(), kMaxBodySize);
  }
  CallHandler handler(loop(), reply_payload);
  const StreamId id = OpenStream(handler);
  const ScopeExit close_stream(
      [this, id] { implementation_->CloseStream(id, /*keeps_control_frames=*/false); });
  SendFrame(id, type, body, {});
  std::optional<Result<ByteVector>> reply = co_await handler.reply.WaitUntil(deadline);
  if (!reply) co_return MakeError(ETIMEDOUT, "no reply from {} before the deadline", address());
  co_return std::move(*reply);
}

}  // namespace stripeflow
