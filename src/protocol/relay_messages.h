#pragma once

#include "net/frame.h"
#include "protocol/meta_membership_messages.h"

namespace stripeflow {

// The outcome of the relayed call. The payload of its reply is attached.
struct RelayReply {
  std::optional<ErrorMessage> error;
  ByteVector body;
  SF_FIELDS(error, body)
};

// Has the receiver make one call to `server`, for a peer that cannot connect to it. The receiver
// uses no further relay.
struct RelayRequest {
  static constexpr MessageType kType = 112;
  using Reply = RelayReply;
  ServerId server = 0;
  Incarnation min_incarnation = 0;  // Of `server`, in the receiver's view.
  MessageType type = 0;
  ByteVector body;
  std::uint64_t timeout_us = 0;
  bool expects_payload = false;
  SF_FIELDS(server, min_incarnation, type, body, timeout_us, expects_payload)
};

}  // namespace stripeflow
