#include "net/accepted_connection.h"

#include <algorithm>

namespace stripeflow {

AcceptedConnection::AcceptedConnection(SocketShard& shard, Listener& listener,
                                       const Options& options, Challenge challenge)
    : shard_(shard), listener_(listener), options_(options), challenge_(std::move(challenge)) {}

void AcceptedConnection::Start(std::unique_ptr<Socket> socket) {
  connection_ = Connection::Create(shard_.socket_loop(), std::move(socket), *this);
  shard_.socket_loop().FillSecureRandom(challenge_.nonce);
  SendFrame(0, Challenge::kType, Encode(challenge_), {});
}

void AcceptedConnection::Close() {
  if (connection_) std::exchange(connection_, nullptr)->Close();
  receive_account_.Clear();
  send_account_.Clear();
}

void AcceptedConnection::DiscardOnClose() {
  if (connection_) connection_->DiscardOnClose();
}

std::size_t AcceptedConnection::GetUndeliveredSize() const {
  return connection_ ? connection_->send_queue().size() + connection_->GetUnacknowledgedSize() : 0;
}

void AcceptedConnection::OnFailure(const Status& error) {
  Close();
  shard_.PushEvent([&listener = listener_, error] { listener.OnFailure(error); });
}

bool AcceptedConnection::StallDetector::IsStalled(bool is_waiting, std::uint64_t total_size) {
  const bool has_progress = std::exchange(last_total_size, total_size) != total_size;
  check_count = is_waiting && !has_progress ? check_count + 1 : 0;
  return check_count > kStallCheckCount;
}

void AcceptedConnection::CheckProgress() {
  if (!connection_) return;
  const SendQueue& queue = connection_->send_queue();
  const std::uint64_t received_size = is_authenticated_ ? connection_->total_received_size() : 0;
  if (receive_stall_.IsStalled(!is_authenticated_ || connection_->is_in_frame(), received_size)) {
    OnFailure(MakeError(ETIMEDOUT, "the peer stalled in the handshake or inside a frame"));
  } else if (send_stall_.IsStalled(!queue.empty(), queue.total_sent_size())) {
    OnFailure(MakeError(ETIMEDOUT, "the peer stopped reading with {} bytes unsent", queue.size()));
  }
}

void AcceptedConnection::SendFrame(StreamId id, MessageType type, ByteView body, Payload payload) {
  if (!connection_) return;
  SendQueue& queue = connection_->send_queue();
  const bool has_payload = !payload.empty();
  queue.Push(type, id, body, std::move(payload));
  if (has_payload) payload_ends_.push_back(queue.total_sent_size() + queue.size());
  connection_->ScheduleFlush();
  if (queue.GetMemorySize() > options_.max_backlog_size) {
    OnFailure(
        MakeError(ENOBUFS, "unsent replies exceed max_backlog_size={}", options_.max_backlog_size));
  } else if (!connection_->is_writable()) {
    // Otherwise the flush counts what the socket does not accept.
    UpdateAccounts();
  }
}

void AcceptedConnection::UpdateAccounts() {
  const SendQueue& queue = connection_->send_queue();
  send_account_.Update(queue.GetMemorySize(), queue.total_sent_size());
  if (!connection_) return;
  receive_account_.Update(connection_->GetReceiveMemorySize(), connection_->total_received_size());
}

void AcceptedConnection::Evict() {
  DiscardOnClose();
  OnFailure(MakeError(ENOBUFS, "unsent and partly received frames exceed the service's budget"));
}

void AcceptedConnection::OnSent() {
  const auto first_unsent =
      std::ranges::upper_bound(payload_ends_, connection_->send_queue().total_sent_size());
  const auto count = static_cast<std::size_t>(first_unsent - payload_ends_.begin());
  if (count == 0) return;
  payload_ends_.erase(payload_ends_.begin(), first_unsent);
  shard_.PushEvent([&listener = listener_, count] { listener.OnPayloadsSent(count); });
}

void AcceptedConnection::PostBuffer(StreamId id, MutableByteView buffer) {
  posted_buffers_.push_back({id, buffer});
}

void AcceptedConnection::RevokeBuffers(StreamId id, bool expects_late_data) {
  if (!connection_) return;
  if (receiving_address_ != nullptr && connection_->GetReceivingStream() == id) {
    connection_->DiscardPayload();
    ReportRevokedBuffer(std::exchange(receiving_address_, nullptr));
  }
  const std::size_t count = std::erase_if(posted_buffers_, [&](const PostedBuffer& buffer) {
    if (buffer.stream_id == id) ReportRevokedBuffer(buffer.data.data());
    return buffer.stream_id == id;
  });
  if (expects_late_data) late_credit_count_ += count;
}

void AcceptedConnection::ReportRevokedBuffer(const std::byte* address) {
  shard_.PushEvent([&listener = listener_, address] { listener.OnBufferRevoked(address); });
}

PayloadBuffers AcceptedConnection::GetPayloadBuffers(const Frame& frame) {
  const auto posted = std::ranges::find(posted_buffers_, frame.stream_id, &PostedBuffer::stream_id);
  if (posted == posted_buffers_.end()) {
    if (late_credit_count_ > 0) {
      --late_credit_count_;
    } else {
      OnFailure(MakeError(EPROTO, "data without a credit on stream_id={}", frame.stream_id));
    }
    return {};
  }
  const MutableByteView buffer = posted->data;
  if (frame.payload_size > buffer.size()) {
    OnFailure(MakeError(EPROTO, "payload_size={} exceeds buffer_size={}", frame.payload_size,
                        buffer.size()));
    return {};
  }
  posted_buffers_.erase(posted);
  receiving_address_ = buffer.data();
  return {buffer.first(frame.payload_size)};
}

void AcceptedConnection::OnFrame(const Frame& frame) {
  if (is_authenticated_) {
    auto deliver = [&listener = listener_, frame = frame,
                    body = ByteVector(frame.body.begin(), frame.body.end()),
                    address = std::exchange(receiving_address_, nullptr)]() mutable {
      frame.body = body;
      listener.OnFrame(frame, address);
    };
    return shard_.PushEvent(std::move(deliver), frame.body.size());
  }
  const Status status = Authenticate(frame);
  if (status.ok()) return;
  SendFrame(0, ErrorMessage::kType, Encode(ErrorMessage{status.code(), status.message()}), {});
  if (const auto connection = connection_) connection->Flush();
  OnFailure(status);
}

Status AcceptedConnection::Authenticate(const Frame& frame) {
  SF_ASSIGN_OR_RETURN(const Response response, DecodeHandshakeFrame<Response>(frame));
  const HandshakeProofs proofs = ComputeProofs(options_.cluster_key, challenge_, response.nonce);
  if (!AreMacsEqual(response.proof, proofs.client)) {
    return MakeError(EACCES, "authentication failed: the key is not this cluster's key");
  }
  if (!challenge_.versions.Contains(response.version)) {
    return MakeError(EPROTONOSUPPORT, "the service has wire format version {}, not {}",
                     challenge_.versions.ToString(), response.version);
  }
  is_authenticated_ = true;
  connection_->AllowLargeFrames();
  connection_->EnablePayloadChecksums();
  SendFrame(0, Welcome::kType, Encode(Welcome{proofs.service}), {});
  shard_.PushEvent(
      [&listener = listener_, guest = response.guest] { listener.OnAuthenticated(guest); });
  return {};
}

}  // namespace stripeflow
