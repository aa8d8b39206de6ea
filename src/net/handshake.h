#pragma once

#include <array>
#include <cstdint>

#include "net/credentials.h"
#include "net/frame.h"

// Mutual challenge and response: Challenge from the service, Response, Welcome. Requests may follow
// the Response at once.
namespace stripeflow {

inline constexpr std::size_t kMaxHandshakeBodySize = 256;
inline constexpr std::size_t kMaxGuestCount = 24;  // They fit a Challenge of that size.

using Nonce = std::array<std::byte, 16>;

struct Challenge {
  static constexpr MessageType kType = 1;
  std::uint32_t wire_format_version = kWireFormatVersion;  // First in every version.
  ServiceIdentity identity;
  Nonce nonce{};
  std::vector<ServiceIdentity> guests;  // See Service::CreateGuest.
  SF_FIELDS(wire_format_version, identity, nonce, guests)
};

struct Response {
  static constexpr MessageType kType = 2;
  Nonce nonce{};
  Mac proof{};
  std::optional<ServiceIdentity> guest;  // One of the Challenge's, to talk to instead of its host.
  SF_FIELDS(nonce, proof, guest)
};

struct Welcome {
  static constexpr MessageType kType = 3;
  Mac proof{};
  SF_FIELDS(proof)
};

struct HandshakeProofs {
  Mac client;
  Mac service;
};

inline HandshakeProofs ComputeProofs(const SecretKey& secret, const Challenge& challenge,
                                     const Nonce& client_nonce) {
  ByteVector transcript = Encode(challenge);
  Encoder(transcript).Write(client_nonce);
  return {ComputeMac(secret, "client", transcript), ComputeMac(secret, "service", transcript)};
}

// Returns EPROTO unless `frame` is a well-formed `Message`.
template <typename Message>
Result<Message> DecodeHandshakeFrame(const Frame& frame) {
  if (frame.type != Message::kType) {
    return MakeError(EPROTO, "expected handshake message type={}, received type={}", Message::kType,
                     frame.type);
  }
  return Decode<Message>(frame.body);
}

}  // namespace stripeflow
