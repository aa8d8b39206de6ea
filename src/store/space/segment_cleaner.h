#pragma once

#include "store/index/query_runner.h"
#include "store/log/append_queue.h"
#include "store/log/batch_reader.h"

namespace stripeflow {

// Empties a segment by appending its live records again. Damaged data moves with its original
// checksum, so it stays detectable. Live data that cannot be read stays where it is.
class SegmentCleaner {
 public:
  using AppendFunction = Function<void(LogEntry, SharedBytes, CommitHandler)>;
  struct LiveRecord {
    LogEntry entry;
    SharedBytes data;
  };

  SegmentCleaner(EventLoop& loop, LogDevice& device, const LogGeometry& geometry,
                 const SegmentTable& segments, QueryRunner& queries, AppendFunction append);

  // The data bytes moved since the start.
  std::uint64_t moved_size() const { return moved_size_; }
  std::uint64_t scanned_page_count() const { return scanned_page_count_; }

  // After success, the segment has no live record.
  Task<Status> Clean(SegmentUsage victim);
  // Appends `records` in order.
  Task<Status> MoveRecords(std::vector<LiveRecord> records);

 private:
  // Finds the live records without the batch headers.
  Task<Status> CleanFromIndex(SegmentUsage victim);
  Task<Result<SharedBytes>> ReadSource(const LogEntry& entry);
  // Adds `entries`, whose sources are in one segment, and their data to `records`.
  Task<Status> ReadRecords(BatchReader& reader, std::vector<LogEntry> entries,
                           std::vector<LiveRecord>& records);

  EventLoop& loop_;
  LogDevice& device_;
  const LogGeometry geometry_;
  const SegmentTable& segments_;
  QueryRunner& queries_;
  AppendFunction append_;
  std::uint64_t moved_size_ = 0;
  std::uint64_t scanned_page_count_ = 0;
};

}  // namespace stripeflow
