#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/event_loop.h"
#include "base/task.h"
#include "net/credentials.h"
#include "net/frame.h"
#include "net/network.h"

namespace stripeflow {

// The accepting side of one authenticated connection. After it closes, sending does nothing.
// The destructor of a payload's owner may send frames, but must not close a session.
class Session {
 public:
  virtual ~Session() = default;

  // Unique within the service, and increasing.
  virtual std::uint64_t id() const = 0;
  virtual bool is_open() const = 0;
  virtual std::string GetPeerAddress() const = 0;
  // The size of the payloads that the socket has not accepted.
  virtual std::size_t GetUnsentSize() const = 0;
  // The size of all payloads that were passed to SendFrame.
  virtual std::uint64_t total_payload_size() const = 0;
  // Reports how many bytes of the frames so far the peer's host has not acknowledged; 0 for a
  // closed session. `on_result` may run inside the call.
  virtual void MeasureUndeliveredSize(Function<void(std::size_t)> on_result) = 0;
  // The close handler runs later, from the loop, and so does the release of payloads and buffers.
  virtual void Close(const Status& reason) = 0;
  // Like Close, but also takes the bytes in both sides' socket buffers off the link.
  virtual void Reset(const Status& reason) = 0;

  // Lets the peer send one payload of at most `buffer.size()` bytes on the stream (I1). Any other
  // payload closes the session. `owner` keeps the buffer valid, and comes back with the frame.
  virtual void PostBuffer(StreamId id, MutableByteView buffer, std::shared_ptr<void> owner) = 0;
  // Soon releases the stream's unfilled buffers; a frame that has just filled one still arrives.
  // With `expects_late_data`, their payloads are discarded and their frames have no buffer.
  virtual void RevokeBuffers(StreamId id, bool expects_late_data) = 0;

  // The owners of `payload` are released when the socket has accepted their bytes.
  virtual void SendFrame(StreamId id, MessageType type, ByteVector body, Payload payload) = 0;
  template <typename Message>
  void Send(StreamId id, const Message& message, Payload payload = {}) {
    SendFrame(id, Message::kType, Encode(message), std::move(payload));
  }
  template <typename Reply>
  void SendReply(StreamId id, const Reply& reply, Payload payload = {}) {
    SendFrame(id, kReplyType, Encode(reply), std::move(payload));
  }
  void SendError(StreamId id, const Status& error) {
    Send(id, ErrorMessage{error.code(), error.message()});
  }
};
using SessionPtr = std::shared_ptr<Session>;

struct ServiceOptions {
  std::string listen_address;
  SecretKey cluster_key{};
  ServiceIdentity identity;
  // At this limit, or that of descriptors, a new connection gets an error, and the oldest one that
  // has not authenticated is closed.
  std::size_t max_session_count = 65536;
  // Bounds on calls in progress. A call past any of them gets EBUSY.
  std::size_t max_call_count = 65536;
  std::size_t max_call_count_per_session = 1024;
  // The total size of their requests. Small ones are not counted.
  std::size_t max_total_request_size = 32 * kMiB;
  // A session is closed when its unsent frames, without payloads, exceed this size.
  std::size_t max_backlog_size = 4 * kMiB;
  // For the unsent and partly received frames of all sessions; see FrameBudget. The socket loops
  // get equal parts, each at least enough for one session.
  std::size_t frame_budget_size = 64 * kMiB;
  // A session is closed when it makes no progress for this long in the handshake, in the middle of
  // a received frame, or while it has unsent bytes.
  Duration stall_timeout = 20s;
};

struct CallContext {
  SessionPtr session;
  // The handler may set this to attach bulk data to its reply.
  Payload reply_payload;
};

// Accepts and authenticates connections, and dispatches their frames by message type. A frame of an
// unknown type, or with a payload that no handler expects, closes its session. Handlers run on the
// service's loop, and the sockets on the network's threads, if it has any.
class Service {
 public:
  using FrameHandler = Function<void(const SessionPtr&, const Frame&)>;

  static Result<std::unique_ptr<Service>> Create(EventLoop& loop, Network& network,
                                                 ServiceOptions options);
  // Cancels the calls in progress and closes every session without calling the close handler.
  virtual ~Service() = default;

  virtual std::string GetAddress() const = 0;
  virtual std::size_t GetSessionCount() const = 0;
  // The limit at which a connection was refused or closed in the last minutes, if any.
  virtual Status GetRecentRefusal() const = 0;
  // Returns a service with its own identity and handlers, on this one's port and within its limit
  // of sessions. Peers reach it once it has an identity. Either service may be destroyed first.
  virtual Result<std::unique_ptr<Service>> CreateGuest() = 0;
  // Applies to later connections.
  virtual void SetIdentity(ServiceIdentity identity) = 0;
  virtual void SetCloseHandler(Function<void(const SessionPtr&, const Status&)> handler) = 0;
  // Runs after a call's handler and before its reply is sent. An error replaces the reply.
  virtual void SetReplyCheck(Function<Status()> check) = 0;
  // Unless `error` is OK, it answers the frames of unknown types, whose sessions then stay open.
  virtual void SetUnhandledCallError(Status error) = 0;

  // With `accepts_payload`, the frames may have a payload for a buffer of Session::PostBuffer.
  virtual void HandleFrames(MessageType type, FrameHandler on_frame,
                            bool accepts_payload = false) = 0;

  // `handler` has the signature Task<Result<Request::Reply>>(CallContext&, Request). It runs to
  // completion even if the session closes.
  template <typename Request, typename Handler>
  void HandleCalls(Handler handler) {
    HandleEncodedCalls(Request::kType,
                       [handler = std::move(handler)](CallContext& context, ByteView body) {
                         return RunHandler<Request>(handler, context, Decode<Request>(body));
                       });
  }

 protected:
  using CallHandler = Function<Task<Result<ByteVector>>(CallContext&, ByteView body)>;
  virtual void HandleEncodedCalls(MessageType type, CallHandler handler) = 0;

 private:
  template <typename Request, typename Handler>
  static Task<Result<ByteVector>> RunHandler(const Handler& handler, CallContext& context,
                                             Result<Request> request) {
    if (!request.ok()) co_return request.status();
    Task<Result<typename Request::Reply>> task = handler(context, std::move(*request));
    SF_CO_ASSIGN_OR_RETURN(const typename Request::Reply reply, co_await task);
    co_return Encode(reply);
  }
};

}  // namespace stripeflow
