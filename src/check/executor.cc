#include "check/executor.h"

namespace stripeflow::check {

std::string CreateBuffer(const Call& call) {
  constexpr char kUnwrittenByte = 0x5a;
  std::string buffer(GetTotalSize(call.ranges), kUnwrittenByte);
  if (call.kind != CallKind::kWrite) return buffer;
  std::span<std::byte> remainder = std::as_writable_bytes(std::span(buffer));
  for (const Range& range : call.ranges) {
    FillPattern(call.write_id, range.offset, remainder.first(range.size));
    remainder = remainder.subspan(range.size);
  }
  return buffer;
}

Outcome MakeOutcome(const Call& call, const Result<std::uint64_t>& value, std::string buffer) {
  if (!value.ok()) return {value.status().code(), value.status().message()};
  if (call.kind != CallKind::kRead) return {.value = *value};
  if (*value > buffer.size()) {
    return {ERANGE, fmt::format("byte_count={} exceeds the requested {}", *value, buffer.size())};
  }
  buffer.resize(*value);
  return {.value = *value, .data = std::move(buffer)};
}

}  // namespace stripeflow::check
