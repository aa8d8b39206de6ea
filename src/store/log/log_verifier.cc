#include "store/log/log_verifier.h"

#include <algorithm>
#include <utility>

#include "base/run_on_executor.h"
#include "store/index/index_queries.h"

namespace stripeflow {
namespace {

// Rotating checkpoints leave two, and cleaning leaves about the logarithm of the segment count.
constexpr std::size_t kMaxSuffixMaximumCount = 16;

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

LogVerifier::LogVerifier(EventLoop& loop, LogDevice& device, Executor& executor, Index& index,
                         const LogGeometry& geometry, std::vector<SegmentUsage> segments,
                         const LogCursor& head, LogPosition flushed_position)
    : loop_(loop),
      device_(device),
      reader_(device, geometry),
      executor_(executor),
      index_(index),
      log_size_(device.GetInitialSize()),
      geometry_(geometry),
      segments_(std::move(segments)),
      head_(head),
      verified_start_(head),
      has_reached_head_(flushed_position >= head.previous_position) {
  std::erase_if(segments_, [&](const SegmentUsage& usage) {
    if (usage.generation > head.generation) return true;
    return usage.generation == head.generation ? head.offset == 0 : usage.live_size == 0;
  });
  std::ranges::sort(segments_, std::greater(), &SegmentUsage::generation);
}

Task<Status> LogVerifier::VerifyAfter(LogPosition position) {
  std::size_t verified_count = 0;
  // The second covered segment shows that the first one continues the same branch of the log.
  for (int covered_count = 0; verified_count < segments_.size() && covered_count < 2;
       ++verified_count) {
    SF_CO_ASSIGN_OR_RETURN(const LogPosition previous_position,
                           co_await VerifySegment(segments_[verified_count]));
    if (previous_position < position) ++covered_count;
  }
  const std::vector<std::size_t> indices = ListSuffixMaxima();
  for (const std::size_t index : indices) {
    if (index < verified_count) continue;
    SF_CO_RETURN_IF_ERROR(co_await VerifySegment(segments_[index]));
  }
  co_return Status();
}

VerificationBacklog LogVerifier::GetBacklog() const {
  VerificationBacklog backlog{segments_, damaged_generations_};
  std::erase_if(backlog.unverified_segments, [this](const SegmentUsage& usage) {
    return verified_generations_.contains(usage.generation);
  });
  return backlog;
}

std::vector<std::size_t> LogVerifier::ListSuffixMaxima() const {
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < segments_.size(); ++index) {
    if (!indices.empty() && segments_[index].segment < segments_[indices.back()].segment) continue;
    // The last segment of the file always stays in the list, because it shows a truncation.
    if (indices.size() == kMaxSuffixMaximumCount) indices.pop_back();
    indices.push_back(index);
  }
  return indices;
}

Task<Result<LogPosition>> LogVerifier::VerifySegment(SegmentUsage usage) {
  verified_generations_.insert(usage.generation);
  const std::optional<LogCursor> successor = std::exchange(verified_start_, std::nullopt);
  const bool has_successor =
      successor && successor->generation == usage.generation + (successor->offset == 0 ? 1 : 0);
  LogCursor start{usage.generation, usage.segment, 0, head_.previous_position};
  LogCursor cursor = start;
  std::uint64_t live_size = 0;
  while (cursor.segment == usage.segment && cursor != head_) {
    const std::uint64_t skipped_count = device_.skipped_block_count();
    SF_CO_ASSIGN_OR_RETURN(std::optional<LogBatch> batch, co_await reader_.ReadBatch(cursor));
    if (!batch) {
      SF_CO_ASSIGN_OR_RETURN(const bool is_damaged, co_await IsDamageLocal(cursor));
      if (!is_damaged && device_.skipped_block_count() != skipped_count) {
        co_return MakeUnreadableBatchError(cursor);
      }
      if (!is_damaged) co_return MakeMismatchError(cursor);
      damaged_generations_.insert(usage.generation);
      co_return start.previous_position;
    }
    const BatchHeader& header = batch->header;
    if (cursor.offset == 0) cursor = start = header.start;
    // A log that was rolled back and continued reuses generations, but not positions.
    if (header.start != cursor || header.position() > head_.previous_position ||
        geometry_.GetDiskEnd(*batch) > log_size_) {
      co_return MakeMismatchError(cursor);
    }
    // A branch that an earlier rollback abandoned has lower positions, but does not reach `head_`.
    if (header.next != head_ && !IsBefore(header.next, head_)) co_return MakeMismatchError(cursor);
    cursor = header.next;
    if (has_successor) continue;
    Task<Result<std::uint64_t>> sum = SumLiveCharges(std::move(*batch));
    SF_CO_ASSIGN_OR_RETURN(const std::uint64_t charge, co_await sum);
    live_size += charge;
  }
  if (has_successor && cursor != *successor) {
    co_return MakeError(kIndexDamagedError,
                        "the log mixes two copies: segment={} ends at position={:#x}, but "
                        "segment={} follows position={:#x}",
                        usage.segment, cursor.previous_position, successor->segment,
                        successor->previous_position);
  }
  if (!has_successor && live_size != usage.live_size) {
    co_return MakeError(kIndexDamagedError,
                        "the log mixes two copies: segment={} has live_size={}, expected {}",
                        usage.segment, live_size, usage.live_size);
  }
  verified_start_ = start;
  has_reached_head_ |= cursor == head_;
  co_return start.previous_position;
}

Task<Result<bool>> LogVerifier::IsDamageLocal(LogCursor cursor) {
  SF_CO_ASSIGN_OR_RETURN(const bool has_flipped_bits, co_await reader_.IsHeaderDamaged(cursor));
  if (has_flipped_bits) co_return true;
  const std::uint32_t header_block_end = cursor.offset + kBlockSize;
  if (geometry_.GetDiskOffset(cursor.segment, header_block_end) > log_size_) co_return false;
  const DataHasher hasher(geometry_.log_id);
  bool has_later_record = false;
  Status read_status;
  bool has_intact_record = false;
  for (index_queries::LiveEntryPage page; page.next_key;) {
    auto scan = RunOnExecutor(loop_, executor_, [&index = index_, cursor, key = *page.next_key] {
      return index_queries::ScanLiveEntries(*index.TakeSnapshot(), {cursor.generation}, key);
    });
    SF_CO_ASSIGN_OR_RETURN(page, co_await scan);
    for (const LogEntry& entry : page.entries) {
      const DataAddress& address = *entry.source;
      const std::uint32_t end = address.offset + address.size;
      if (geometry_.GetDiskOffset(address.segment, end) > log_size_) co_return false;
      if (has_intact_record || address.offset < header_block_end) continue;
      const Result<SharedBytes> data =
          co_await reader_.ReadBytes(address.segment, address.offset, end);
      if (!data.ok()) read_status = data.status();
      has_later_record = true;
      has_intact_record = data.ok() && hasher.MatchesAddress(data->view, address);
    }
  }
  if (!has_intact_record) SF_CO_RETURN_IF_ERROR(read_status);
  co_return has_later_record ? has_intact_record : has_reached_head_;
}

Task<Result<std::uint64_t>> LogVerifier::SumLiveCharges(LogBatch batch) {
  return RunOnExecutor(
      loop_, executor_, [&index = index_, batch = std::move(batch)]() -> Result<std::uint64_t> {
        SF_ASSIGN_OR_RETURN(const std::vector<LogEntry> entries,
                            index_queries::FindLiveEntries(*index.TakeSnapshot(), batch));
        std::uint64_t charge = 0;
        for (const LogEntry& entry : entries) charge += GetCharge(entry.record);
        return charge;
      });
}

}  // namespace stripeflow
