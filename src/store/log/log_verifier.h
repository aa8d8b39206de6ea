#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/executor.h"
#include "store/index/index_schema.h"
#include "store/log/batch_reader.h"

namespace stripeflow {

// What a successful verification leaves to ReplacedSegmentSearch.
struct VerificationBacklog {
  std::vector<SegmentUsage> unverified_segments;
  // Of the verified segments that match, but lack a header.
  std::set<std::uint64_t> damaged_generations;
};

// Checks that the log holds the batches which the index has applied. Their positions alone do not
// show it: a restore or a copy can replace the log, or a part of it, and keep the index.
//
// A segment matches if its batches lead to the index's head or to a segment that matches, or else
// if they describe all the live records that the index has in it. Where a header is missing,
// the data decides: the segment is only damaged if it still has any of the later live records.
class LogVerifier {
 public:
  // `segments` describe `index`, which must not change meanwhile. Batches from
  // `head` on are not verified. `flushed_position` is from the superblock.
  LogVerifier(EventLoop& loop, LogDevice& device, Executor& executor, Index& index,
              const LogGeometry& geometry, std::vector<SegmentUsage> segments,
              const LogCursor& head, LogPosition flushed_position);

  // Verifies the segments in use that have batches after `position`, the latest two before them,
  // and those of ListSuffixMaxima. Returns kIndexDamagedError for a mismatch.
  Task<Status> VerifyAfter(LogPosition position);
  Task<Status> VerifyAll() { return VerifyAfter(0); }
  VerificationBacklog GetBacklog() const;

 private:
  // Indices into `segments_` of a bounded number of segments whose generation exceeds that of all
  // behind them in the file. If the file's end is outdated from any offset on, one of them is.
  std::vector<std::size_t> ListSuffixMaxima() const;
  // Returns the position that precedes the segment.
  Task<Result<LogPosition>> VerifySegment(SegmentUsage usage);
  // Whether the lack of a header at `cursor` is damage to an otherwise current segment.
  Task<Result<bool>> IsDamageLocal(LogCursor cursor);
  Task<Result<std::uint64_t>> SumLiveCharges(LogBatch batch);

  EventLoop& loop_;
  const LogDevice& device_;
  BatchReader reader_;
  Executor& executor_;
  Index& index_;
  const std::uint64_t log_size_;
  const LogGeometry geometry_;
  // Those with live records and that of the head, the latest first.
  std::vector<SegmentUsage> segments_;
  const LogCursor head_;
  // The start of the segment that was verified last, unless it had a damaged header.
  std::optional<LogCursor> verified_start_;
  // Whether the superblock or the headers show that this log has reached `head_`.
  bool has_reached_head_;
  std::set<std::uint64_t> verified_generations_;
  std::set<std::uint64_t> damaged_generations_;
};

}  // namespace stripeflow
