#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/codec.h"

namespace stripeflow {

inline constexpr std::uint32_t kWireFormatVersion = 8;
inline constexpr std::size_t kFrameHeaderSize = 24;
inline constexpr std::size_t kMaxBodySize = 1 * kMiB;
inline constexpr std::size_t kMaxPayloadSize = 1 * kMiB;

// A message is a struct with SF_FIELDS and `static constexpr MessageType kType`. A request that
// has one reply also declares `using Reply = ...`; that reply needs no kType.
// Ranges: 0-15 transport, 16-63 data, 64-127 between servers, 128-255 metadata.
using MessageType = std::uint16_t;
// Chosen by the connecting side. All frames of one request or flow have the same id.
using StreamId = std::uint64_t;

inline constexpr MessageType kReplyType = 4;

// Ends a stream with an errno value.
struct ErrorMessage {
  static constexpr MessageType kType = 5;
  std::int32_t code = 0;
  std::string message;
  SF_FIELDS(code, message)
};

// From the accepting side, on stream 0. A Channel sends it back, which shows that its process runs.
struct LivenessProbe {
  static constexpr MessageType kType = 6;
  SF_FIELDS()
};

struct EmptyReply {
  SF_FIELDS()
};

// A received frame. `body` is checksummed and valid only during the callback that receives it.
// The payload is bulk data that the body's own checksum covers.
struct Frame {
  MessageType type = 0;
  StreamId stream_id = 0;
  ByteView body;
  std::uint32_t payload_size = 0;
  // CRC32C of a payload that a Service has received into buffers.
  std::uint32_t payload_crc = 0;
  // The `owner` of Session::PostBuffer, if that buffer holds the payload.
  std::shared_ptr<void> buffer_owner;
};

// Bulk data to send without copying. Borrowed parts must stay valid until the frame is sent or its
// stream is closed.
using Payload = std::vector<SharedBytes>;

// Where a payload is received. The sizes must add up to the payload size; an empty list discards
// it.
using PayloadBuffers = std::vector<MutableByteView>;

// Sent by the accepting side during the handshake. A metadata service has `incarnation` 0.
struct ServiceIdentity {
  std::uint32_t server_id = 0;
  std::uint32_t incarnation = 0;
  bool operator==(const ServiceIdentity&) const = default;
  SF_FIELDS(server_id, incarnation)
};

}  // namespace stripeflow
