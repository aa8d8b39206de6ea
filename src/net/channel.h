#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/event_loop.h"
#include "base/task.h"
#include "net/credentials.h"
#include "net/frame.h"
#include "net/network.h"

namespace stripeflow {

class TransferBatcher;

// Receives the frames of one stream. Its methods may open and close streams and destroy the
// handler, but not the channel. They never run inside a call to the channel.
class StreamHandler {
 public:
  virtual ~StreamHandler() = default;
  // Called before OnFrame if the frame has a payload. The buffers must stay valid until OnFrame,
  // OnError or CloseStream.
  virtual PayloadBuffers GetPayloadBuffers(const Frame& /*frame*/) { return {}; }
  virtual void OnFrame(const Frame& frame) = 0;
  // The peer sent an ErrorMessage, or the connection failed. The stream is already closed.
  virtual void OnError(const Status& error) = 0;
};

// Whether `error` is a connection failure, after which the request may or may not have taken
// effect. Failed authentication (EACCES) and version mismatches (EPROTONOSUPPORT) are not.
inline bool IsConnectionError(const Status& error) { return error.code() == ENOTCONN; }

// The connecting side of one authenticated connection, which multiplexes streams. It connects when
// a stream is opened, and again after a failure. It never resends a frame.
class Channel {
 public:
  // Byte counts of the current connection. They are 0 until the peer's Challenge has arrived.
  struct Progress {
    std::uint64_t received_size = 0;
    std::uint64_t queued_size = 0;
    std::uint64_t delivered_size = 0;  // Of `queued_size`; acknowledged by the peer's host.
  };

  // With `server_id`, a peer that is not that storage server is a connection failure. With
  // `batcher`, which must outlive the channel, frames have their `payload_crc`, which does not
  // depend on the contents of their buffers.
  Channel(EventLoop& loop, Network& network, Credentials credentials, std::string address,
          std::optional<std::uint32_t> server_id = std::nullopt,
          TransferBatcher* batcher = nullptr);
  // Open streams get no callback. Cancel tasks that use the channel first.
  ~Channel();

  // Returns an unconnected channel to the same peer.
  std::unique_ptr<Channel> Clone() const;

  EventLoop& loop() const;
  const std::string& address() const;
  // Fails the connection and its streams if `address` differs from the current one.
  void SetAddress(const std::string& address);
  // Fails the connection and its streams.
  void Disconnect(const std::string& reason);
  // The same for a connection that has left a probe unanswered. If its predecessor has just done so
  // too, the link may drop large packets, so the next connection has SegmentLimit::kSmall.
  void DisconnectStalled(const std::string& reason);
  // The peer of the current connection, once the handshake has finished.
  std::optional<ServiceIdentity> GetIdentity() const;
  Task<Result<ServiceIdentity>> WaitUntilConnected(TimePoint deadline);
  // Bytes that are queued but not yet accepted by the socket.
  std::size_t GetUnsentSize() const;
  Progress GetProgress() const;

  StreamId OpenStream(StreamHandler& handler);
  // Drops the stream's unsent frames that have a payload and stops referring to its payloads,
  // receive buffers and handler. Other frames are still sent. Does nothing for a closed stream.
  void CloseStream(StreamId id);
  // Frames queued during one loop iteration share a system call. Ignored for a closed stream.
  template <typename Message>
  void Send(StreamId id, const Message& message, Payload payload = {}) {
    SendFrame(id, Message::kType, Encode(message), std::move(payload));
  }
  void SendFrame(StreamId id, MessageType type, ByteView body, Payload payload);

  // Sends one request and waits for its reply, without retrying. Returns ETIMEDOUT at `deadline`.
  // The reply's payload, if any, is stored in `reply_payload`. `request` is encoded at once.
  template <typename Request>
  Task<Result<typename Request::Reply>> Call(const Request& request, TimePoint deadline,
                                             ByteVector* reply_payload = nullptr) {
    return DecodeReply<typename Request::Reply>(
        CallEncoded(Request::kType, Encode(request), deadline, reply_payload));
  }
  Task<Result<ByteVector>> CallEncoded(MessageType type, ByteVector body, TimePoint deadline,
                                       ByteVector* reply_payload = nullptr);

  template <typename Reply>
  static Task<Result<Reply>> DecodeReply(Task<Result<ByteVector>> call) {
    SF_CO_ASSIGN_OR_RETURN(const ByteVector body, co_await call);
    co_return Decode<Reply>(body);
  }

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace stripeflow
