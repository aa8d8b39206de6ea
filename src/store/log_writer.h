#pragma once

#include <deque>
#include <vector>

#include "store/append_queue.h"
#include "store/log_device.h"

namespace stripeflow {

// Consecutive batches, and one ticket for each of their entries.
struct FlushedBatches {
  std::vector<LogBatch> batches;
  std::vector<AppendTicket> tickets;
};

// Group commit: gathers queued records into batches, writes each with one disk operation and
// flushes them. An idle writer sends a single record at once. While the disk is busy, it starts
// only batches that are large enough to be worth an operation, and those overlap the flush.
class LogWriter {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // In log order.
    virtual void HandleFlushed(FlushedBatches flushed) = 0;
    // The writer has opened a segment, or waits for one.
    virtual void HandleSpaceDemand() = 0;
    virtual void HandleFailure(const Status& status) = 0;
  };

  LogWriter(EventLoop& loop, LogDevice& device, const LogGeometry& geometry, SegmentTable& segments,
            const LogCursor& head, Listener& listener);

  // The largest PendingAppend::GetSize.
  std::size_t GetMaxRecordSize() const;
  // Whether queued records wait for a free segment.
  bool is_blocked() const { return is_blocked_; }
  // Whether not even the cleaner can write.
  bool is_exhausted() const { return is_exhausted_; }
  bool is_idle() const { return unflushed_.empty() && !is_scheduled_; }

  // Later batches get the positions of `incarnation`.
  void SetIncarnation(Incarnation incarnation) { last_position_ = MakeStamp(incarnation, 0); }
  void Append(PendingAppend append);
  // Call when segments have become free.
  void Resume();
  // Removes queued records that cannot be written. See AppendQueue::TakeBlocked.
  std::vector<AppendTicket> TakeBlocked();
  // Stops for good, and returns the tickets of all records that were not reported as flushed.
  std::vector<AppendTicket> Stop();

 private:
  struct UnflushedBatch {
    LogBatch batch;
    std::vector<AppendTicket> tickets;
    bool is_written = false;
  };
  struct Selection;

  void WriteBatches();
  bool ShouldWrite() const;
  Selection SelectRecords();
  void WriteBatch(Selection selection, const LogCursor& next);
  void FinishWrite(LogPosition position, const Status& status);
  void FlushWrittenBatches();
  void FinishFlush(std::size_t batch_count, const Status& status);

  EventLoop& loop_;
  LogDevice& device_;
  const LogGeometry geometry_;
  SegmentTable& segments_;
  Listener& listener_;

  AppendQueue queue_;
  LogCursor cursor_;
  LogPosition last_position_ = 0;
  LogPosition flushed_position_;
  std::deque<UnflushedBatch> unflushed_;
  std::size_t write_count_ = 0;
  bool is_flushing_ = false;
  bool is_scheduled_ = false;
  bool is_blocked_ = false;
  bool is_exhausted_ = false;
  bool is_stopped_ = false;
  LifetimeGuard guard_;
};

}  // namespace stripeflow
