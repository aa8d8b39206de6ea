#pragma once

#include <optional>

#include "client/connections/server_request.h"

namespace stripeflow::client {

// One attempt of a write or read flow. Destroying an unfinished flow cancels it at the server and
// drops every reference to its buffers.
class ClientFlow : public StreamHandler {
 public:
  ClientFlow(const ClientFlow&) = delete;
  ClientFlow& operator=(const ClientFlow&) = delete;
  ~ClientFlow() override { Close(/*cancels=*/true); }

 protected:
  ClientFlow(ServerRequest& request, LoadTable& loads)
      : request_(request), loads_(loads), finished_(request.call().loop()) {}

  // Sends a WriteRequest or ReadRequest, which has waited since `start_time`, and returns the
  // flow's outcome. Busy is EBUSY, and Bypass is kBypassedError.
  template <typename Message>
  Task<Status> Open(Message& message, TimePoint start_time) {
    const TimePoint now = call().loop().Now();
    message.file = call().file();
    message.timeout_ms = ToWireDuration<std::chrono::milliseconds>(call().deadline() - now);
    message.age_us = ToWireDuration<std::chrono::microseconds>(now - start_time);
    allows_bypass_ = message.allows_bypass;
    stream_id_ = link().channel().OpenStream(*this);
    Send(message);
    return WaitForOutcome();
  }
  template <typename Message>
  void Send(const Message& message, Payload payload = {}) {
    link().channel().Send(stream_id_, message, std::move(payload));
  }

  // Handles a frame of the subclass's own types. An error ends the flow.
  virtual Status HandleFrame(const Frame& frame) = 0;
  // Receives the version of a write flow, before its first chunk or with a Bypass.
  virtual void AcceptGrant(const VersionGrant& /*grant*/) {}
  void Succeed();
  void Fail(Status error);
  void RecordLoad(const LoadReport& load) { loads_.AddReport(link().id(), load); }
  ServerRequest& request() const { return request_; }
  Call& call() const { return request_.call(); }
  ServerLink& link() const { return request_.link(); }

 private:
  template <typename Unit>
  static std::uint32_t ToWireDuration(Duration duration) {
    return std::clamp<std::int64_t>(duration / Unit(1), 0, UINT32_MAX - 1) + 1;
  }

  void OnFrame(const Frame& frame) final;
  void OnError(const Status& error) final { Finish(error, /*cancels=*/false); }
  Status DispatchFrame(const Frame& frame);
  Task<Status> WaitForOutcome();
  void Finish(Status outcome, bool cancels);
  void Close(bool cancels);

  ServerRequest& request_;
  LoadTable& loads_;
  StreamId stream_id_ = 0;
  bool allows_bypass_ = false;
  std::optional<Status> outcome_;
  Condition finished_;
};

}  // namespace stripeflow::client
