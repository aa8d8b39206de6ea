#include "net/accepted_session.h"

#include <algorithm>

namespace stripeflow {

AcceptedSession::AcceptedSession(Owner& owner, SocketShard& shard, const ServiceOptions& options,
                                 Challenge challenge, std::uint64_t id)
    : owner_(owner),
      shard_(shard),
      id_(id),
      connection_(shard, *this, {options.cluster_key, options.max_backlog_size},
                  std::move(challenge)) {}

void AcceptedSession::Start(std::unique_ptr<Socket> socket) {
  peer_address_ = socket->GetPeerAddress();
  shard_.TransferSocket(std::move(socket), [this](std::unique_ptr<Socket> moved_socket) {
    connection_.Start(std::move(moved_socket));
  });
}

void AcceptedSession::Abort() {
  is_open_ = false;
  connection_.Close();
  ReleaseLentMemory();
}

void AcceptedSession::Close(const Status& reason) {
  if (!std::exchange(is_open_, false)) return;
  shard_.PushCommand([this] {
    connection_.Close();
    shard_.PushEvent([this] {
      ReleaseLentMemory();
      owner_.OnRelease(*this);
    });
  });
  owner_.OnClose(shared_from_this(), reason);
}

void AcceptedSession::Reset(const Status& reason) {
  if (is_open_) shard_.PushCommand([this] { connection_.DiscardOnClose(); });
  Close(reason);
}

void AcceptedSession::ReleaseLentMemory() {
  lent_buffers_.clear();
  lent_payloads_.clear();
}

void AcceptedSession::CheckProgress() {
  if (is_open_) shard_.PushCommand([this] { connection_.CheckProgress(); });
}

std::size_t AcceptedSession::GetUnsentSize() const {
  std::size_t size = 0;
  for (const Payload& payload : lent_payloads_) {
    for (const SharedBytes& part : payload) size += part.view.size();
  }
  return size;
}

void AcceptedSession::MeasureUndeliveredSize(Function<void(std::size_t)> on_result) {
  if (!is_open_) return on_result(0);
  shard_.PushCommand([this, on_result = std::move(on_result)]() mutable {
    shard_.PushEvent([on_result = std::move(on_result), size = connection_.GetUndeliveredSize()] {
      on_result(size);
    });
  });
}

void AcceptedSession::SendFrame(StreamId id, MessageType type, ByteVector body, Payload payload) {
  if (!is_open_) return;
  if (body.size() > kMaxBodySize) {
    return SendError(id,
                     MakeError(EMSGSIZE, "reply size={} exceeds {}", body.size(), kMaxBodySize));
  }
  Payload borrowed;
  borrowed.reserve(payload.size());
  for (const SharedBytes& part : payload) {
    borrowed.push_back({part.view, nullptr});
    total_payload_size_ += part.view.size();
  }
  if (!payload.empty()) lent_payloads_.push_back(std::move(payload));
  shard_.PushCommand(
      [this, id, type, body = std::move(body), borrowed = std::move(borrowed)]() mutable {
        connection_.SendFrame(id, type, body, std::move(borrowed));
      });
}

void AcceptedSession::OnPayloadsSent(std::size_t count) {
  // Releasing a payload's owner may send another frame, so the list is updated first.
  std::list<Payload> sent;
  sent.splice(sent.end(), lent_payloads_, lent_payloads_.begin(),
              std::next(lent_payloads_.begin(), count));
}

void AcceptedSession::PostBuffer(StreamId id, MutableByteView buffer, std::shared_ptr<void> owner) {
  if (!is_open_) return;
  lent_buffers_.push_back({buffer.data(), std::move(owner)});
  shard_.PushCommand([this, id, buffer] { connection_.PostBuffer(id, buffer); });
}

void AcceptedSession::RevokeBuffers(StreamId id, bool expects_late_data) {
  if (!is_open_) return;
  shard_.PushCommand(
      [this, id, expects_late_data] { connection_.RevokeBuffers(id, expects_late_data); });
}

std::shared_ptr<void> AcceptedSession::TakeBuffer(const std::byte* address) {
  const auto buffer = std::ranges::find(lent_buffers_, address, &LentBuffer::address);
  SF_CHECK(buffer != lent_buffers_.end());
  std::shared_ptr<void> owner = std::move(buffer->owner);
  lent_buffers_.erase(buffer);
  return owner;
}

void AcceptedSession::OnAuthenticated(std::optional<ServiceIdentity> guest) {
  is_authenticated_ = true;
  guest_ = guest;
}

void AcceptedSession::OnFrame(Frame frame, const std::byte* payload_address) {
  if (!is_open_) return;
  if (payload_address != nullptr) frame.buffer_owner = TakeBuffer(payload_address);
  owner_.OnFrame(shared_from_this(), frame);
}

}  // namespace stripeflow
