#pragma once

#include <deque>

#include "net/frame.h"
#include "net/network.h"

namespace stripeflow {

// The unsent frames of one connection.
class SendQueue {
 public:
  struct WriteOutcome {
    Status status;
    std::size_t size = 0;
    bool is_socket_full = false;
  };

  void Push(MessageType type, StreamId stream_id, ByteView body, Payload payload);
  // Moves the frames of `other`, none of which may be partly sent, to the end of this queue.
  void Splice(SendQueue& other);
  // Removes the stream's frames: all of them, or only those with a payload. A partly sent frame
  // stays, with a private copy of its payload.
  void RemoveFrames(StreamId stream_id, bool only_with_payload);
  // Offers the front of the queue to `socket` once. Pass the outcome's size to Consume.
  WriteOutcome WriteTo(Socket& socket) const;
  void Consume(std::size_t size);

  bool empty() const { return frames_.empty(); }
  std::size_t size() const { return size_; }
  // The memory of the queue, without that of the payloads.
  std::size_t GetMemorySize() const {
    return size_without_payloads_ + frames_.size() * sizeof(QueuedFrame);
  }
  std::uint64_t total_sent_size() const { return total_sent_size_; }

 private:
  struct QueuedFrame {
    StreamId stream_id = 0;
    ByteVector prefix;  // Header and body.
    Payload payload;
    std::size_t size = 0;
  };

  std::size_t GatherBuffers(std::span<iovec> buffers) const;

  std::deque<QueuedFrame> frames_;
  std::size_t front_sent_size_ = 0;
  std::size_t size_ = 0;
  std::size_t size_without_payloads_ = 0;
  std::uint64_t total_sent_size_ = 0;
};

}  // namespace stripeflow
