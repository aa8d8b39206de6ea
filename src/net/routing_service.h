#pragma once

#include <unordered_map>

#include "net/accepted_session.h"

namespace stripeflow {

// The part of a Service that holds its handlers and runs its calls, apart from the sockets.
class RoutingService : public Service {
 public:
  using Pointer = AcceptedSession::Pointer;

  // `options` must outlive the calls of Dispatch.
  RoutingService(EventLoop& loop, const ServiceOptions& options) : loop_(loop), limits_(options) {}

  const ServiceIdentity& identity() const { return identity_; }
  void SetIdentity(ServiceIdentity identity) override { identity_ = identity; }
  void SetCloseHandler(Function<void(const SessionPtr&, const Status&)> handler) override {
    on_close_ = std::move(handler);
  }
  void SetReplyCheck(Function<Status()> check) override { check_reply_ = std::move(check); }
  void SetUnhandledCallError(Status error) override { unhandled_call_error_ = std::move(error); }
  void HandleFrames(MessageType type, FrameHandler on_frame, bool accepts_payload) override {
    AddRoute(type, {std::move(on_frame), accepts_payload, nullptr});
  }

  void Dispatch(const Pointer& session, const Frame& frame);
  // Runs the close handler later, from the loop.
  void ReportClose(const Pointer& session, const Status& reason);
  void CancelCalls() { calls_.CancelAll(); }

 private:
  struct Route {
    FrameHandler on_frame;
    bool accepts_payload;
    CallHandler on_call;
  };

  void HandleEncodedCalls(MessageType type, CallHandler handler) override {
    AddRoute(type, {nullptr, false, std::move(handler)});
  }
  void AddRoute(MessageType type, Route route);
  Task<> RunCall(const CallHandler& handler, Pointer session, Frame frame);

  EventLoop& loop_;
  const ServiceOptions& limits_;
  ServiceIdentity identity_;
  std::unordered_map<MessageType, Route> routes_;
  Function<void(const SessionPtr&, const Status&)> on_close_;
  Function<Status()> check_reply_;
  Status unhandled_call_error_;
  std::size_t total_request_size_ = 0;
  TaskScope calls_;
  LifetimeGuard lifetime_;
};

}  // namespace stripeflow
