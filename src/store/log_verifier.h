#pragma once

#include <vector>

#include "store/batch_reader.h"
#include "store/index_schema.h"

namespace stripeflow {

// Checks that the log holds the batches which the index has applied. Their positions alone do not
// show it: a restore or a copy can replace the log, or a part of it, and keep the index.
//
// It reads only headers. A header with flipped bits is damage to one batch and no mismatch.
class LogVerifier {
 public:
  // `segments` describe the index. Batches from `head` on are not verified.
  LogVerifier(LogDevice& device, const LogGeometry& geometry, std::vector<SegmentUsage> segments,
              const LogCursor& head);

  // Verifies the segments in use that have batches after `position`, the latest one before them,
  // and the last one in the file. Returns kIndexDamagedError for a mismatch.
  Task<Status> VerifyAfter(LogPosition position);
  Task<Status> VerifyAll() { return VerifyAfter(0); }

 private:
  // Returns the position that precedes the segment.
  Task<Result<LogPosition>> VerifySegment(SegmentUsage usage);

  BatchReader reader_;
  const std::uint64_t log_size_;
  const LogGeometry geometry_;
  // Those with live records and that of the head, the latest first.
  std::vector<SegmentUsage> segments_;
  const LogCursor head_;
};

}  // namespace stripeflow
