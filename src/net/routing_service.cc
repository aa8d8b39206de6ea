#include "net/routing_service.h"

namespace stripeflow {
namespace {

// `max_call_count` bounds the memory of such requests, and large ones never displace them.
constexpr std::size_t kMaxSmallRequestSize = 1 * kKiB;

std::size_t GetCountedSize(const Frame& request) {
  return request.body.size() > kMaxSmallRequestSize ? request.body.size() : 0;
}

}  // namespace

void RoutingService::AddRoute(MessageType type, Route route) {
  const bool is_new_type = routes_.emplace(type, std::move(route)).second;
  SF_CHECK(is_new_type);
}

void RoutingService::Dispatch(const Pointer& session, const Frame& frame) {
  const auto entry = routes_.find(frame.type);
  if (entry == routes_.end()) {
    if (!unhandled_call_error_.ok() && frame.payload_size == 0) {
      return session->SendError(frame.stream_id, unhandled_call_error_);
    }
    return session->Close(MakeError(EPROTO, "unknown message type={}", frame.type));
  }
  const Route& route = entry->second;
  if (frame.payload_size > 0 && !route.accepts_payload) {
    session->Close(MakeError(EPROTO, "unexpected payload in message type={}", frame.type));
  } else if (route.on_frame) {
    route.on_frame(session, frame);
  } else if (calls_.size() >= limits_.max_call_count ||
             session->call_count >= limits_.max_call_count_per_session ||
             total_request_size_ + GetCountedSize(frame) > limits_.max_total_request_size) {
    session->SendError(frame.stream_id, MakeError(EBUSY, "too many calls in progress"));
  } else {
    calls_.Spawn(RunCall(route.on_call, session, frame));
  }
}

// `frame.body` is valid only until the first suspension; the handler decodes it before that.
Task<> RoutingService::RunCall(const CallHandler& handler, Pointer session, Frame frame) {
  const std::size_t request_size = GetCountedSize(frame);
  total_request_size_ += request_size;
  ++session->call_count;
  CallContext context{session, {}};
  Result<ByteVector> reply = co_await handler(context, frame.body);
  --session->call_count;
  total_request_size_ -= request_size;
  Status status = check_reply_ ? check_reply_() : Status();
  if (status.ok()) status = reply.status();
  if (status.ok()) {
    session->SendFrame(frame.stream_id, kReplyType, std::move(*reply),
                       std::move(context.reply_payload));
  } else {
    session->SendError(frame.stream_id, status);
  }
}

void RoutingService::ReportClose(const Pointer& session, const Status& reason) {
  loop_.Defer(lifetime_.Bind([this, session, reason] {
    if (on_close_) on_close_(session, reason);
  }));
}

}  // namespace stripeflow
