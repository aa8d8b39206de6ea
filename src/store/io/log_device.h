#pragma once

#include <vector>

#include "base/async.h"
#include "store/io/disk.h"
#include "store/io/io_scheduler.h"
#include "store/log/log_format.h"

namespace stripeflow {

// The store's access to its Disk: charges every request to the IoScheduler, probes the disk for it,
// and shares flushes between requesters.
// Only one flush runs at a time, so that its error cannot be reported to another flush instead.
// After a failed write or flush, every flush fails. Reads, writes and flushes fail only with EIO.
class LogDevice {
 public:
  // Returns a function that chooses the offsets of written blocks.
  using ProbeSource = Function<Function<std::uint64_t()>()>;

  LogDevice(EventLoop& loop, Disk& disk, const DiskLimits& limits = {})
      : loop_(loop),
        disk_(disk),
        scheduler_(loop, limits, disk.HasUnwrittenExtents()),
        probe_finished_(loop),
        flush_timer_(loop) {}

  IoScheduler& scheduler() { return scheduler_; }
  const IoScheduler& scheduler() const { return scheduler_; }
  // From now on, the disk is probed whenever the scheduler's model asks for it.
  void EnableProbes(ProbeSource source) { probe_source_ = std::move(source); }
  // Measures the operation rate unless it is configured. Other requests wait meanwhile.
  Task<> Probe();

  void Read(std::uint64_t offset, std::vector<MutableByteView> buffers, Callback inspect,
            Disk::Completion on_done);
  // Reads the blocks that cover the range, and returns exactly the range.
  Task<Result<SharedBytes>> ReadRange(std::uint64_t offset, std::size_t size);
  // Like ReadRange, but bad blocks read as zeros. A block is bad if it fails repeatedly while the
  // superblock is readable, so an outage of the whole disk is still an error.
  Task<Result<SharedBytes>> ReadRangeSkippingBadBlocks(std::uint64_t offset, std::size_t size);
  // How often that has happened. The error may be transient, so such a block never proves a loss.
  std::uint64_t skipped_block_count() const { return skipped_block_count_; }
  void Write(std::uint64_t offset, std::vector<ByteView> buffers, Disk::Completion on_done);
  Task<Status> Allocate(std::uint64_t offset, std::uint64_t size);
  Task<Status> RefreshSpace();
  Task<Status> Truncate(std::uint64_t size);
  std::uint64_t GetInitialSize() const { return disk_.GetInitialSize(); }

  // Waits for the next flush to start and finish. Starts one unless another requester does so
  // within `max_delay`.
  void Flush(Duration max_delay, Disk::Completion on_done);
  Task<Status> WaitForFlush(Duration max_delay);
  // A Write and then a Flush. No flush may be in progress.
  void WriteAndFlush(std::uint64_t offset, std::vector<ByteView> buffers,
                     Disk::Completion on_written, Disk::Completion on_flushed);
  bool is_flushing() const { return is_flushing_; }

  // Fills in the byte counts, the flush count and the times.
  void ReportStatistics(StoreStatistics& statistics) const;

 private:
  Task<bool> IsSuperblockReadable();
  // Leaves `target` as it is where a block is bad.
  Task<Status> CopyReadableBlocks(std::uint64_t offset, MutableByteView target);
  void Submit(std::vector<DiskOperation> chain);
  void FinishRequest(Direction direction, const DiskCost& cost);
  void StartProbe();
  DiskOperation BeginWrite(DiskWrite write, Disk::Completion on_done);
  DiskOperation BeginFlush(std::uint64_t write_size = 0);
  void StartFlushIfDue();
  void FinishFlush(const std::vector<Disk::Completion>& waiters);
  void RecordOutcome(const Status& status);

  EventLoop& loop_;
  Disk& disk_;
  IoScheduler scheduler_;
  ProbeSource probe_source_;
  bool is_probing_ = false;
  Condition probe_finished_;
  std::vector<std::vector<DiskOperation>> deferred_chains_;
  Status failure_;
  std::vector<Disk::Completion> flush_waiters_;
  TimePoint flush_due_time_ = TimePoint::max();
  bool is_flushing_ = false;
  TimePoint flush_start_time_;
  Timer flush_timer_;

  std::uint64_t skipped_block_count_ = 0;
  std::uint64_t flush_count_ = 0;
  Duration flush_time_{};
  TaskScope probe_task_;
};

// The fixed properties of one formatted log.
struct LogGeometry {
  std::uint64_t log_id = 0;
  std::uint32_t segment_size = 0;

  std::uint64_t GetDiskOffset(std::uint32_t segment, std::uint32_t offset) const {
    return kFirstSegmentOffset + std::uint64_t{segment} * segment_size + offset;
  }
  std::uint64_t CountSegments(std::uint64_t disk_size) const {
    return (disk_size - std::min(disk_size, kFirstSegmentOffset)) / segment_size;
  }
  std::uint64_t GetDiskEnd(const LogBatch& batch) const {
    return GetDiskOffset(batch.header.start.segment, batch.header.start.offset) + batch.size;
  }
};

}  // namespace stripeflow
