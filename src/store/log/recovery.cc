#include "store/log/recovery.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "base/crc32c.h"
#include "base/run_on_executor.h"
#include "store/index/index_updater.h"
#include "store/log/batch_reader.h"
#include "store/log/log_verifier.h"
#include "store/log/superblock_writer.h"

namespace stripeflow {
namespace {

constexpr std::size_t kEntriesPerUpdate = 4096;

Status CheckIndexMatchesLog(const Superblock& superblock, const IndexHead& head) {
  if (head.log_id != superblock.log_id) {
    return MakeError(kIndexDamagedError, "the index belongs to another log, or the log is missing");
  }
  const LogPosition position = head.cursor.previous_position;
  if (position < superblock.checkpoint_position) {
    return MakeError(kIndexDamagedError,
                     "the index is outdated: position={:#x}, expected at least {:#x}", position,
                     superblock.checkpoint_position);
  }
  return {};
}

// The segments that hold the data of the index on the disk, or batches that it has not applied.
std::vector<std::uint32_t> ListRetainedSegments(const index_queries::Summary& flushed,
                                                const index_queries::Summary& current) {
  std::vector<std::uint32_t> segments;
  for (const SegmentUsage& usage : flushed.segments) {
    if (usage.live_size != 0) segments.push_back(usage.segment);
  }
  const std::uint64_t generation = flushed.head.value_or(IndexHead{}).cursor.generation;
  for (const SegmentUsage& usage : current.segments) {
    if (usage.generation >= generation) segments.push_back(usage.segment);
  }
  return segments;
}

class Recovery {
 public:
  Recovery(EventLoop& loop, Disk& disk, Index& index, Executor& executor, bool are_commits_recorded)
      : loop_(loop),
        device_(loop, disk),
        index_(index),
        executor_(executor),
        are_commits_recorded_(are_commits_recorded) {}

  Task<Result<RecoveredLog>> Run(std::uint32_t segment_size) {
    RecoveredLog log;
    SF_CO_ASSIGN_OR_RETURN(log.superblock, co_await LoadSuperblock(segment_size));
    SF_CO_ASSIGN_OR_RETURN(log.summary, co_await LoadSummary());
    if (log.summary.head) {
      SF_CO_RETURN_IF_ERROR(CheckIndexMatchesLog(log.superblock, *log.summary.head));
    } else if (log.superblock.checkpoint_position != 0) {
      spdlog::warn("the index is empty: replaying the log from its first batch");
    }
    const index_queries::Summary initial = log.summary;
    const LogPosition initial_position =
        initial.head.value_or(IndexHead{}).cursor.previous_position;
    flushed_position_ = log.superblock.flushed_position;
    if (log.superblock.sequence != 0) {
      // What a killed process wrote is readable, but it must be durable before anyone sees it.
      SF_CO_RETURN_IF_ERROR(co_await device_.WaitForFlush(0s));
      SF_CO_RETURN_IF_ERROR(co_await Replay(log));
      SF_CO_ASSIGN_OR_RETURN(log.summary, co_await LoadSummary());
    }
    if (!log.summary.head) log.summary.head = IndexHead{log.superblock.log_id};
    const LogPosition position = log.summary.head->cursor.previous_position;
    log.has_lost_records = position < flushed_position_;
    if (initial.head)
      SF_CO_RETURN_IF_ERROR(co_await VerifyIndexedBatches(log, initial.head->cursor));
    if (log.has_lost_records) {
      spdlog::error(
          "records are lost: replay ends at position={:#x}, but position={:#x} was flushed",
          position, flushed_position_);
    }
    log.superblock.flushed_position = std::max(flushed_position_, position);
    log.superblock.incarnation = std::max(log.superblock.incarnation, GetIncarnation(position));
    log.is_index_read_only = is_index_read_only_;
    log.superblock.checkpoint_position = is_index_read_only_ ? initial_position : position;
    if (is_index_read_only_) log.retained_segments = ListRetainedSegments(initial, log.summary);
    // The log may have been shortened by free segments.
    const LogGeometry geometry{.segment_size = log.superblock.segment_size};
    std::erase_if(log.summary.segments, [&](const SegmentUsage& usage) {
      return usage.live_size == 0 &&
             geometry.GetDiskOffset(usage.segment, 0) >= device_.GetInitialSize();
    });
    co_return log;
  }

 private:
  Task<Result<Superblock>> LoadSuperblock(std::uint32_t segment_size) {
    constexpr std::size_t kSize = kSuperblockCopyCount * kBlockSize;
    Result<SharedBytes> blocks = co_await device_.ReadRange(0, kSize);
    const Status read_status = blocks.status();
    if (!blocks.ok()) blocks = co_await device_.ReadRangeSkippingBadBlocks(0, kSize);
    SF_CO_RETURN_IF_ERROR(blocks);
    SF_CO_ASSIGN_OR_RETURN(const std::optional<Superblock> stored, DecodeSuperblock(blocks->view));
    if (stored) co_return *stored;
    // An unreadable copy does not show that the disk is empty.
    SF_CO_RETURN_IF_ERROR(read_status);
    Superblock superblock{.segment_size = segment_size};
    loop_.FillSecureRandom(std::as_writable_bytes(std::span(&superblock.log_id, 1)));
    co_return superblock;
  }

  // Flushes the index first, so that every segment which the summary shows as empty can be reused.
  Task<Result<index_queries::Summary>> LoadSummary() {
    auto flush = RunOnExecutor(loop_, executor_, [&index = index_] { return index.Flush(); });
    const Status status = co_await flush;
    is_index_read_only_ = status.code() == kIndexReadOnlyError;
    if (!is_index_read_only_) SF_CO_RETURN_IF_ERROR(status);
    auto load = RunOnExecutor(loop_, executor_, [&index = index_] {
      return index_queries::LoadSummary(*index.TakeSnapshot());
    });
    co_return co_await load;
  }

  // Up to its `flushed_position`, the superblock shows that the log is as recent as the index.
  // The replay has read the batches from `head` on.
  Task<Status> VerifyIndexedBatches(RecoveredLog& log, LogCursor head) {
    const Superblock& superblock = log.superblock;
    LogVerifier verifier(loop_, device_, executor_, index_,
                         {superblock.log_id, superblock.segment_size}, log.summary.segments, head,
                         flushed_position_);
    const Status status =
        co_await verifier.VerifyAfter(log.has_lost_records ? 0 : superblock.flushed_position);
    log.verification_backlog = verifier.GetBacklog();
    if (status.code() != kIndexDamagedError) co_return status;
    // Once the index is replaced, nothing else would show that the log has lost records.
    SuperblockWriter writer(loop_, device_, superblock, nullptr);
    const LogPosition position = log.summary.head->cursor.previous_position;
    SF_CO_RETURN_IF_ERROR(co_await writer.RecordLoss(position, 0));
    co_return status;
  }

  Task<Status> Replay(const RecoveredLog& log) {
    updater_ = std::make_shared<IndexUpdater>(index_, log.summary);
    const LogGeometry geometry{log.superblock.log_id, log.superblock.segment_size};
    BatchReader reader(device_, geometry);
    // The last batch, and those that no later header, nor the superblock, shows to be flushed.
    std::deque<LogBatch> unverified;
    LogCursor cursor = log.summary.head.value_or(IndexHead{}).cursor;
    while (true) {
      const std::uint64_t skipped_count = device_.skipped_block_count();
      SF_CO_ASSIGN_OR_RETURN(std::optional<LogBatch> batch, co_await reader.ReadBatch(cursor));
      SF_CO_RETURN_IF_ERROR(CheckSkippedBlocks(log.superblock, cursor, skipped_count));
      if (!batch || batch->header.start != cursor) break;
      if (geometry.GetDiskEnd(*batch) > device_.GetInitialSize()) break;
      cursor = batch->header.next;
      flushed_position_ = std::max(flushed_position_, batch->header.flushed_position);
      unverified.push_back(std::move(*batch));
      // Damage to the data of a flushed batch is not a torn write: reading that data gives EIO.
      while (unverified.size() > 1 && unverified.front().header.position() <= flushed_position_) {
        SF_CO_RETURN_IF_ERROR(co_await Accept(unverified.front()));
        unverified.pop_front();
      }
    }
    // An old index can lead into a segment that the log has reused since.
    BatchReader first_reader(device_, geometry);
    SF_CO_ASSIGN_OR_RETURN(const auto first, co_await first_reader.ReadAnyBatch(cursor.segment, 0));
    if (first) flushed_position_ = std::max(flushed_position_, first->header.flushed_position);
    const DataHasher hasher(geometry.log_id);
    for (LogBatch& batch : unverified) {
      // If later flushed batches are missing, the data of this one may be too.
      if (batch.header.position() != flushed_position_) {
        const std::uint64_t skipped_count = device_.skipped_block_count();
        SF_CO_ASSIGN_OR_RETURN(const bool is_complete, co_await VerifyData(reader, hasher, batch));
        SF_CO_RETURN_IF_ERROR(
            CheckSkippedBlocks(log.superblock, batch.header.start, skipped_count));
        if (!is_complete) break;
      }
      SF_CO_RETURN_IF_ERROR(co_await Accept(batch));
    }
    co_return co_await ApplyAccepted();
  }

  // An unreadable block ends the log at `cursor` only if no later batch can have been acknowledged.
  // `initial_count` is the device's `skipped_block_count` from before the read.
  Status CheckSkippedBlocks(const Superblock& superblock, const LogCursor& cursor,
                            std::uint64_t initial_count) const {
    const bool is_end = (superblock.is_closed_cleanly || are_commits_recorded_) &&
                        cursor.previous_position >= flushed_position_;
    if (is_end || device_.skipped_block_count() == initial_count) return {};
    return MakeUnreadableBatchError(cursor);
  }

  static Task<Result<bool>> VerifyData(BatchReader& reader, const DataHasher& hasher,
                                       const LogBatch& batch) {
    const LogCursor& start = batch.header.start;
    SF_CO_ASSIGN_OR_RETURN(
        const SharedBytes bytes,
        co_await reader.SalvageBytes(start.segment, start.offset, start.offset + batch.size));
    std::uint64_t data_hash = 0;
    for (std::size_t index = 0; index < batch.addresses.size(); ++index) {
      const DataAddress& address = batch.addresses[index];
      const ByteView data = bytes.view.subspan(address.offset - start.offset, address.size);
      if (data.empty()) continue;
      data_hash = ExtendBatchHash(data_hash, hasher.ComputeHash(data));
      if (batch.data_hash) continue;
      SF_CO_ASSIGN_OR_RETURN(
          const bool is_complete,
          co_await VerifyUnhashedData(reader, batch.header.entries[index], address.crc, data));
      if (!is_complete) co_return false;
    }
    co_return batch.data_hash.value_or(data_hash) == data_hash;
  }

  // For a batch of disk format 1 or 2.
  static Task<Result<bool>> VerifyUnhashedData(BatchReader& reader, const LogEntry& entry,
                                               std::uint32_t crc, ByteView data) {
    const std::optional<DataAddress>& source = entry.source;
    if (!source) co_return ComputeCrc32c(data) == crc;
    // The cleaner also moves damaged data, so only an intact source shows that the copy is torn.
    SF_CO_ASSIGN_OR_RETURN(const SharedBytes original,
                           co_await reader.SalvageBytes(source->segment, source->offset,
                                                        source->offset + source->size));
    co_return std::ranges::equal(original.view, data) || ComputeCrc32c(original.view) != crc;
  }

  Task<Status> Accept(LogBatch& batch) {
    accepted_entry_count_ += 1 + batch.header.entries.size();
    accepted_.push_back(std::move(batch));
    if (accepted_entry_count_ < kEntriesPerUpdate) co_return Status();
    co_return co_await ApplyAccepted();
  }

  Task<Status> ApplyAccepted() {
    accepted_entry_count_ = 0;
    return RunOnExecutor(loop_, executor_,
                         [updater = updater_, batches = std::exchange(accepted_, {})]() -> Status {
                           return updater->Apply(batches).status();
                         });
  }

  EventLoop& loop_;
  LogDevice device_;
  Index& index_;
  Executor& executor_;
  const bool are_commits_recorded_;
  std::shared_ptr<IndexUpdater> updater_;
  LogPosition flushed_position_ = 0;
  bool is_index_read_only_ = false;
  std::vector<LogBatch> accepted_;
  std::size_t accepted_entry_count_ = 0;
};

}  // namespace

Task<Result<RecoveredLog>> RecoverLog(EventLoop& loop, Disk& disk, Index& index, Executor& executor,
                                      std::uint32_t segment_size, bool are_commits_recorded) {
  Recovery recovery(loop, disk, index, executor, are_commits_recorded);
  co_return co_await recovery.Run(segment_size);
}

}  // namespace stripeflow
