#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace stripeflow {

inline constexpr std::size_t kKiB = 1024;
inline constexpr std::size_t kMiB = 1024 * kKiB;
inline constexpr std::size_t kGiB = 1024 * kMiB;
// Alignment of direct I/O, for addresses, offsets and sizes.
inline constexpr std::size_t kBlockSize = 4096;

using ByteView = std::span<const std::byte>;
using MutableByteView = std::span<std::byte>;
using ByteVector = std::vector<std::byte>;

// Immutable bytes and the object that keeps them alive. `owner` is null for borrowed memory.
struct SharedBytes {
  ByteView view;
  std::shared_ptr<const void> owner;
};

inline SharedBytes ShareBytes(ByteVector bytes) {
  auto owner = std::make_shared<const ByteVector>(std::move(bytes));
  return {*owner, owner};
}

inline ByteView AsBytes(std::string_view text) { return std::as_bytes(std::span(text)); }
inline std::string_view AsString(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

constexpr std::uint64_t DivideRoundingUp(std::uint64_t value, std::uint64_t divisor) {
  return value / divisor + (value % divisor != 0 ? 1 : 0);
}
constexpr std::uint64_t RoundUp(std::uint64_t value, std::uint64_t multiple) {
  return DivideRoundingUp(value, multiple) * multiple;
}

}  // namespace stripeflow
