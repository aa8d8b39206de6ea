#pragma once

#include <deque>
#include <vector>

#include "base/async.h"
#include "meta_client/meta_client.h"
#include "protocol/meta_watermark_messages.h"
#include "store/store.h"

namespace stripeflow {

// Raises Variable::kFileIdWatermark, below which the store needs no tombstones. It first gives each
// live file of this server below the new watermark an index entry. See specs/file_watermark.pml.
class TombstoneCollector {
 public:
  // It raises the watermark in the background once `max_tombstone_count` are above it. It
  // also does so once the `retained_ids` of a restore are released.
  TombstoneCollector(MetaClient& meta, Store& store, ServerId server_id,
                     std::size_t max_tombstone_count, FileIdRange retained_ids);

  // The end of those ids, or 0 once the watermark has passed them.
  FileId retained_id_limit() const { return retained_id_limit_; }
  void NoteDeletion(FileId file);
  // Deletes the stored files that no longer exist, for a store that may have missed deletions.
  // Afterwards every file that was deleted before the call counts as deleted.
  Task<Status> ReconcileWithNamespace();
  // Whether it has applied records for which the log had no space.
  bool HasUnloggedRecords() const { return !unlogged_records_.empty(); }
  Task<Status> LogUnloggedRecords();
  void Stop() { tasks_.CancelAll(); }

 private:
  FileId GetWatermark() const { return store_.GetVariable(Variable::kFileIdWatermark); }
  Task<> Run();
  Task<Status> CollectTombstonesAboveThreshold();
  Task<Status> CollectIfReleased();
  Task<Status> DeleteUnlistedFiles(FileIdFloorReply floor);
  // Stops counting at `max_tombstone_count_`.
  Task<Result<std::size_t>> CountTombstones();
  Task<Result<FileIdFloorReply>> FetchFloor(bool must_be_current);
  FileId GetNextWatermark(const FileIdFloorReply& floor) const;
  // Gives the live files of this server in `ids` an entry, and returns them. `ids` must cover the
  // rise to `watermark`.
  Task<Result<std::vector<FileId>>> RaiseWatermark(FileId watermark, FileIdRange ids);
  Task<Status> AddEntryIfAbsent(FileId file);
  Task<Status> UpdateState(FileId file, bool is_deleted);
  Task<Status> ApplyRecord(Record record);

  MetaClient& meta_;
  Store& store_;
  const ServerId server_id_;
  const std::size_t max_tombstone_count_;
  // At least the number of tombstones above the watermark, unless that exceeds the maximum.
  std::size_t tombstone_count_;
  std::size_t recent_deletion_count_ = 0;  // Since the last check.
  FileId retained_id_limit_;
  // In order, so that no watermark is logged before the entries of the live files below it.
  std::deque<Record> unlogged_records_;
  bool is_reconciling_ = false;
  Semaphore mutex_;
  TaskScope tasks_;
};

}  // namespace stripeflow
