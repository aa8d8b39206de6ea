#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/async.h"
#include "meta/key_value/operation.h"
#include "meta/quota/file_record_cache.h"

namespace stripeflow::meta {

// Counts the files and bytes of owners on demand, from a cache of the file records. Sizes come from
// the storage servers, and are asked again only for files that may have changed. No mutation and no
// write waits for a count or updates a counter (journal/quotas.md).
class UsageCounter {
 public:
  using Subject = FileRecordCache::Subject;
  using Record = FileRecordCache::Record;
  using SizeQuery = Function<Task<Result<std::uint64_t>>(const Record&)>;
  // Returns for each of `files` an upper bound of the time at which `server` last changed it.
  using ChangeQuery = Function<Task<Result<std::vector<TimePoint>>>(
      ServerId server, const std::vector<const Record*>& files)>;

  struct Count {
    TimePoint start_time;
    std::map<QuotaOwner, QuotaAmount> usage;
    bool has_orphans = false;
  };

  UsageCounter(EventLoop& loop, KeyValueStore& store, SizeQuery query_size,
               ChangeQuery query_changes)
      : loop_(loop),
        store_(store),
        records_(store),
        query_size_(std::move(query_size)),
        query_changes_(std::move(query_changes)),
        scan_ended_(loop) {}

  // Returns the last count, or null. The pointer is valid until the next suspension.
  const Count* FindCount(Subject subject) const;
  bool HasCount(Subject subject, TimePoint min_start_time) const;
  // Starts or queues a count, unless one that began at or after `min_start_time` exists or runs.
  void RequestCount(Subject subject, TimePoint min_start_time);
  Task<> WaitForCount(Subject subject, TimePoint min_start_time, TimePoint deadline);
  void NoteGrownFiles(const std::vector<FileId>& files);

 private:
  struct CachedSize {
    Revision revision = 0;  // Of the record when the size was asked. 0 makes the next scan ask.
    TimePoint query_time;
    std::uint64_t size = 0;
    bool is_orphan = false;
  };
  struct Scan {
    TimePoint start_time;
    TimePoint read_time = TimePoint::min();  // It reads no record before that.
    std::set<Subject> subjects;
    std::set<FileId> grown_files;
    std::set<ServerId> silent_servers;  // Each delays a scan by one timeout at most.
    std::map<QuotaOwner, QuotaAmount> usage;
    std::set<QuotaOwner> orphan_owners;
  };

  Task<> RunScans();
  Task<Status> ScanFiles(Scan& scan);
  // Drops the sizes of deleted files, from `first_id` to before `end_id`.
  void ForgetFiles(FileId first_id, FileId end_id);
  Task<Status> CountPage(Scan& scan, const std::vector<Record>& records);
  // Makes the next count ask for the sizes of those `files` that `server` has changed since.
  Task<Status> InvalidateChangedSizes(Scan& scan, ServerId server,
                                      const std::vector<const Record*>& files);
  // Returns whether the record of the orphan `file` is deleted soon.
  Task<Result<bool>> WaitForRelease(FileId file);
  Task<Status> CountFile(Scan& scan, const Record& file);

  EventLoop& loop_;
  KeyValueStore& store_;
  FileRecordCache records_;
  SizeQuery query_size_;
  ChangeQuery query_changes_;
  std::map<Subject, Count> counts_;
  std::map<FileId, CachedSize> sizes_;
  Scan next_scan_;
  std::optional<Scan> running_scan_;
  Condition scan_ended_;
  TaskScope worker_;
};

}  // namespace stripeflow::meta
