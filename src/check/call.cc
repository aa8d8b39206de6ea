#include "check/call.h"

#include <cstring>

namespace stripeflow::check {

std::uint64_t GetTotalSize(const std::vector<Range>& ranges) {
  std::uint64_t size = 0;
  for (const Range& range : ranges) size += range.size;
  return size;
}

const char* GetCallName(CallKind kind) {
  constexpr std::array kNames = {"write",  "read",   "size",   "truncate", "extend",
                                 "create", "rename", "unlink", "mkdir",    "rmdir"};
  return kNames.at(static_cast<std::size_t>(kind));
}

const char* GetErrorName(int error_code) {
  const char* name = ::strerrorname_np(error_code);
  return name != nullptr ? name : "unknown";
}

std::string DescribeCall(const Call& call) {
  std::string text = fmt::format("{} {}", GetCallName(call.kind), call.path);
  if (call.kind == CallKind::kRename) text += " " + call.target_path;
  if (call.kind == CallKind::kWrite) text += fmt::format(" id={}", call.write_id);
  if (call.toggled_id != kHoleId) text += fmt::format(" toggled_id={}", call.toggled_id);
  if (call.kind == CallKind::kTruncate || call.kind == CallKind::kExtend) {
    text += fmt::format(" size={}", call.size);
  }
  for (const Range& range : call.ranges) text += fmt::format(" [{},{})", range.offset, range.end());
  return text;
}

std::string DescribeOutcome(const Outcome& outcome) {
  if (outcome.ok()) return fmt::format("ok {}", outcome.value);
  return fmt::format("{} ({})", GetErrorName(outcome.error_code), outcome.error_message);
}

}  // namespace stripeflow::check
