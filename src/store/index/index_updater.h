#pragma once

#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "store/index/index_queries.h"
#include "store/index/recent_keys.h"

namespace stripeflow {

// The highest `home_position` of group members, by their home and its incarnation.
using IncarnationPositions = std::map<std::pair<ServerId, Incarnation>, LogPosition>;

// What one update of the index changed.
struct IndexChanges {
  // One for each entry of the applied batches.
  std::vector<Result<Commit>> outcomes;
  std::vector<SegmentUsage> segments;
  std::map<Variable, std::uint64_t> variables;
  std::map<ServerId, LogPosition> member_positions;
  IncarnationPositions incarnation_positions;  // Of all applied groups.
  std::vector<ServerPosition> peer_positions;  // The raised ones, in order.
  // The end of the applied batches.
  std::optional<LogCursor> cursor;
  // Whether records of deleted files may remain.
  bool needs_purge = false;
};

// The only writer of the index: applies log batches and removes the records of deleted files. Each
// call is one atomic write. Calls block and must not overlap; after an error, make no more.
class IndexUpdater {
 public:
  IndexUpdater(Index& index, const index_queries::Summary& summary);

  // `batches` continue the log from the cursor that the index holds.
  Result<IndexChanges> Apply(const std::vector<LogBatch>& batches);
  // Apply, for the event loop. It returns nullopt where it would block. The next call must then be
  // Apply with the same `batches`, which continues from there.
  std::optional<Result<IndexChanges>> TryApply(const std::vector<LogBatch>& batches);
  // Applies `record` as if the batch at `position` had it.
  Result<IndexChanges> ApplyUnlogged(const Record& record, LogPosition position);
  // Removes about `limit` records of deleted files, or else tombstones below the watermark.
  Result<IndexChanges> Purge(std::size_t limit);

 private:
  struct CachedFile {
    FileEntry entry;
    std::size_t encoded_size = 0;
    // No fragment starts at or after this offset. It is unknown for a file that the index had.
    std::uint64_t unused_offset = UINT64_MAX;
    RecentKeys::FileVersions versions;
  };

  // The next step of ApplyBatches.
  struct Progress {
    std::size_t batch_index = 0;
    bool is_batch_started = false;
    std::size_t entry_index = 0;
  };

  template <typename Update>
  Result<IndexChanges> RunUpdate(Update update);
  void SaveChangedState();
  IndexChanges FinishUpdate();
  template <typename T>
  Result<std::optional<T>> Load(const std::string& key);
  template <typename T>
  void Save(std::string key, const T& value);
  Result<CachedFile*> LoadFile(FileId file);
  void SaveFile(FileId file);
  void SavePeerBlock(ServerId block);
  void AddUsage(const DataAddress& address, std::int64_t charge);

  Status ApplyBatches(const std::vector<LogBatch>& batches);
  Status ApplyBatch(const LogBatch& batch);
  void ReportWriteTimes(const std::vector<LogEntry>& entries);
  // If a read of the index fails, the entry has had no effect, and can be applied again.
  Status ApplyEntry(const LogEntry& entry, const DataAddress& address, LogPosition position);
  template <typename Stored>
  Status MoveData(const LogEntry& entry, const DataAddress& address);
  Status ApplyRecord(const PutFragment& record, const DataAddress& address, CachedFile& file);
  Status ApplyRecord(const PutGroup& record, const DataAddress& address, CachedFile& file);
  Status ApplyRecord(const UpdateFile& record, const DataAddress& address, CachedFile& file);
  Status ApplyRecord(const RecreateFile& record, const DataAddress& address, CachedFile& file);
  Status ApplyRecord(const FreeFragment& record, const DataAddress& address, CachedFile& file);
  Status ApplyRecord(const FreeGroup& record, const DataAddress& address, CachedFile& file);
  void RemoveFragment(FileId file, const StoredFragment& stored);
  Status RemoveGroup(FileId file, GroupId group);

  Status LoadPurgeFiles();
  Status SweepTombstones(std::size_t limit);
  Status PurgeFiles(std::size_t limit);
  // Decrements `limit` by the number of removed records.
  Status PurgeFile(FileId file, const std::string& start_key, std::size_t& limit);
  template <typename Stored>
  Status ReleaseSpace(std::string_view value);

  Index& index_;
  std::unordered_map<std::uint32_t, SegmentUsage> segments_;
  std::map<ServerId, LogPosition> member_positions_;
  std::map<ServerId, LogPosition> peer_positions_;
  // A cache that is emptied between updates when it has outgrown its bound.
  std::unordered_map<FileId, CachedFile> files_;
  std::size_t cached_size_ = 0;
  RecentKeys recent_keys_;
  // The files in KeySpace::kPurge. A search there would step over the deleted key of every file
  // that was purged since the last compaction, so it is scanned only once.
  std::set<FileId> purge_files_;
  bool has_loaded_purge_files_ = false;

  FileId watermark_ = 0;
  // No smaller file has a tombstone.
  FileId swept_file_ = 0;

  // The state of the current update.
  IndexSnapshot* snapshot_ = nullptr;
  Progress progress_;
  IndexBatch writes_;
  std::vector<FileId> changed_files_;
  std::vector<std::uint32_t> changed_segments_;
  std::vector<ServerId> changed_peer_blocks_;
  IndexChanges changes_;
};

}  // namespace stripeflow
