#pragma once

#include <list>
#include <string>

#include "client/call.h"

namespace stripeflow::client {

enum class RetryPolicy : std::uint8_t {
  kAlways,    // Only this server can serve the request.
  kOnlyBusy,  // The caller has an alternative for a server that is down or not ready.
};

// Whether the same request may succeed later.
bool IsTransientError(const Status& error);

// One request of a call to one server, across its attempts.
class ServerRequest {
 public:
  // `purpose` is a literal for error messages.
  ServerRequest(Call& call, ServerId server, const char* purpose,
                RetryPolicy policy = RetryPolicy::kAlways);
  ServerRequest(const ServerRequest&) = delete;
  ServerRequest& operator=(const ServerRequest&) = delete;
  ~ServerRequest();

  Call& call() const { return call_; }
  ServerLink& link() const { return link_; }

  // Waits until the next attempt is due, or returns `error` with the server's name if it is final.
  Task<Status> WaitForRetry(Status error);
  // Sets the delay that the server asked for.
  void SetRetryDelay(Duration delay) { retry_delay_ = delay; }
  // Call it after the current attempt has queued data.
  void RecordQueuedData() { has_new_data_ = true; }
  // Whether that data, or what precedes it on the connection, has moved since the previous call.
  bool PollDelivery();
  // Names the server, the purpose and the last error.
  std::string Describe() const;

 private:
  Call& call_;
  ServerLink& link_;
  const char* purpose_;
  RetryPolicy policy_;
  std::list<ServerRequest*>::iterator position_;
  Status last_error_;
  int failure_count_ = 0;
  Duration retry_delay_{};
  bool has_new_data_ = false;
  // As in Channel::Progress, at the last poll that found new data, and at the last poll.
  std::uint64_t queued_size_ = 0;
  std::uint64_t delivered_size_ = 0;
};

// Sends `message` until it has a final answer. The reply's payload is stored in `reply_payload`.
template <typename Message>
Task<Result<typename Message::Reply>> CallServer(Call& call, ServerId server, const char* purpose,
                                                 Message message,
                                                 RetryPolicy policy = RetryPolicy::kAlways,
                                                 ByteVector* reply_payload = nullptr) {
  ServerRequest request(call, server, purpose, policy);
  for (;;) {
    auto reply = co_await request.link().channel().Call(message, TimePoint::max(), reply_payload);
    if (reply.ok()) {
      request.link().RecordReply();
      co_return reply;
    }
    SF_CO_RETURN_IF_ERROR(co_await request.WaitForRetry(reply.status()));
  }
}

// Asks `server` for its incarnation.
Task<Result<Incarnation>> FetchIncarnation(Call& call, ServerId server,
                                           RetryPolicy policy = RetryPolicy::kAlways);

// Takes a version from `home` without a flow, for bytes below the file offset `end_offset`.
Task<Result<VersionGrant>> FetchVersion(Call& call, ServerId home, std::uint64_t end_offset);

}  // namespace stripeflow::client
