#pragma once

#include <memory>

#include "base/event_loop.h"
#include "net/frame_header.h"
#include "net/handshake.h"
#include "net/network.h"
#include "net/send_queue.h"
#include "net/transfer_batcher.h"

namespace stripeflow {

// Sends and receives frames on one socket. It always drains the socket, and receives payloads
// straight into the handler's buffers. An idle connection holds no buffer.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // Runs only from the event loop, and never after Close. It may call Close.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual PayloadBuffers GetPayloadBuffers(const Frame& frame) = 0;
    virtual void OnFrame(const Frame& frame) = 0;
    // The socket has accepted bytes of the send queue.
    virtual void OnSent() {}
    // A read or a write of the socket is finished, even one of no bytes.
    virtual void OnTransfer() {}
    // The socket failed or the peer broke the framing. The handler must call Close.
    virtual void OnFailure(const Status& error) = 0;
  };

  // `batcher`, if any, must outlive the connection or its Close.
  static std::shared_ptr<Connection> Create(EventLoop& loop, std::unique_ptr<Socket> socket,
                                            Handler& handler, TransferBatcher* batcher = nullptr);
  Connection(EventLoop& loop, std::unique_ptr<Socket> socket, Handler& handler,
             TransferBatcher* batcher);

  // Until this call, only frames of handshake size are accepted.
  void AllowLargeFrames() { allows_large_frames_ = true; }
  // Sets Frame::payload_crc, on the receiving thread and while the bytes are in its cache.
  void EnablePayloadChecksums() { checksums_payloads_ = true; }
  // The same for payload buffers that others may access (I22). The checksum is that of a private
  // copy, which is small enough to stay in the cache.
  void EnablePrivateChecksums() { checksums_payloads_ = copies_payloads_ = true; }
  void Close();
  // See Socket::DiscardOnClose. Only before Close.
  void DiscardOnClose() { socket_->DiscardOnClose(); }

  SendQueue& send_queue() { return send_queue_; }
  // Writes the send queue after the events that are ready now.
  void ScheduleFlush();
  void Flush();
  // False while the socket is full.
  bool is_writable() const { return is_writable_; }

  // The stream whose payload is being received, or 0.
  StreamId GetReceivingStream() const { return payload_remaining_size_ > 0 ? frame_.stream_id : 0; }
  void DiscardPayload() { payload_buffers_.clear(); }
  bool is_in_frame() const { return !partial_prefix_.empty() || payload_remaining_size_ > 0; }
  // The memory for the header and the body of the frame that is being received.
  std::size_t GetReceiveMemorySize() const {
    return partial_prefix_.capacity() + frame_body_.capacity();
  }
  std::uint64_t total_received_size() const { return total_received_size_; }
  // Whether the socket has reported that the peer's host accepted the connection.
  bool is_connected() const { return is_connected_; }
  std::size_t GetUnacknowledgedSize() const {
    return socket_ ? socket_->GetUnacknowledgedSize() : 0;
  }

 private:
  friend class TransferBatcher;

  struct ReadOutcome {
    Status status;
    std::size_t direct_size = 0;    // Received into the payload buffers.
    std::uint32_t payload_crc = 0;  // Through those bytes.
    ByteView input;                 // What followed, in the scratch buffer.
    bool may_have_more = false;
  };

  // These two only make the system call, so they may run on another thread while the loop waits.
  // With `is_bulk`, another core will use the payload much later, so it bypasses the cache.
  ReadOutcome ReadSocket(MutableByteView scratch, bool is_bulk = false) const;
  SendQueue::WriteOutcome WriteSocket() const;
  // These return whether to repeat the system call.
  bool FinishRead(const ReadOutcome& outcome);
  bool FinishWrite(const SendQueue::WriteOutcome& outcome);
  void FinishBatchedRead(const ReadOutcome& outcome);
  void FinishBatchedWrite(const SendQueue::WriteOutcome& outcome);

  bool IsBatching() const { return batcher_ != nullptr && batcher_->IsActive(); }
  void ScheduleReceive();
  void Receive();
  void ConsumeInput(ByteView input);
  ByteView ConsumePrefix(ByteView input);
  Result<std::size_t> GetPrefixSize(ByteView start) const;
  void StartFrame(ByteView prefix);
  // Stores the next bytes of the payload in its buffers, unless it is being discarded.
  void CopyPayload(ByteView source, bool is_bulk = false) const;
  void ConsumePayload(std::size_t size);

  EventLoop& loop_;
  std::unique_ptr<Socket> socket_;  // Null after Close.
  Handler& handler_;
  TransferBatcher* batcher_;
  bool allows_large_frames_ = false;
  bool checksums_payloads_ = false;
  bool copies_payloads_ = false;

  SendQueue send_queue_;
  bool is_flush_scheduled_ = false;
  bool is_writable_ = true;
  bool is_connected_ = false;

  ByteVector partial_prefix_;  // An incomplete header and body.
  Frame frame_;
  ByteVector frame_body_;           // Keeps `frame_.body` while the payload arrives.
  PayloadBuffers payload_buffers_;  // The unfilled ones, in reverse order.
  std::size_t payload_remaining_size_ = 0;
  std::uint64_t total_received_size_ = 0;
  bool is_receive_scheduled_ = false;
};

}  // namespace stripeflow
