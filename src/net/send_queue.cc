#include "net/send_queue.h"

#include <algorithm>
#include <array>

#include "net/frame_header.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxBufferCount = 256;

Payload CopyPayload(const Payload& payload) {
  ByteVector copy;
  for (const SharedBytes& part : payload)
    copy.insert(copy.end(), part.view.begin(), part.view.end());
  return {ShareBytes(std::move(copy))};
}

}  // namespace

void SendQueue::Push(MessageType type, StreamId stream_id, ByteView body, Payload payload) {
  std::size_t payload_size = 0;
  for (const SharedBytes& part : payload) payload_size += part.view.size();
  SF_CHECK(body.size() <= kMaxBodySize && payload_size <= kMaxPayloadSize);
  FrameHeader header{.type = type,
                     .body_size = static_cast<std::uint32_t>(body.size()),
                     .stream_id = stream_id,
                     .payload_size = static_cast<std::uint32_t>(payload_size)};
  header.crc = header.ComputeCrc(body);
  ByteVector prefix(sizeof(header) + body.size());
  std::memcpy(prefix.data(), &header, sizeof(header));
  std::copy(body.begin(), body.end(), prefix.begin() + sizeof(header));

  const std::size_t frame_size = prefix.size() + payload_size;
  size_ += frame_size;
  size_without_payloads_ += prefix.size();
  frames_.push_back({stream_id, std::move(prefix), std::move(payload), frame_size});
}

void SendQueue::Splice(SendQueue& other) {
  SF_CHECK(other.front_sent_size_ == 0);
  std::move(other.frames_.begin(), other.frames_.end(), std::back_inserter(frames_));
  other.frames_.clear();
  size_ += std::exchange(other.size_, 0);
  size_without_payloads_ += std::exchange(other.size_without_payloads_, 0);
}

void SendQueue::RemoveFrames(StreamId stream_id, bool only_with_payload) {
  auto first_unsent = frames_.begin();
  if (front_sent_size_ > 0) {
    QueuedFrame& front = *first_unsent++;
    if (front.stream_id == stream_id) front.payload = CopyPayload(front.payload);
  }
  const auto remove = [&](const QueuedFrame& frame) {
    if (frame.stream_id != stream_id || (only_with_payload && frame.payload.empty())) return false;
    size_ -= frame.size;
    size_without_payloads_ -= frame.prefix.size();
    return true;
  };
  frames_.erase(std::remove_if(first_unsent, frames_.end(), remove), frames_.end());
}

SendQueue::WriteOutcome SendQueue::WriteTo(Socket& socket) const {
  std::array<iovec, kMaxBufferCount> storage;
  const auto buffers = std::span(storage).first(GatherBuffers(storage));
  std::size_t requested_size = 0;
  for (const iovec& buffer : buffers) requested_size += buffer.iov_len;
  const Result<std::size_t> sent_size = socket.Write(buffers);
  if (!sent_size.ok()) return {sent_size.status()};
  return {{}, *sent_size, *sent_size < requested_size};
}

std::size_t SendQueue::GatherBuffers(std::span<iovec> buffers) const {
  std::size_t count = 0;
  std::size_t skip_size = front_sent_size_;
  const auto add_part = [&](ByteView part) {
    const std::size_t skipped_size = std::min(skip_size, part.size());
    skip_size -= skipped_size;
    part = part.subspan(skipped_size);
    if (part.empty() || count == buffers.size()) return;
    buffers[count++] = {const_cast<std::byte*>(part.data()), part.size()};
  };
  for (const QueuedFrame& frame : frames_) {
    if (count == buffers.size()) break;
    add_part(frame.prefix);
    for (const SharedBytes& part : frame.payload) add_part(part.view);
  }
  return count;
}

void SendQueue::Consume(std::size_t size) {
  size_ -= size;
  total_sent_size_ += size;
  front_sent_size_ += size;
  while (!frames_.empty() && front_sent_size_ >= frames_.front().size) {
    // Releasing a payload's owner may queue another frame, so the queue is updated first.
    const QueuedFrame sent = std::move(frames_.front());
    frames_.pop_front();
    front_sent_size_ -= sent.size;
    size_without_payloads_ -= sent.prefix.size();
  }
}

}  // namespace stripeflow
