#include "check/call_generator.h"

namespace stripeflow::check {
namespace {

constexpr std::uint64_t kAlignment = 64 * kKiB;
constexpr std::uint64_t kMaxExtentCount = 200;
constexpr std::uint64_t kMaxSequenceLength = 64;

}  // namespace

Call CallGenerator::DrawFileCall(const CheckedFile& file) {
  Call call = CreateCall(DrawKind(file), file.path);
  const Range region =
      random_.DrawPercent(85) ? file.regions[0] : random_.DrawElement(file.regions);
  if (call.kind == CallKind::kWrite || call.kind == CallKind::kRead) {
    call.ranges = DrawRanges(region, /*may_overlap=*/call.kind == CallKind::kWrite);
    if (call.ranges[0].size > 0 && random_.DrawPercent(10)) call.toggled_id = next_write_id_++;
  } else if (call.kind != CallKind::kGetSize) {
    const bool empties = call.kind == CallKind::kTruncate && random_.DrawPercent(10);
    call.size = empties ? 0 : random_.DrawUniform(region.offset + 1, region.end());
  }
  call.reopens = random_.DrawPercent(3);
  if (!uses_library_) return call;
  if (random_.DrawPercent(6)) call.timeout_ms = random_.DrawLogUniform(1, 200);
  if (call.kind == CallKind::kWrite && random_.DrawPercent(8)) {
    call.cancel_delay_us = random_.DrawLogUniform(100, 200'000);
  }
  return call;
}

std::vector<Call> CallGenerator::DrawSequence(Call call) {
  // A truncate would hide a wrong size for good.
  if (call.kind == CallKind::kTruncate) return {CreateCall(CallKind::kGetSize, call.path), call};
  if (call.kind != CallKind::kRead || !mix_.reads_sequentially) return {call};
  const Range span = call.ranges[0];
  const std::uint64_t size = random_.DrawLogUniform(512, 16 * kKiB);
  std::vector<Call> calls;
  for (std::uint64_t count = random_.DrawUniform(4, kMaxSequenceLength); count > 0; --count) {
    const Range range{span.offset + calls.size() * size, size};
    calls.push_back(CreateCall(CallKind::kRead, call.path, {range}));
  }
  return calls;
}

Call CallGenerator::CreateCall(CallKind kind, const std::string& path, std::vector<Range> ranges) {
  return {.kind = kind,
          .path = path,
          .ranges = std::move(ranges),
          .write_id = kind == CallKind::kWrite ? next_write_id_++ : kHoleId,
          .timeout_ms = timeout_ms_};
}

CallKind CallGenerator::DrawKind(const CheckedFile& file) {
  const std::uint64_t percentile = random_.DrawUniform(0, 99);
  std::uint64_t limit = file.gets_truncates ? mix_.truncate_percent : 0;
  if (percentile < limit) return CallKind::kTruncate;
  if (percentile < (limit += mix_.extend_percent)) return CallKind::kExtend;
  if (percentile < (limit += mix_.size_query_percent)) return CallKind::kGetSize;
  return percentile < limit + mix_.write_percent ? CallKind::kWrite : CallKind::kRead;
}

Range CallGenerator::DrawRange(Range region) {
  const std::uint64_t max_size = std::min(mix_.max_call_size, region.size);
  const std::uint64_t size = random_.DrawLogUniform(random_.DrawPercent(20) ? 1 : kKiB, max_size);
  // A third of the calls compete for the start of the region.
  const std::uint64_t max_offset = (region.size - size) / (random_.DrawPercent(33) ? 32 : 1);
  const Range range{region.offset + random_.DrawUniform(0, max_offset), size};
  if (!random_.DrawPercent(20)) return range;
  // An aligned range, which is empty if `size` is below kAlignment.
  return {range.offset / kAlignment * kAlignment, size / kAlignment * kAlignment};
}

std::vector<Range> CallGenerator::DrawRanges(Range region, bool may_overlap) {
  const Range span = DrawRange(region);
  if (!uses_library_ || span.size < kMaxExtentCount || !random_.DrawPercent(15)) return {span};
  const std::uint64_t count = random_.DrawLogUniform(2, kMaxExtentCount);
  const std::uint64_t stride = span.size / count;
  const bool is_unordered = may_overlap && random_.DrawPercent(30);
  std::vector<Range> ranges;
  for (std::uint64_t index = 0; index < count; ++index) {
    const std::uint64_t start =
        is_unordered ? random_.DrawUniform(0, span.size - stride) : index * stride;
    ranges.push_back({span.offset + start, random_.DrawUniform(1, stride)});
  }
  return ranges;
}

}  // namespace stripeflow::check
