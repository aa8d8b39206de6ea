#pragma once

#include <vector>

#include "store/disk.h"
#include "store/log_format.h"

namespace stripeflow {

// Accumulates the time during which at least one operation is in progress.
class BusyTimer {
 public:
  void Begin(TimePoint now);
  void End(TimePoint now);
  Duration GetTotal(TimePoint now) const { return total_ + (count_ > 0 ? now - since_ : 0s); }

 private:
  std::size_t count_ = 0;
  TimePoint since_;
  Duration total_{};
};

// The store's access to its Disk: measures every operation and shares flushes between requesters.
// Only one flush runs at a time, so that its error cannot be reported to another flush instead.
// After a failed write or flush, every flush fails.
class LogDevice {
 public:
  LogDevice(EventLoop& loop, Disk& disk) : loop_(loop), disk_(disk), flush_timer_(loop) {}

  void Read(std::uint64_t offset, std::vector<MutableByteView> buffers, Callback inspect,
            Disk::Completion on_done);
  // Reads the blocks that cover the range, and returns exactly the range.
  Task<Result<SharedBytes>> ReadRange(std::uint64_t offset, std::size_t size);
  void Write(std::uint64_t offset, std::vector<ByteView> buffers, Disk::Completion on_done);
  Task<Status> Allocate(std::uint64_t offset, std::uint64_t size);
  std::uint64_t GetInitialSize() const { return disk_.GetInitialSize(); }

  // Waits for the next flush to start and finish. Starts one unless another requester does so
  // within `max_delay`.
  void Flush(Duration max_delay, Disk::Completion on_done);
  Task<Status> WaitForFlush(Duration max_delay);
  // A Write and then a Flush. No flush may be in progress.
  void WriteAndFlush(std::uint64_t offset, std::vector<ByteView> buffers,
                     Disk::Completion on_written, Disk::Completion on_flushed);
  bool is_flushing() const { return is_flushing_; }

  Duration GetWriteBusyTime() const { return write_timer_.GetTotal(loop_.Now()); }
  // Fills in the byte counts, the flush count and the times.
  void ReportStatistics(StoreStatistics& statistics) const;

 private:
  DiskOperation BeginWrite(DiskWrite write, Disk::Completion on_done);
  DiskOperation BeginFlush();
  void StartFlushIfDue();
  void FinishFlush(const std::vector<Disk::Completion>& waiters);
  void RecordOutcome(const Status& status);

  EventLoop& loop_;
  Disk& disk_;
  Status failure_;
  std::vector<Disk::Completion> flush_waiters_;
  TimePoint flush_due_time_ = TimePoint::max();
  bool is_flushing_ = false;
  TimePoint flush_start_time_;
  Timer flush_timer_;

  std::uint64_t written_bytes_ = 0;
  std::uint64_t read_bytes_ = 0;
  std::uint64_t flush_count_ = 0;
  Duration flush_time_{};
  BusyTimer write_timer_;
  BusyTimer read_timer_;
};

// The fixed properties of one formatted log.
struct LogGeometry {
  std::uint64_t log_id = 0;
  std::uint32_t segment_size = 0;

  std::uint64_t GetDiskOffset(std::uint32_t segment, std::uint32_t offset) const {
    return kFirstSegmentOffset + std::uint64_t{segment} * segment_size + offset;
  }
  std::uint64_t GetDiskEnd(const LogBatch& batch) const {
    return GetDiskOffset(batch.header.start.segment, batch.header.start.offset) + batch.size;
  }
};

}  // namespace stripeflow
