#include "meta/restore/skipped_files.h"

#include <map>

#include "meta/key_value/range_pager.h"

namespace stripeflow::meta {
namespace {

constexpr std::uint32_t kPageFileCount = 2048;

bool ContainsId(const FileIdRanges& ranges, FileId id) {
  const auto range = std::ranges::upper_bound(ranges, id, {}, &FileIdRange::end);
  return range != ranges.end() && range->Contains(id);
}

void AddCopyIds(FileIdRanges& ranges, FileIdRange ids) {
  if (ids.empty()) return;
  const auto first = std::ranges::lower_bound(ranges, ids.begin, {}, &FileIdRange::end);
  const auto last = std::ranges::upper_bound(ranges, ids.end, {}, &FileIdRange::begin);
  if (first != last) {
    ids = {std::min(ids.begin, first->begin), std::max(ids.end, std::prev(last)->end)};
  }
  ranges.insert(ranges.erase(first, last), ids);
}

RevisionRanges IntersectRanges(const RevisionRanges& first, const RevisionRanges& second) {
  RevisionRanges ranges;
  for (const RevisionRange& left : first) {
    for (const RevisionRange& right : second) {
      const RevisionRange range{std::max(left.begin, right.begin), std::min(left.end, right.end)};
      if (range.begin < range.end) ranges.push_back(range);
    }
  }
  return ranges;
}

// Returns the lowest revision of `ranges` that is at least `revision`, or 0.
Revision FindNextRevision(const RevisionRanges& ranges, Revision revision) {
  const auto range = std::ranges::upper_bound(ranges, revision, {}, &RevisionRange::end);
  return range != ranges.end() ? std::max(range->begin, revision) : 0;
}

bool ContainsRevision(const RevisionRanges& ranges, Revision revision) {
  return revision != 0 && FindNextRevision(ranges, revision) == revision;
}

bool HasUnrepairedLoss(const ServerRecord& server, const ShardState& shard) {
  return server.is_degraded || (shard.acting_owner != kNoServer && !shard.is_rebuilt);
}

void WriteSkippedFiles(Operation& operation, const SkippedFiles& record) {
  const std::string key = kSkippedFiles.GetKey(record.server);
  if (record.creation_revisions.empty() && record.recovered_ids.empty()) {
    operation.Delete(key);
  } else {
    operation.Write(key, record);
  }
  operation.Write(kMembershipKey, Marker());
}

Task<Status> ListRecoveredCopy(Operation& operation, FileId id) {
  SF_CO_ASSIGN_OR_RETURN(auto copies, co_await operation.Read<FileIdRanges>(kRecoveredCopiesKey));
  if (ContainsId(copies.value, id)) co_return Status();
  const std::size_t max_range_count = std::max(copies.value.size(), kMaxCopyRangeCount);
  AddCopyIds(copies.value, {id, id + 1});
  if (copies.value.size() <= max_range_count) {
    operation.Write(kRecoveredCopiesKey, copies.value);
    co_return Status();
  }
  SF_CO_ASSIGN_OR_RETURN(const auto permit, co_await operation.Read<Marker>(kUnlistedCopiesKey));
  if (permit.exists()) co_return Status();
  co_return MakeError(EOVERFLOW,
                      "the ids of the recovered copies would form more than {} ranges, so the "
                      "restore of another backup could "
                      "damage them; restore the newest backup first, then run \"stripeflow reclaim "
                      "--recover-copies --delete\"",
                      kMaxCopyRangeCount);
}

// Finds the ranges of ids in which all files of one server were skipped.
struct SkippedIdCollector {
  // Call it for each file of the server, by id.
  void AddFile(FileId id, Revision creation_revision) {
    const bool is_skipped = !ContainsId(record.repaired_copies, id) &&
                            (ContainsRevision(record.creation_revisions, creation_revision) ||
                             record.recovered_ids.Contains(id) ||
                             std::ranges::any_of(record.restored_ids, [id](FileIdRange ids) {
                               return ids.Contains(id);
                             }));
    if (is_skipped && !is_range_open) ranges.push_back({.begin = id});
    if (is_skipped) ranges.back().end = id + 1;
    is_range_open = is_skipped;
  }

  SkippedFiles record;
  std::vector<FileIdRange> ranges;
  bool is_range_open = false;
};

}  // namespace

Status AddSkippedFiles(const RangeResult& records, ClusterView& view) {
  for (const KeyValue& entry : records.entries) {
    SF_ASSIGN_OR_RETURN(SkippedFiles record, DecodeValue<SkippedFiles>(entry));
    const auto server = std::ranges::find(view.servers, record.server, &ServerInfo::id);
    if (server == view.servers.end()) continue;
    // Otherwise the disk that the rebuild was for has returned with the files.
    server->has_skipped_files = record.stale_incarnation != 0 || server->shard.is_rebuilt;
    if (server->has_skipped_files && !record.restored_ids.empty()) {
      server->deferred_loss =
          RecordLoss{MakeStamp(record.stale_incarnation, 0), std::move(record.restored_ids)};
    }
  }
  return {};
}

Task<Status> UpdateSkippedFiles(Operation& operation, ServerId id, const ServerRecord& server) {
  SF_CO_ASSIGN_OR_RETURN(const auto discarded,
                         co_await operation.Read<RevisionRanges>(kDiscardedRevisionsKey));
  SF_CO_ASSIGN_OR_RETURN(auto stored,
                         co_await operation.Read<SkippedFiles>(kSkippedFiles.GetKey(id)));
  SF_CO_ASSIGN_OR_RETURN(const auto shard,
                         co_await operation.Read<ShardRecord>(kShards.GetKey(id)));
  const bool is_acting = shard.value.state.acting_owner != kNoServer;
  SkippedFiles& record = stored.value;
  record.server = id;
  record.restored_ids.clear();
  if (server.is_degraded) record.stale_incarnation = server.repair->stale_incarnation;
  if (HasUnrepairedLoss(server, shard.value.state)) {
    record.creation_revisions = discarded.value;
    record.repaired_copies.clear();
  } else if (is_acting || record.stale_incarnation != 0) {
    record.creation_revisions = IntersectRanges(record.creation_revisions, discarded.value);
  } else {
    record = {.server = id};
  }
  if (!record.creation_revisions.empty()) {
    SF_CO_ASSIGN_OR_RETURN(const auto copies,
                           co_await operation.Read<FileIdRanges>(kRecoveredCopiesKey));
    // The repair may have listed the files before those of `recovered_ids` were added.
    for (const FileIdRange& ids : copies.value) {
      AddCopyIds(record.repaired_copies,
                 {ids.begin, std::min(ids.end, record.recovered_ids.begin)});
      AddCopyIds(record.repaired_copies, {std::max(ids.begin, record.recovered_ids.end), ids.end});
    }
  }
  if (stored.exists() || !record.creation_revisions.empty()) WriteSkippedFiles(operation, record);
  co_return Status();
}

Task<Status> NoteLossOfSkippedFiles(Operation& operation, ServerId id, Incarnation incarnation) {
  const std::string key = kSkippedFiles.GetKey(id);
  SF_CO_ASSIGN_OR_RETURN(auto stored, co_await operation.Read<SkippedFiles>(key));
  stored.value.stale_incarnation = incarnation;
  if (stored.exists()) operation.Write(key, stored.value);
  co_return Status();
}

Task<Status> NoteRecoveredCopy(Operation& operation, const FileInfo& copy,
                               Revision migration_revision) {
  SF_CO_ASSIGN_OR_RETURN(const auto discarded,
                         co_await operation.Read<RevisionRanges>(kDiscardedRevisionsKey));
  // The backup may have been taken between the start of the migration and the creation of `copy`.
  const Revision creation_revision = FindNextRevision(discarded.value, migration_revision);
  SF_CO_RETURN_IF_ERROR(co_await ListRecoveredCopy(operation, copy.id));
  std::vector<KeyRange> keys;
  for (const ServerId id : copy.layout.servers) {
    for (const Table& table : {kSkippedFiles, kServers, kShards})
      keys.push_back({table.GetKey(id)});
  }
  SF_CO_RETURN_IF_ERROR(co_await operation.store().Prefetch(std::move(keys)));
  for (const ServerId id : copy.layout.servers) {
    SF_CO_ASSIGN_OR_RETURN(auto stored,
                           co_await operation.Read<SkippedFiles>(kSkippedFiles.GetKey(id)));
    SF_CO_ASSIGN_OR_RETURN(const auto server,
                           co_await operation.Read<ServerRecord>(kServers.GetKey(id)));
    SF_CO_ASSIGN_OR_RETURN(const auto shard,
                           co_await operation.Read<ShardRecord>(kShards.GetKey(id)));
    if (!HasUnrepairedLoss(server.value, shard.value.state) &&
        !ContainsRevision(stored.value.creation_revisions, creation_revision))
      continue;
    stored.value.server = id;
    FileIdRange& ids = stored.value.recovered_ids;
    if (ids.Contains(copy.id)) continue;
    ids = {ids.empty() ? copy.id : std::min(ids.begin, copy.id), std::max(ids.end, copy.id + 1)};
    WriteSkippedFiles(operation, stored.value);
  }
  co_return Status();
}

Task<Result<EmptyReply>> AllowUnlistedCopies(Operation& operation,
                                             const AllowUnlistedCopiesRequest& /*request*/) {
  operation.Write(kUnlistedCopiesKey, Marker());
  co_return EmptyReply();
}

Task<Status> FindRestoredFiles(Operation& operation, MembershipSnapshot& snapshot) {
  std::vector<SkippedFiles>& records = snapshot.skipped_files;
  SF_CO_ASSIGN_OR_RETURN(auto copies, co_await operation.Read<FileIdRanges>(kRecoveredCopiesKey));
  std::map<ServerId, SkippedIdCollector> collectors;
  for (const SkippedFiles& record : records) collectors[record.server].record = record;
  RevisionRange range{.begin = 1};
  KeyRange keys = kFiles.GetRange(0, kPageFileCount);
  RangePager pager;
  for (bool has_more = true; has_more;) {
    SF_CO_ASSIGN_OR_RETURN(const auto page, co_await pager.ReadPage(operation.store(), keys));
    for (const KeyValue& entry : page.ranges[0].entries) {
      range.begin = std::max(range.begin, entry.creation_revision + 1);
      keys.key = GetNextKey(entry.key);
      const FileId file_id = kFiles.ParseId(entry.key);
      if (ContainsId(snapshot.recovered_copies, file_id))
        AddCopyIds(copies.value, {file_id, file_id + 1});
      if (collectors.empty()) continue;
      SF_CO_ASSIGN_OR_RETURN(const FileInfo file, DecodeValue<FileInfo>(entry));
      for (const ServerId id : file.layout.servers) {
        if (collectors.contains(id)) collectors[id].AddFile(file.id, entry.creation_revision);
      }
    }
    range.end = page.revision + 1;
    has_more = page.ranges[0].has_more;
  }
  for (SkippedFiles& record : records) {
    record.restored_ids = std::move(collectors[record.server].ranges);
    record.recovered_ids = {};
  }
  SF_CO_ASSIGN_OR_RETURN(const auto earlier,
                         co_await operation.Read<RevisionRanges>(kDiscardedRevisionsKey));
  RevisionRanges discarded = IntersectRanges(earlier.value, {{0, range.begin}});
  discarded.push_back(range);
  operation.Write(kDiscardedRevisionsKey, discarded);
  if (!copies.value.empty()) operation.Write(kRecoveredCopiesKey, copies.value);
  co_return Status();
}

Task<Status> ForgetSkippedFiles(Operation& operation) {
  operation.Delete(kDiscardedRevisionsKey);
  operation.Delete(kRecoveredCopiesKey);
  operation.Delete(kUnlistedCopiesKey);
  const KeyRange keys = kSkippedFiles.GetRange();
  SF_CO_ASSIGN_OR_RETURN(const RangeResult records, co_await ReadRange(operation.store(), keys));
  for (const KeyValue& entry : records.entries) {
    SF_CO_ASSIGN_OR_RETURN(SkippedFiles record, DecodeValue<SkippedFiles>(entry));
    if (!record.restored_ids.empty()) continue;  // The end of their repair deletes the record.
    operation.Watch(entry.key, entry.revision);
    record.creation_revisions.clear();
    WriteSkippedFiles(operation, record);
  }
  co_return Status();
}

}  // namespace stripeflow::meta
