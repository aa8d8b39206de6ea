#pragma once

#include "store/append_queue.h"
#include "store/batch_reader.h"
#include "store/query_runner.h"

namespace stripeflow {

// Empties a segment by appending its live records again. Damaged data moves with its original
// checksum, so it stays detectable.
class SegmentCleaner {
 public:
  using AppendFunction = Function<void(LogEntry, SharedBytes, CommitHandler)>;
  struct LiveRecord {
    LogEntry entry;
    SharedBytes data;
  };

  SegmentCleaner(EventLoop& loop, LogDevice& device, const LogGeometry& geometry,
                 QueryRunner& queries, AppendFunction append);

  // The data bytes moved since the start.
  std::uint64_t moved_size() const { return moved_size_; }

  // After success, the segment has no live record.
  Task<Status> Clean(SegmentUsage victim);
  // Appends `records` in order.
  Task<Status> MoveRecords(std::vector<LiveRecord> records);

 private:
  Task<Status> CollectLiveRecords(BatchReader& reader, LogBatch batch,
                                  std::vector<LiveRecord>& records);

  EventLoop& loop_;
  LogDevice& device_;
  const LogGeometry geometry_;
  QueryRunner& queries_;
  AppendFunction append_;
  std::uint64_t moved_size_ = 0;
};

}  // namespace stripeflow
