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
  // 0 if the peer holds the cluster key.
  virtual std::uint64_t ticket_id() const = 0;
  bool is_privileged() const { return ticket_id() == 0; }
  virtual bool is_open() const = 0;
  virtual std::string GetPeerAddress() const = 0;
  virtual std::size_t GetUnsentSize() const = 0;
  // Releases payloads and receive buffers at once. The close handler runs later, from the loop.
  virtual void Close(const Status& reason) = 0;
  // Discards the rest of the payload being received, so that its buffers can be reused. The frame
  // is still delivered.
  virtual void DiscardPayload() = 0;

  // The owners of `payload` are released when the socket has accepted their bytes.
  virtual void SendFrame(StreamId id, MessageType type, ByteView body, Payload payload) = 0;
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
  std::size_t max_session_count = 65536;
  // Bounds on calls in progress. A call past either gets EBUSY.
  std::size_t max_call_count = 65536;
  std::size_t max_call_count_per_session = 1024;
  // A session is closed when its unsent frames, without payloads, exceed this size.
  std::size_t max_backlog_size = 4 * kMiB;
  // A session is closed when it makes no progress for this long in the handshake, in the middle of
  // a received frame, or while it has unsent bytes.
  Duration stall_timeout = 20s;
};

enum class Access : std::uint8_t { kPrivileged, kAnyTicket };

struct CallContext {
  SessionPtr session;
  // The handler may set this to attach bulk data to its reply.
  Payload reply_payload;
};

// Accepts and authenticates connections, and dispatches their frames by message type. A frame of an
// unknown type, or with a payload that no handler expects, closes its session.
class Service {
 public:
  using FrameHandler = Function<void(const SessionPtr&, const Frame&)>;
  using PayloadHandler = Function<PayloadBuffers(const SessionPtr&, const Frame&)>;

  static Result<std::unique_ptr<Service>> Create(EventLoop& loop, Network& network,
                                                 ServiceOptions options);
  // Cancels the calls in progress and closes every session without calling the close handler.
  virtual ~Service() = default;

  virtual std::string GetAddress() const = 0;
  virtual std::size_t GetSessionCount() const = 0;
  // Applies to later connections.
  virtual void SetIdentity(ServiceIdentity identity) = 0;
  virtual void SetCloseHandler(Function<void(const SessionPtr&, const Status&)> handler) = 0;
  // Runs after a call's handler and before its reply is sent. An error replaces the reply.
  virtual void SetReplyCheck(Function<Status()> check) = 0;

  // `get_buffers` runs before the payload is received, and may close the session. The buffers must
  // stay valid until `on_frame` or the close handler runs.
  virtual void HandleFrames(MessageType type, Access access, FrameHandler on_frame,
                            PayloadHandler get_buffers = nullptr) = 0;

  // `handler` has the signature Task<Result<Request::Reply>>(CallContext&, Request). It runs to
  // completion even if the session closes.
  template <typename Request, typename Handler>
  void HandleCalls(Access access, Handler handler) {
    HandleEncodedCalls(Request::kType, access,
                       [handler = std::move(handler)](CallContext& context, ByteView body) {
                         return RunHandler<Request>(handler, context, Decode<Request>(body));
                       });
  }

 protected:
  using CallHandler = Function<Task<Result<ByteVector>>(CallContext&, ByteView body)>;
  virtual void HandleEncodedCalls(MessageType type, Access access, CallHandler handler) = 0;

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
