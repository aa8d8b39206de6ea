#include "store/log_verifier.h"

#include <algorithm>
#include <utility>

namespace stripeflow {
namespace {

Status MakeMismatchError(const LogCursor& cursor) {
  return MakeError(kIndexDamagedError,
                   "the log is older than the index or truncated: segment={} has no batch of "
                   "generation={} at offset={}",
                   cursor.segment, cursor.generation, cursor.offset);
}

bool IsBefore(const LogCursor& left, const LogCursor& right) {
  return std::pair(left.generation, left.offset) < std::pair(right.generation, right.offset);
}

}  // namespace

LogVerifier::LogVerifier(LogDevice& device, const LogGeometry& geometry,
                         std::vector<SegmentUsage> segments, const LogCursor& head)
    : reader_(device, geometry),
      log_size_(device.GetInitialSize()),
      geometry_(geometry),
      segments_(std::move(segments)),
      head_(head) {
  std::erase_if(segments_, [&](const SegmentUsage& usage) {
    if (usage.generation > head.generation) return true;
    return usage.generation == head.generation ? head.offset == 0 : usage.live_size == 0;
  });
  std::ranges::sort(segments_, std::greater(), &SegmentUsage::generation);
}

Task<Status> LogVerifier::VerifyAfter(LogPosition position) {
  const auto last_in_file = std::ranges::max_element(segments_, {}, &SegmentUsage::segment);
  auto next = segments_.begin();
  for (bool is_done = false; next != segments_.end() && !is_done; ++next) {
    SF_CO_ASSIGN_OR_RETURN(const LogPosition previous_position, co_await VerifySegment(*next));
    is_done = previous_position < position;
  }
  if (next == segments_.end() || last_in_file < next) co_return Status();
  co_return (co_await VerifySegment(*last_in_file)).status();
}

Task<Result<LogPosition>> LogVerifier::VerifySegment(SegmentUsage usage) {
  LogCursor cursor{.generation = usage.generation, .segment = usage.segment};
  LogPosition previous_position = head_.previous_position;
  while (cursor.segment == usage.segment && cursor != head_) {
    SF_CO_ASSIGN_OR_RETURN(const std::optional<LogBatch> batch, co_await reader_.ReadBatch(cursor));
    if (!batch) {
      SF_CO_ASSIGN_OR_RETURN(const bool is_damaged, co_await reader_.IsHeaderDamaged(cursor));
      if (is_damaged) break;
      co_return MakeMismatchError(cursor);
    }
    const BatchHeader& header = batch->header;
    if (cursor.offset == 0) previous_position = header.start.previous_position;
    // A log that was rolled back and continued reuses generations, but not positions.
    if ((cursor.offset != 0 && header.start != cursor) ||
        header.position() > head_.previous_position || geometry_.GetDiskEnd(*batch) > log_size_) {
      co_return MakeMismatchError(cursor);
    }
    // A branch that an earlier rollback abandoned has lower positions, but does not reach `head_`.
    if (header.next != head_ && !IsBefore(header.next, head_)) co_return MakeMismatchError(cursor);
    cursor = header.next;
  }
  co_return previous_position;
}

}  // namespace stripeflow
