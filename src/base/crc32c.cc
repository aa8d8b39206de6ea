#include "base/crc32c.h"

#include <isa-l/crc.h>

#include <algorithm>

namespace stripeflow {

std::uint32_t ComputeCrc32c(ByteView bytes, std::uint32_t prefix_crc) {
  std::uint32_t state = ~prefix_crc;
  while (!bytes.empty()) {
    // crc32_iscsi takes an int length and a mutable pointer, but does not write.
    const std::size_t size = std::min(bytes.size(), kGiB);
    auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
    state = crc32_iscsi(data, static_cast<int>(size), state);
    bytes = bytes.subspan(size);
  }
  return ~state;
}

}  // namespace stripeflow
