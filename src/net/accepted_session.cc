#include "net/accepted_session.h"

namespace stripeflow {

AcceptedSession::AcceptedSession(EventLoop& loop, TransferBatcher& batcher, Owner& owner,
                                 std::uint64_t id, std::unique_ptr<Socket> socket)
    : owner_(owner),
      id_(id),
      peer_address_(socket->GetPeerAddress()),
      connection_(Connection::Create(loop, std::move(socket), *this, &batcher)),
      challenge_{.identity = owner.options().identity} {
  loop.FillSecureRandom(challenge_.nonce);
  connection_->send_queue().Push(Challenge::kType, 0, Encode(challenge_), {});
  connection_->ScheduleFlush();
}

bool AcceptedSession::StallDetector::IsStalled(bool is_waiting, std::uint64_t total_size) {
  const bool has_progress = std::exchange(last_total_size, total_size) != total_size;
  check_count = is_waiting && !has_progress ? check_count + 1 : 0;
  return check_count > kStallCheckCount;
}

void AcceptedSession::CheckProgress() {
  if (!is_open()) return;
  const SendQueue& queue = connection_->send_queue();
  const std::uint64_t received_size = is_authenticated_ ? connection_->total_received_size() : 0;
  if (receive_stall_.IsStalled(!is_authenticated_ || connection_->is_in_frame(), received_size)) {
    Close(MakeError(ETIMEDOUT, "the peer stalled in the handshake or inside a frame"));
  } else if (send_stall_.IsStalled(!queue.empty(), queue.total_sent_size())) {
    Close(MakeError(ETIMEDOUT, "the peer stopped reading with {} bytes unsent", queue.size()));
  }
}

std::size_t AcceptedSession::GetUnsentSize() const {
  return is_open() ? connection_->send_queue().size() : 0;
}

void AcceptedSession::Close(const Status& reason) {
  if (!is_open()) return;
  const Pointer self = shared_from_this();
  std::exchange(connection_, nullptr)->Close();
  owner_.OnClose(self, reason);
}

void AcceptedSession::DiscardPayload() {
  if (is_open()) connection_->DiscardPayload();
}

void AcceptedSession::SendFrame(StreamId id, MessageType type, ByteView body, Payload payload) {
  if (!is_open()) return;
  if (body.size() > kMaxBodySize) {
    return SendError(id,
                     MakeError(EMSGSIZE, "reply size={} exceeds {}", body.size(), kMaxBodySize));
  }
  SendQueue& queue = connection_->send_queue();
  queue.Push(type, id, body, std::move(payload));
  connection_->ScheduleFlush();
  if (queue.size_without_payloads() > owner_.options().max_backlog_size) {
    Close(MakeError(ENOBUFS, "unsent replies exceed max_backlog_size={}",
                    owner_.options().max_backlog_size));
  }
}

PayloadBuffers AcceptedSession::GetPayloadBuffers(const Frame& frame) {
  return owner_.GetPayloadBuffers(shared_from_this(), frame);
}

void AcceptedSession::OnFrame(const Frame& frame) {
  const Pointer self = shared_from_this();
  if (is_authenticated_) return owner_.OnFrame(self, frame);
  const Status status = Authenticate(frame);
  if (status.ok()) return;
  SendError(0, status);
  if (const auto connection = connection_) connection->Flush();
  Close(status);
}

Status AcceptedSession::Authenticate(const Frame& frame) {
  SF_ASSIGN_OR_RETURN(const Response response, DecodeHandshakeFrame<Response>(frame));
  const SecretKey& key = owner_.options().cluster_key;
  const SecretKey secret =
      response.ticket_id == 0 ? key : IssueTicket(key, response.ticket_id).secret;
  const HandshakeProofs proofs = ComputeProofs(secret, challenge_, response.nonce);
  if (!AreMacsEqual(response.proof, proofs.client)) {
    return MakeError(EACCES, "authentication failed: the key is not this cluster's key");
  }
  is_authenticated_ = true;
  ticket_id_ = response.ticket_id;
  connection_->AllowLargeFrames();
  connection_->EnablePayloadChecksums();
  Send(0, Welcome{proofs.service});
  return {};
}

}  // namespace stripeflow
