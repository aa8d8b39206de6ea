#pragma once

#include <cstring>

#include "base/crc32c.h"
#include "net/frame.h"

namespace stripeflow {

// The first bytes of every frame, in every wire format version.
struct FrameHeader {
  static constexpr std::uint16_t kMagic = 0x4653;  // "SF"

  std::uint16_t magic = kMagic;
  MessageType type = 0;
  std::uint32_t body_size = 0;
  StreamId stream_id = 0;
  std::uint32_t payload_size = 0;
  std::uint32_t crc = 0;  // Of the fields above and the body.

  std::uint32_t ComputeCrc(ByteView body) const {
    const ByteView fields = std::as_bytes(std::span(this, 1)).first(offsetof(FrameHeader, crc));
    return ComputeCrc32c(body, ComputeCrc32c(fields));
  }
};
static_assert(sizeof(FrameHeader) == kFrameHeaderSize);

}  // namespace stripeflow
