#include "net/connection.h"

#include <algorithm>
#include <array>

#include "base/streaming_copy.h"

namespace stripeflow {
namespace {

// Headers are read into a scratch buffer. Payload bytes that follow them there must be copied, so
// a read takes only kLookaheadSize of it unless it is discarding or completing a long body.
constexpr std::size_t kScratchSize = 32 * kKiB;
constexpr std::size_t kLookaheadSize = 2 * kKiB;
constexpr std::size_t kMaxReceiveBufferCount = 256;
constexpr std::size_t kPrivateCopySize = 64 * kKiB;
// A connection yields to the others after receiving this much.
constexpr std::size_t kReceiveQuantum = 512 * kKiB;

// Continues `crc` over the first `size` bytes of `buffers`.
std::uint32_t ExtendCrc(std::uint32_t crc, std::span<const iovec> buffers, std::size_t size) {
  for (auto buffer = buffers.begin(); size > 0; ++buffer) {
    const std::size_t part_size = std::min(size, buffer->iov_len);
    crc = ComputeCrc32c({static_cast<const std::byte*>(buffer->iov_base), part_size}, crc);
    size -= part_size;
  }
  return crc;
}

}  // namespace

std::shared_ptr<Connection> Connection::Create(EventLoop& loop, std::unique_ptr<Socket> socket,
                                               Handler& handler, TransferBatcher* batcher) {
  auto connection = std::make_shared<Connection>(loop, std::move(socket), handler, batcher);
  connection->socket_->SetEventHandler(
      [self = connection.get()](bool is_readable, bool is_writable) {
        const auto reference = self->shared_from_this();
        self->is_writable_ |= is_writable;
        self->is_connected_ |= is_writable;
        if (is_writable) self->ScheduleFlush();
        if (!is_readable) return;
        if (self->IsBatching()) return self->ScheduleReceive();
        self->Receive();
      });
  return connection;
}

Connection::Connection(EventLoop& loop, std::unique_ptr<Socket> socket, Handler& handler,
                       TransferBatcher* batcher)
    : loop_(loop), socket_(std::move(socket)), handler_(handler), batcher_(batcher) {}

void Connection::Close() {
  socket_.reset();
  payload_buffers_.clear();
  const SendQueue unsent = std::exchange(send_queue_, {});
}

void Connection::ScheduleFlush() {
  if (is_flush_scheduled_ || !is_writable_ || send_queue_.empty()) return;
  is_flush_scheduled_ = true;
  if (IsBatching()) return batcher_->AddWriter(shared_from_this());
  loop_.Defer([reference = weak_from_this()] {
    const auto self = reference.lock();
    if (!self) return;
    self->Flush();
    self->is_flush_scheduled_ = false;
  });
}

void Connection::Flush() {
  while (FinishWrite(WriteSocket())) continue;
}

SendQueue::WriteOutcome Connection::WriteSocket() const {
  if (!socket_ || send_queue_.empty()) return {};
  return send_queue_.WriteTo(*socket_);
}

bool Connection::FinishWrite(const SendQueue::WriteOutcome& outcome) {
  if (!socket_) return false;
  if (!outcome.status.ok()) {
    // The peer may have sent the reason before it closed the connection.
    Receive();
    if (socket_) handler_.OnFailure(outcome.status);
    return false;
  }
  is_writable_ = !outcome.is_socket_full;
  send_queue_.Consume(outcome.size);
  if (socket_ && outcome.size > 0) handler_.OnSent();
  if (socket_) handler_.OnTransfer();
  return is_writable_ && !send_queue_.empty();
}

void Connection::FinishBatchedWrite(const SendQueue::WriteOutcome& outcome) {
  is_flush_scheduled_ = false;
  if (FinishWrite(outcome)) ScheduleFlush();
}

void Connection::ScheduleReceive() {
  if (std::exchange(is_receive_scheduled_, true)) return;
  if (IsBatching()) return batcher_->AddReader(shared_from_this());
  loop_.Defer([reference = weak_from_this()] {
    if (const auto self = reference.lock()) {
      self->is_receive_scheduled_ = false;
      self->Receive();
    }
  });
}

void Connection::Receive() {
  const std::uint64_t start_size = total_received_size_;
  std::array<std::byte, kScratchSize> scratch;
  while (FinishRead(ReadSocket(scratch))) {
    if (total_received_size_ - start_size >= kReceiveQuantum) return ScheduleReceive();
  }
}

Connection::ReadOutcome Connection::ReadSocket(MutableByteView scratch, bool is_bulk) const {
  if (!socket_) return {};
  std::array<iovec, kMaxReceiveBufferCount + 1> buffers;
  std::size_t direct_count = std::min(payload_buffers_.size(), kMaxReceiveBufferCount);
  std::size_t direct_size = 0;
  for (std::size_t index = 0; index < direct_count; ++index) {
    const MutableByteView buffer = payload_buffers_.rbegin()[index];
    buffers[index] = {buffer.data(), buffer.size()};
    direct_size += buffer.size();
  }
  alignas(64) std::array<std::byte, kPrivateCopySize> private_copy;
  if (copies_payloads_ && direct_count != 0) {
    direct_count = 1;
    direct_size = std::min(direct_size, private_copy.size());
    buffers[0] = {private_copy.data(), direct_size};
  }
  const std::size_t scratch_size =
      std::min(scratch.size(),
               kLookaheadSize + payload_remaining_size_ - direct_size + partial_prefix_.size());
  buffers[direct_count] = {scratch.data(), scratch_size};

  const Result<std::size_t> received = socket_->Read(std::span(buffers).first(direct_count + 1));
  if (!received.ok()) return {received.status()};
  const std::size_t received_direct_size = std::min(*received, direct_size);
  if (copies_payloads_) CopyPayload(std::span(private_copy).first(received_direct_size), is_bulk);
  return {.direct_size = received_direct_size,
          .payload_crc = checksums_payloads_
                             ? ExtendCrc(frame_.payload_crc, buffers, received_direct_size)
                             : 0,
          .input = scratch.first(*received - received_direct_size),
          .may_have_more = *received == direct_size + scratch_size};
}

bool Connection::FinishRead(const ReadOutcome& outcome) {
  if (!socket_) return false;
  if (!outcome.status.ok()) {
    handler_.OnFailure(outcome.status);
    return false;
  }
  total_received_size_ += outcome.direct_size + outcome.input.size();
  if (outcome.direct_size > 0) {
    frame_.payload_crc = outcome.payload_crc;
    ConsumePayload(outcome.direct_size);
  }
  ConsumeInput(outcome.input);
  if (socket_) handler_.OnTransfer();
  return socket_ && outcome.may_have_more;
}

void Connection::FinishBatchedRead(const ReadOutcome& outcome) {
  is_receive_scheduled_ = false;
  if (FinishRead(outcome)) ScheduleReceive();
}

void Connection::ConsumeInput(ByteView input) {
  while (socket_ && !input.empty()) {
    if (payload_remaining_size_ == 0) {
      input = ConsumePrefix(input);
      continue;
    }
    const std::size_t size = std::min(input.size(), payload_remaining_size_);
    if (checksums_payloads_)
      frame_.payload_crc = ComputeCrc32c(input.first(size), frame_.payload_crc);
    CopyPayload(input.first(size));
    ConsumePayload(size);
    input = input.subspan(size);
  }
}

// Returns the unconsumed part of `input`.
ByteView Connection::ConsumePrefix(ByteView input) {
  const bool is_buffered = !partial_prefix_.empty();
  const Result<std::size_t> prefix_size = GetPrefixSize(is_buffered ? partial_prefix_ : input);
  if (!prefix_size.ok()) {
    handler_.OnFailure(prefix_size.status());
    return {};
  }
  const ByteView taken = input.first(std::min(input.size(), *prefix_size - partial_prefix_.size()));
  if (!is_buffered && taken.size() == *prefix_size) {
    StartFrame(taken);
  } else {
    partial_prefix_.reserve(*prefix_size);
    partial_prefix_.insert(partial_prefix_.end(), taken.begin(), taken.end());
    // The header may have become complete just now.
    const Result<std::size_t> full_size = GetPrefixSize(partial_prefix_);
    if (!full_size.ok()) {
      handler_.OnFailure(full_size.status());
    } else if (partial_prefix_.size() == *full_size) {
      StartFrame(std::exchange(partial_prefix_, {}));
    }
  }
  return input.subspan(taken.size());
}

// Returns the size of the header and body, or of the header alone if `start` is shorter than it.
Result<std::size_t> Connection::GetPrefixSize(ByteView start) const {
  FrameHeader header;
  if (start.size() < sizeof(header)) return sizeof(header);
  std::memcpy(&header, start.data(), sizeof(header));
  if (header.magic != FrameHeader::kMagic) {
    return MakeError(EPROTO, "the peer is not a Stripeflow process: magic={:#06x}", header.magic);
  }
  const std::size_t max_body_size = allows_large_frames_ ? kMaxBodySize : kMaxHandshakeBodySize;
  const std::size_t max_payload_size = allows_large_frames_ ? kMaxPayloadSize : 0;
  if (header.body_size > max_body_size || header.payload_size > max_payload_size) {
    return MakeError(EPROTO, "frame with body_size={} and payload_size={} exceeds limits {} and {}",
                     header.body_size, header.payload_size, max_body_size, max_payload_size);
  }
  return sizeof(header) + header.body_size;
}

void Connection::StartFrame(ByteView prefix) {
  FrameHeader header;
  std::memcpy(&header, prefix.data(), sizeof(header));
  frame_ = {header.type, header.stream_id, prefix.subspan(sizeof(header)), header.payload_size};
  if (header.ComputeCrc(frame_.body) != header.crc) {
    return handler_.OnFailure(MakeError(EPROTO, "checksum mismatch in frame type={}", header.type));
  }
  if (frame_.payload_size == 0) return handler_.OnFrame(frame_);

  frame_body_.assign(frame_.body.begin(), frame_.body.end());
  frame_.body = frame_body_;
  payload_remaining_size_ = frame_.payload_size;
  payload_buffers_ = handler_.GetPayloadBuffers(frame_);
  std::size_t buffer_size = 0;
  for (const MutableByteView buffer : payload_buffers_) buffer_size += buffer.size();
  SF_CHECK(payload_buffers_.empty() || buffer_size == frame_.payload_size);
  std::erase_if(payload_buffers_, [](MutableByteView buffer) { return buffer.empty(); });
  std::reverse(payload_buffers_.begin(), payload_buffers_.end());
}

void Connection::CopyPayload(ByteView source, bool is_bulk) const {
  for (auto buffer = payload_buffers_.rbegin();
       !source.empty() && buffer != payload_buffers_.rend(); ++buffer) {
    const std::size_t size = std::min(source.size(), buffer->size());
    if (is_bulk) {
      CopyStreaming(buffer->data(), source.data(), size, std::memcpy);
    } else {
      std::memcpy(buffer->data(), source.data(), size);
    }
    source = source.subspan(size);
  }
}

void Connection::ConsumePayload(std::size_t size) {
  payload_remaining_size_ -= size;
  while (size > 0 && !payload_buffers_.empty()) {
    MutableByteView& buffer = payload_buffers_.back();
    const std::size_t part_size = std::min(size, buffer.size());
    size -= part_size;
    buffer = buffer.subspan(part_size);
    if (buffer.empty()) payload_buffers_.pop_back();
  }
  if (payload_remaining_size_ > 0) return;
  const ByteVector body = std::move(frame_body_);
  handler_.OnFrame(frame_);
}

}  // namespace stripeflow
