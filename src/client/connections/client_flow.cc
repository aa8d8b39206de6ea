#include "client/connections/client_flow.h"

namespace stripeflow::client {

void ClientFlow::OnFrame(const Frame& frame) {
  link().RecordReply();
  Status status = DispatchFrame(frame);
  if (!status.ok()) Fail(std::move(status));
}

Status ClientFlow::DispatchFrame(const Frame& frame) {
  if (frame.type == Bypass::kType && allows_bypass_) {
    SF_ASSIGN_OR_RETURN(const Bypass bypass, Decode<Bypass>(frame.body));
    RecordLoad(bypass.load);
    if (bypass.grant) AcceptGrant(*bypass.grant);
    Finish({kBypassedError, "the server is slow"}, /*cancels=*/false);
    return {};
  }
  if (frame.type == Busy::kType) {
    SF_ASSIGN_OR_RETURN(const Busy busy, Decode<Busy>(frame.body));
    RecordLoad(busy.load);
    request_.SetRetryDelay(std::chrono::microseconds(busy.retry_after_us));
    Finish({EBUSY, "the server is busy"}, /*cancels=*/false);
    return {};
  }
  return HandleFrame(frame);
}

Task<Status> ClientFlow::WaitForOutcome() {
  if (!outcome_) co_await finished_.Wait();
  co_return outcome_.value_or(Status());
}

void ClientFlow::Succeed() { Finish({}, /*cancels=*/false); }

void ClientFlow::Fail(Status error) { Finish(std::move(error), /*cancels=*/true); }

void ClientFlow::Finish(Status outcome, bool cancels) {
  Close(cancels);
  outcome_ = std::move(outcome);
  finished_.NotifyAll();
}

void ClientFlow::Close(bool cancels) {
  if (stream_id_ == 0) return;
  if (cancels) Send(Cancel());
  link().channel().CloseStream(std::exchange(stream_id_, 0));
}

}  // namespace stripeflow::client
