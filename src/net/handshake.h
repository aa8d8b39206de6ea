#pragma once

#include <array>
#include <cstdint>

#include "net/credentials.h"
#include "net/format_versions.h"
#include "net/frame.h"

// Mutual challenge and response: Challenge from the service, Response, Welcome. Requests may follow
// the Response at once. These messages are the same in every format version from 8 on.
namespace stripeflow {

inline constexpr std::size_t kMaxHandshakeBodySize = 256;
inline constexpr std::size_t kMaxGuestCount = 24;  // They fit a Challenge of that size.

using Nonce = std::array<std::byte, 16>;

struct Challenge {
  static constexpr MessageType kType = 1;
  // Releases before 0.5.0 have their only version in the place of `min`.
  FormatVersions versions = GetSupportedFormatVersions();
  ServiceIdentity identity;
  Nonce nonce{};
  std::vector<ServiceIdentity> guests;  // See Service::CreateGuest.
  SF_FIELDS(versions, identity, nonce, guests)
};

struct Response {
  static constexpr MessageType kType = 2;
  Nonce nonce{};
  Mac proof{};
  std::optional<ServiceIdentity> guest;  // One of the Challenge's, to talk to instead of its host.
  std::uint32_t version = kWireFormatVersion;  // The latest that both sides support.
  SF_FIELDS(nonce, proof, guest, version)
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

// Returns the latest version that this build and the sender of the Challenge in `frame` support.
inline Result<std::uint32_t> NegotiateVersion(const Frame& frame) {
  constexpr std::uint32_t kFirstNegotiatedVersion = 8;
  FormatVersions peer;
  if (frame.type != Challenge::kType || !Decoder(frame.body).Read(peer))
    return DecodeHandshakeFrame<Challenge>(frame).status();
  if (peer.min < kFirstNegotiatedVersion) peer.max = peer.min;
  const FormatVersions own = GetSupportedFormatVersions();
  const std::uint32_t version = std::min(own.max, peer.max);
  if (own.Contains(version) && peer.Contains(version)) return version;
  return MakeError(EPROTONOSUPPORT, "the peer has wire format version {}; this build has {}",
                   peer.ToString(), own.ToString());
}

}  // namespace stripeflow
