#pragma once

#include <deque>
#include <vector>

#include "store/io/log_device.h"
#include "store/log/append_queue.h"

namespace stripeflow {

// Consecutive batches, and one ticket for each of their entries.
struct FlushedBatches {
  std::vector<LogBatch> batches;
  std::vector<AppendTicket> tickets;
};

// Group commit: gathers queued records into batches, and writes each with one disk operation. Large
// batches are written early, on a fast disk also during a flush. A commit writes the remainder of
// the queue and then flushes; the IoScheduler decides when.
class LogWriter {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // The batches up to `position` are flushed. Their commit ends when `on_done` runs.
    virtual void RecordCommit(LogPosition /*position*/, Disk::Completion on_done) { on_done({}); }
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
    // The zeros that are written behind it.
    std::size_t fill_size = 0;
    bool is_written = false;
  };
  struct Selection;

  void Advance();
  bool CanWrite(std::size_t max_write_count) const;
  bool ShouldWriteEarly() const;
  bool IsCommitFull() const { return uncommitted_size_ >= scheduler_.GetMaxCommitSize(); }
  // With `starts_commit`, the only write of a commit also carries its flush.
  void WriteNextBatch(bool starts_commit);
  void StartCommitIfDue();
  Selection SelectRecords();
  void WriteBatch(Selection selection, const LogCursor& next, bool starts_commit);
  // Returns `head`, or a copy on a huge page where that saves scarce operations. The copy lasts
  // until no write is in progress.
  ByteView MakeContiguous(ByteView head);
  // Appends zeros to the `buffers` of `batch` if the scheduler asks for them. Returns their size.
  std::size_t AddZeros(const LogBatch& batch, std::vector<ByteView>& buffers);
  void FinishWrite(LogPosition position, const Status& status);
  void FlushIfWritten();
  void FinishFlush(const Status& status);
  void FinishCommit(const Status& status);

  EventLoop& loop_;
  LogDevice& device_;
  IoScheduler& scheduler_;
  const LogGeometry geometry_;
  const DataHasher hasher_{geometry_.log_id};
  SegmentTable& segments_;
  Listener& listener_;

  AppendQueue queue_;
  LogCursor cursor_;
  LogPosition last_position_ = 0;
  LogPosition flushed_position_;
  // The disk offset from which nothing was ever written.
  std::uint64_t written_end_;
  std::optional<BlockBuffer> zeros_;
  std::optional<BlockBuffer> contiguous_head_;
  std::deque<UnflushedBatch> unflushed_;
  std::size_t write_count_ = 0;
  // The commit in progress covers this many of `unflushed_`; 0 if there is none.
  std::size_t committing_count_ = 0;
  // The size of the batches that no commit covers yet.
  std::size_t uncommitted_size_ = 0;
  CommitBacklog backlog_;
  std::uint64_t unmeasured_size_ = 0;
  Timer commit_timer_;
  // The earliest end of a `max_commit_delay` among the records that are in no commit yet.
  TimePoint delay_end_time_ = TimePoint::max();
  Timer delay_timer_{loop_};
  // Zeros are being written where the next batch starts, so it must wait.
  bool is_filling_ = false;
  bool is_flushing_ = false;
  bool is_scheduled_ = false;
  bool is_blocked_ = false;
  bool is_exhausted_ = false;
  bool is_stopped_ = false;
  LifetimeGuard guard_;
};

}  // namespace stripeflow
