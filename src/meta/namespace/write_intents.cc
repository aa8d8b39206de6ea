#include "meta/namespace/write_intents.h"

#include <functional>
#include <set>

#include "meta/active_format.h"
#include "meta/locks/session_check.h"
#include "protocol/extended_attribute_messages.h"

namespace stripeflow::meta {
namespace {

constexpr std::uint32_t kPageSize = 512;
// The index has no entry for a file below more directories.
constexpr std::size_t kMaxIndexedDepth = 64;
constexpr std::size_t kMaxCopyCount = 4;  // Of one file, while it has an intent.
constexpr const char* kDeadIntentCause = "its mount has not finished it";

struct IntentRecord {
  SessionId session = 0;  // 0 if it is abandoned.
  std::string index_key;  // Empty without an index entry.
  SF_FIELDS(session, index_key)
};
constexpr Table kIntents{"/stripeflow/intent/"};  // File id, intent id: IntentRecord.

struct IndexRecord {
  FileId file = 0;
  std::uint64_t id = 0;
  FileId parent = 0;
  SF_FIELDS(file, id, parent)
};
// The ids of the directories below the root that lead to the file, and the intent id: IndexRecord.
// The intents below a directory are therefore one range.
constexpr std::string_view kIndexPrefix = "/stripeflow/intent_path/";

// Names the intents of a file, or the index entries below a directory, whose files may have a name
// that the index does not show. The rename of any directory reads them.
struct MovedRange {
  std::string prefix;
  SF_FIELDS(prefix)
};
constexpr std::string_view kMovedRangePrefix = "/stripeflow/intent_moved/";

KeyRange MakePrefixRange(const std::string& prefix, std::uint32_t limit = kPageSize) {
  return {prefix, prefix.substr(0, prefix.size() - 1) + char{'/' + 1}, limit};
}

std::string GetIntentPrefix(FileId file) { return kIntents.GetKey(file) + '/'; }

void WriteMovedRange(Operation& operation, const std::string& prefix) {
  const std::string_view suffix = std::string_view(prefix).substr(prefix.find('/', 1) + 1);
  operation.Write(fmt::format("{}{}", kMovedRangePrefix, suffix), MovedRange{prefix});
}

Task<Result<bool>> HasKeys(KeyValueStore& store, std::string prefix) {
  KeyRange range = MakePrefixRange(prefix, /*limit=*/1);
  SF_CO_ASSIGN_OR_RETURN(const RangeResult first, co_await ReadRange(store, std::move(range)));
  co_return !first.entries.empty();
}

// Returns the parents of the directories in `level` and of their ancestors, for `max_depth` levels.
// It takes one round trip for each level, and watches nothing.
Task<Result<std::map<FileId, FileId>>> ReadParents(Operation& operation, std::set<FileId> level,
                                                   std::size_t max_depth) {
  std::map<FileId, FileId> parents;
  for (std::size_t depth = 0; depth < max_depth && !level.empty(); ++depth) {
    std::erase_if(level, [&](FileId id) { return id <= kRootDirectoryId || parents.contains(id); });
    std::vector<KeyRange> keys;
    keys.reserve(level.size());
    for (const FileId id : level) keys.push_back({kFiles.GetKey(id)});
    SF_CO_RETURN_IF_ERROR(co_await operation.store().Prefetch(std::move(keys)));
    const std::set<FileId> ids = std::exchange(level, {});
    for (const FileId id : ids) {
      SF_CO_ASSIGN_OR_RETURN(const auto directory,
                             co_await ReadValue<FileInfo>(operation.store(), kFiles.GetKey(id)));
      level.insert(parents[id] = directory.value.parent);
    }
  }
  co_return parents;
}

// Returns the start of the index keys below each of `directories` that has some.
Task<Result<std::map<FileId, std::string>>> ReadIndexPrefixes(Operation& operation,
                                                              std::set<FileId> directories) {
  SF_CO_ASSIGN_OR_RETURN(const auto parents,
                         co_await ReadParents(operation, directories, kMaxIndexedDepth));
  std::map<FileId, std::string> prefixes;
  for (const FileId directory : directories) {
    std::string path;
    FileId id = directory;
    for (std::size_t depth = 0; depth < kMaxIndexedDepth && parents.contains(id); ++depth)
      path.insert(0, fmt::format("{:016x}/", std::exchange(id, parents.at(id))));
    if (id == kRootDirectoryId && !path.empty()) prefixes[directory] = path.insert(0, kIndexPrefix);
  }
  co_return prefixes;
}

// Buffers the keys of an intent, and returns its `index_key`. `prefixes` are from
// ReadIndexPrefixes.
std::string WriteIntent(Operation& operation, const IndexRecord& location, SessionId session,
                        const std::map<FileId, std::string>& prefixes) {
  IntentRecord intent{session};
  if (const auto prefix = prefixes.find(location.parent); prefix != prefixes.end()) {
    intent.index_key = fmt::format("{}{:016x}", prefix->second, location.id);
    operation.Write(intent.index_key, location);
  }
  operation.Write(kIntents.GetKey(location.file, location.id), intent);
  return intent.index_key;
}

// Calls `visit` with each page of `range`.
Task<Status> ForEachPage(KeyValueStore& store, KeyRange range,
                         Function<Task<Status>(const std::vector<KeyValue>&)> visit) {
  while (true) {
    SF_CO_ASSIGN_OR_RETURN(const RangeResult page, co_await ReadRange(store, range));
    if (!page.entries.empty()) SF_CO_RETURN_IF_ERROR(co_await visit(page.entries));
    if (!page.has_more) co_return Status();
    range.key = GetNextKey(page.entries.back().key);
  }
}

// What a search has found. A session maps to one of its files.
struct Writers {
  std::map<SessionId, FileId> live_sessions;
  FileId incomplete_file = 0;  // One with a dead intent.
};

// `sessions` is as `Writers::live_sessions`.
Task<Status> AddSessions(Operation& operation, std::map<SessionId, FileId> sessions,
                         Writers& writers) {
  std::vector<KeyRange> keys;
  keys.reserve(sessions.size());
  for (const auto& entry : sessions) keys.push_back({kSessions.GetKey(entry.first)});
  SF_CO_RETURN_IF_ERROR(co_await operation.store().Prefetch(std::move(keys)));
  for (const auto& [id, file] : sessions) {
    SF_CO_ASSIGN_OR_RETURN(const auto session,
                           co_await ReadValue<Marker>(operation.store(), kSessions.GetKey(id)));
    (session.exists() ? writers.live_sessions[id] : writers.incomplete_file) = file;
  }
  co_return Status();
}

Task<Status> AddIntents(Operation& operation, Writers& writers, const std::vector<KeyValue>& page) {
  std::map<SessionId, FileId> sessions;
  for (const KeyValue& entry : page) {
    SF_CO_ASSIGN_OR_RETURN(const IntentRecord intent, DecodeValue<IntentRecord>(entry));
    sessions[intent.session] = kIntents.ParseId(entry.key);
  }
  co_return co_await AddSessions(operation, std::move(sessions), writers);
}

// Returns those of `directories` that are `ancestor` or below it.
Task<Result<std::set<FileId>>> SelectDirectoriesBelow(Operation& operation, FileId ancestor,
                                                      std::set<FileId> directories) {
  SF_CO_ASSIGN_OR_RETURN(const auto parents,
                         co_await ReadParents(operation, directories, SIZE_MAX));
  std::erase_if(directories, [&](FileId id) {
    // The levels are from different revisions, so they can form a cycle.
    for (std::size_t depth = 0; depth < parents.size() && id != ancestor && parents.contains(id);
         ++depth)
      id = parents.at(id);
    return id != ancestor;
  });
  co_return directories;
}

Task<Status> FindLinkBelow(Operation& operation, FileId directory, bool& is_found,
                           const std::vector<KeyValue>& page) {
  std::set<FileId> parents;
  for (const KeyValue& entry : page) parents.insert(kLinks.ParseId(entry.key, 1));
  SF_CO_ASSIGN_OR_RETURN(parents, co_await SelectDirectoriesBelow(operation, directory, parents));
  is_found |= !parents.empty();
  co_return Status();
}

// Returns those of `files` that have a name below `directory`.
Task<Result<std::set<FileId>>> SelectFilesBelow(Operation& operation, FileId directory,
                                                std::map<FileId, FileInfo> files) {
  std::set<FileId> parents;
  for (const auto& entry : files) parents.insert(entry.second.parent);
  SF_CO_ASSIGN_OR_RETURN(parents, co_await SelectDirectoriesBelow(operation, directory, parents));
  std::set<FileId> ids;
  for (const auto& [id, file] : files) {
    bool is_found = parents.contains(file.parent);
    if (!is_found && file.other_link_count != 0) {
      auto search = ForEachPage(
          operation.store(), kLinks.GetChildRange(id, kPageSize),
          std::bind_front(FindLinkBelow, std::ref(operation), directory, std::ref(is_found)));
      SF_CO_RETURN_IF_ERROR(co_await search);
    }
    if (is_found) ids.insert(id);
  }
  co_return ids;
}

// `entry` is an intent or an index entry.
Result<std::string> GetIntentKey(const KeyValue& entry) {
  if (entry.key.starts_with(kIntents.prefix)) return entry.key;
  SF_ASSIGN_OR_RETURN(const IndexRecord location, DecodeValue<IndexRecord>(entry));
  return kIntents.GetKey(location.file, location.id);
}

// `page` has intents or index entries. The current names of their files decide which count.
Task<Status> AddIntentsBelow(Operation& operation, FileId directory, Writers& writers,
                             const std::vector<KeyValue>& page) {
  std::vector<std::string> intent_keys;
  std::vector<KeyRange> keys;
  for (const KeyValue& entry : page) {
    SF_CO_ASSIGN_OR_RETURN(intent_keys.emplace_back(), GetIntentKey(entry));
    keys.push_back({intent_keys.back()});
    keys.push_back({kFiles.GetKey(kIntents.ParseId(intent_keys.back()))});
  }
  SnapshotStore& store = operation.store();
  SF_CO_RETURN_IF_ERROR(co_await store.Prefetch(std::move(keys)));
  std::vector<std::pair<SessionId, FileId>> intents;
  std::map<FileId, FileInfo> files;
  for (const std::string& key : intent_keys) {
    const FileId id = kIntents.ParseId(key);
    SF_CO_ASSIGN_OR_RETURN(const auto intent, co_await ReadValue<IntentRecord>(store, key));
    if (!intent.exists()) continue;
    SF_CO_ASSIGN_OR_RETURN(auto file, co_await ReadValue<FileInfo>(store, kFiles.GetKey(id)));
    intents.emplace_back(intent.value.session, id);
    files[id] = std::move(file.value);
  }
  SF_CO_ASSIGN_OR_RETURN(const std::set<FileId> ids,
                         co_await SelectFilesBelow(operation, directory, std::move(files)));
  std::map<SessionId, FileId> sessions;
  for (const auto& [session, id] : intents) {
    if (ids.contains(id)) sessions[session] = id;
  }
  co_return co_await AddSessions(operation, std::move(sessions), writers);
}

Task<Status> AddRangeBelow(Operation& operation, FileId directory, Writers& writers,
                           const std::string& prefix) {
  return ForEachPage(
      operation.store(), MakePrefixRange(prefix),
      std::bind_front(AddIntentsBelow, std::ref(operation), directory, std::ref(writers)));
}

Task<Status> AddMovedRangesBelow(Operation& operation, FileId directory, Writers& writers,
                                 const std::vector<KeyValue>& page) {
  // Most ranges have at most one key, so they are read together.
  std::vector<std::string> prefixes;
  Transaction read;
  for (const KeyValue& entry : page) {
    SF_CO_ASSIGN_OR_RETURN(const MovedRange range, DecodeValue<MovedRange>(entry));
    prefixes.push_back(range.prefix);
    read.reads.push_back(MakePrefixRange(range.prefix, /*limit=*/2));
  }
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result,
                         co_await operation.store().Execute(std::move(read)));
  std::vector<KeyValue> entries;
  for (std::size_t index = 0; index < prefixes.size(); ++index) {
    const RangeResult& range = result.ranges[index];
    if (range.has_more) {
      SF_CO_RETURN_IF_ERROR(co_await AddRangeBelow(operation, directory, writers, prefixes[index]));
    } else {
      entries.insert(entries.end(), range.entries.begin(), range.entries.end());
    }
  }
  co_return co_await AddIntentsBelow(operation, directory, writers, entries);
}

// Returns an empty string if `directory` is too deep for the index.
Task<Result<std::string>> ReadIndexPrefix(Operation& operation, FileId directory) {
  std::set<FileId> directories = {directory};
  SF_CO_ASSIGN_OR_RETURN(auto prefixes,
                         co_await ReadIndexPrefixes(operation, std::move(directories)));
  co_return prefixes[directory];
}

bool MayHaveIntents(const FileInfo& file) {
  return file.type == FileType::kRegular && file.user_attribute_version != 0;
}

Task<Result<Writers>> FindWriters(Operation& operation, const FileInfo& file) {
  Writers writers;
  if (MayHaveIntents(file)) {
    auto search = ForEachPage(operation.store(), kIntents.GetChildRange(file.id, kPageSize),
                              std::bind_front(AddIntents, std::ref(operation), std::ref(writers)));
    SF_CO_RETURN_IF_ERROR(co_await search);
  } else if (file.type == FileType::kDirectory) {
    SF_CO_ASSIGN_OR_RETURN(const std::string prefix, co_await ReadIndexPrefix(operation, file.id));
    if (!prefix.empty())
      SF_CO_RETURN_IF_ERROR(co_await AddRangeBelow(operation, file.id, writers, prefix));
    auto search = ForEachPage(
        operation.store(), MakePrefixRange(std::string(kMovedRangePrefix)),
        std::bind_front(AddMovedRangesBelow, std::ref(operation), file.id, std::ref(writers)));
    SF_CO_RETURN_IF_ERROR(co_await search);
  }
  co_return writers;
}

// Returns whether `request` may add intents. A delayed copy must not bring a removed one back.
Task<Result<bool>> AdmitAdditions(SpaceLimiter& space, Operation& operation,
                                  const UpdateWriteIntentsRequest& request) {
  if (request.session == 0) co_return false;
  const std::string key = kSessions.GetKey(request.session);
  SF_CO_ASSIGN_OR_RETURN(auto session, co_await operation.Read<SessionRecord>(key));
  if (!session.exists()) co_return MakeSessionLostError(request.session);
  if (request.sequence <= session.value.last_lock_sequence) co_return false;
  session.value.last_lock_sequence = request.sequence;
  operation.Write(key, session.value);
  // They are stored for as long as renames work.
  co_return space.CheckFreeSpace(WriteClass::kChange).ok();
}

// Deletes each unchanged key of `page` for which the range that `get_required_range` returns is
// empty.
Task<Status> DeleteUnreferencedKeys(KeyValueStore& store,
                                    Result<KeyRange> (*get_required_range)(const KeyValue&),
                                    const std::vector<KeyValue>& page) {
  Transaction read;
  for (const KeyValue& entry : page) {
    SF_CO_ASSIGN_OR_RETURN(read.reads.emplace_back(), get_required_range(entry));
  }
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await store.Execute(std::move(read)));
  Operation operation(store, /*is_retry=*/false);
  for (std::size_t index = 0; index < page.size(); ++index) {
    if (!result.ranges[index].entries.empty()) continue;
    operation.Watch(page[index].key, page[index].revision);
    operation.Delete(page[index].key);
  }
  if (!operation.transaction().has_writes()) co_return Status();
  const Result<Revision> revision = co_await operation.Commit();
  co_return IsConflict(revision.status()) ? Status() : revision.status();
}

Result<KeyRange> GetFileKeyOfIntent(const KeyValue& entry) {
  return KeyRange{kFiles.GetKey(kIntents.ParseId(entry.key))};
}

Result<KeyRange> GetIntentKeyOfIndexEntry(const KeyValue& entry) {
  SF_ASSIGN_OR_RETURN(std::string key, GetIntentKey(entry));
  return KeyRange{std::move(key)};
}

Result<KeyRange> GetFirstKeyOfMovedRange(const KeyValue& entry) {
  SF_ASSIGN_OR_RETURN(const MovedRange range, DecodeValue<MovedRange>(entry));
  return MakePrefixRange(range.prefix, /*limit=*/1);
}

}  // namespace

bool WriterProbes::NeedsAnswer(SessionId session) {
  if (!has_polled_) entries_.try_emplace(session);
  const auto entry = entries_.find(session);
  const bool needs_answer = entry != entries_.end() && !entry->second.is_answered;
  is_waiting_ |= needs_answer;
  return needs_answer;
}

Task<Status> WriterProbes::Poll(KeyValueStore& store) {
  has_polled_ = true;
  is_waiting_ = false;
  std::vector<Task<Status>> polls;
  for (auto& [session, entry] : entries_) {
    if (!entry.is_answered) polls.push_back(PollSession(store, session, entry));
  }
  co_return co_await WhenAllSucceed(std::move(polls));
}

Task<Status> WriterProbes::PollSession(KeyValueStore& store, SessionId session, Entry& entry) {
  SF_CO_ASSIGN_OR_RETURN(entry.is_answered, co_await PollProbe(store, session, entry.probe));
  co_return Status();
}

Task<Result<UpdateWriteIntentsReply>> UpdateWriteIntents(SpaceLimiter& space, Operation& operation,
                                                         const UpdateWriteIntentsRequest& request) {
  if (request.changes.size() > UpdateWriteIntentsRequest::kMaxChangeCount) {
    co_return MakeError(EINVAL, "change_count={} exceeds {}", request.changes.size(),
                        UpdateWriteIntentsRequest::kMaxChangeCount);
  }
  std::vector<KeyRange> keys = {{kActiveFormatKey}, {kSessions.GetKey(request.session)}};
  std::map<std::uint64_t, WriteIntentChange> last_changes;
  std::set<std::uint64_t> added_ids;
  for (const WriteIntentChange& change : request.changes) {
    if (change.action > WriteIntentAction::kAbandon)
      co_return MakeError(EINVAL, "unknown action={}", static_cast<int>(change.action));
    last_changes[change.id] = change;
    keys.push_back({kIntents.GetKey(change.file, change.id)});
    if (change.action != WriteIntentAction::kAdd) continue;
    added_ids.insert(change.id);
    keys.push_back({kFiles.GetKey(change.file)});
  }
  SF_CO_RETURN_IF_ERROR(co_await operation.store().Prefetch(std::move(keys)));
  SF_CO_RETURN_IF_ERROR(
      co_await CheckFormatIsActive(operation, UpdateWriteIntentsRequest::kFormatVersion));
  SF_CO_ASSIGN_OR_RETURN(const bool may_add, co_await AdmitAdditions(space, operation, request));

  UpdateWriteIntentsReply reply;
  std::vector<IndexRecord> additions;
  std::set<FileId> directories;
  for (const auto& [id, change] : last_changes) {
    std::string key = kIntents.GetKey(change.file, id);
    SF_CO_ASSIGN_OR_RETURN(auto intent, co_await operation.Read<IntentRecord>(key));
    // The intent has moved to the copy that has replaced its file.
    FileId file_id = change.file;
    for (std::size_t count = 0;
         count < kMaxCopyCount && !intent.exists() && !added_ids.contains(id); ++count) {
      SF_CO_ASSIGN_OR_RETURN(const auto copy,
                             co_await operation.Read<FileId>(kMigratedFiles.GetKey(file_id)));
      if (!copy.exists()) break;
      file_id = copy.value;
      key = kIntents.GetKey(file_id, id);
      SF_CO_ASSIGN_OR_RETURN(intent, co_await operation.Read<IntentRecord>(key));
    }
    if (change.action == WriteIntentAction::kRemove) {
      if (intent.exists()) operation.Delete(key);
      if (!intent.value.index_key.empty()) operation.Delete(intent.value.index_key);
    } else if (intent.exists()) {
      reply.existing_ids.push_back(id);
      intent.value.session = 0;
      if (change.action == WriteIntentAction::kAbandon) operation.Write(key, intent.value);
    } else if (may_add && added_ids.contains(id)) {
      SF_CO_ASSIGN_OR_RETURN(auto file,
                             co_await operation.Read<FileInfo>(kFiles.GetKey(change.file)));
      if (!file.exists() || file.value.type != FileType::kRegular) continue;
      if (file.value.other_link_count != 0) continue;  // The index has only one of its directories.
      reply.existing_ids.push_back(id);
      additions.push_back({change.file, id, file.value.parent});
      directories.insert(file.value.parent);
      if (MayHaveIntents(file.value)) continue;
      ++file.value.user_attribute_version;
      operation.Write(kFiles.GetKey(change.file), file.value);
    }
  }
  SF_CO_ASSIGN_OR_RETURN(const auto prefixes,
                         co_await ReadIndexPrefixes(operation, std::move(directories)));
  for (const IndexRecord& location : additions) {
    // Without an index entry, the rename of a directory would miss it.
    if (location.parent > kRootDirectoryId && !prefixes.contains(location.parent)) {
      std::erase(reply.existing_ids, location.id);
      continue;
    }
    const bool is_live = last_changes.at(location.id).action == WriteIntentAction::kAdd;
    WriteIntent(operation, location, is_live ? request.session : 0, prefixes);
  }
  if (operation.transaction().has_writes()) {
    SF_CO_RETURN_IF_ERROR(space.CheckFreeSpace(WriteClass::kEssential));
    space.NoteWrites(operation.transaction());
  }
  co_return reply;
}

Task<Status> CheckWriteIntents(Operation& operation, const FileInfo& file, WriterProbes& probes) {
  SF_CO_ASSIGN_OR_RETURN(Writers writers, co_await FindWriters(operation, file));
  // A mount removes its intents before it closes its session, which may have ended after their
  // read.
  if (writers.incomplete_file != 0) {
    SF_CO_ASSIGN_OR_RETURN(writers, co_await FindWriters(operation, file));
  }
  if (writers.incomplete_file != 0)
    co_return MakeFailedWriteError(writers.incomplete_file, kDeadIntentCause);
  Status status;
  for (const auto& [session, written_file] : writers.live_sessions) {
    if (!probes.NeedsAnswer(session)) continue;
    status = MakeError(kMetaUnavailableError, "a mount with buffered writes to file={} is silent",
                       written_file);
  }
  co_return status;
}

Task<Result<std::optional<std::string>>> DescribeDeadWriteIntent(Operation& operation,
                                                                 const FileInfo& file) {
  std::optional<std::string> cause;
  if (!MayHaveIntents(file)) co_return cause;
  SF_CO_ASSIGN_OR_RETURN(const Writers writers, co_await FindWriters(operation, file));
  if (writers.incomplete_file != 0) cause = kDeadIntentCause;
  co_return cause;
}

Task<Result<bool>> ClearWriteIntents(Operation& operation, const FileInfo& file) {
  if (!MayHaveIntents(file)) co_return false;
  // The deletion of a range cannot share a transaction with other calls.
  const KeyRange range = kIntents.GetChildRange(file.id, 1);
  SF_CO_ASSIGN_OR_RETURN(const RangeResult first, co_await ReadRange(operation.store(), range));
  if (first.entries.empty()) co_return false;
  operation.transaction().deletions.push_back(kIntents.GetChildRange(file.id));
  co_return true;
}

Task<Status> MoveWriteIntents(Operation& operation, const FileInfo& file, FileId id,
                              FileId parent) {
  if (!MayHaveIntents(file)) co_return Status();
  const KeyRange range = kIntents.GetChildRange(file.id, kPageSize);
  SF_CO_ASSIGN_OR_RETURN(const RangeResult page, co_await ReadRange(operation.store(), range));
  if (page.entries.empty()) co_return Status();
  std::set<FileId> directories = {parent};
  SF_CO_ASSIGN_OR_RETURN(const auto prefixes,
                         co_await ReadIndexPrefixes(operation, std::move(directories)));
  for (const KeyValue& entry : page.entries) {
    SF_CO_ASSIGN_OR_RETURN(const IntentRecord intent, DecodeValue<IntentRecord>(entry));
    const IndexRecord location{id, kIntents.ParseId(entry.key, 1), parent};
    operation.Watch(entry.key, entry.revision);
    if (id != file.id) operation.Delete(entry.key);
    const std::string index_key = WriteIntent(operation, location, intent.session, prefixes);
    if (!intent.index_key.empty() && intent.index_key != index_key)
      operation.Delete(intent.index_key);
  }
  const bool is_too_deep = parent > kRootDirectoryId && !prefixes.contains(parent);
  if (page.has_more || is_too_deep || file.other_link_count != 0)
    WriteMovedRange(operation, GetIntentPrefix(id));
  // One transaction has no room for further intents, so the copy counts as incomplete.
  if (page.has_more && id != file.id) WriteIntent(operation, {id, id, parent}, 0, prefixes);
  co_return Status();
}

Task<Status> RecordUnindexedName(Operation& operation, const FileInfo& file) {
  std::string prefix;
  if (MayHaveIntents(file)) {
    prefix = GetIntentPrefix(file.id);
  } else if (file.type == FileType::kDirectory) {
    SF_CO_ASSIGN_OR_RETURN(prefix, co_await ReadIndexPrefix(operation, file.id));
  }
  if (prefix.empty()) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(const bool has_intents, co_await HasKeys(operation.store(), prefix));
  if (has_intents) WriteMovedRange(operation, prefix);
  co_return Status();
}

Task<Status> DeleteObsoleteWriteIntents(KeyValueStore& store) {
  auto intents =
      ForEachPage(store, kIntents.GetRange(0, kPageSize),
                  std::bind_front(DeleteUnreferencedKeys, std::ref(store), GetFileKeyOfIntent));
  SF_CO_RETURN_IF_ERROR(co_await intents);
  auto index = ForEachPage(
      store, MakePrefixRange(std::string(kIndexPrefix)),
      std::bind_front(DeleteUnreferencedKeys, std::ref(store), GetIntentKeyOfIndexEntry));
  SF_CO_RETURN_IF_ERROR(co_await index);
  auto moved_ranges = ForEachPage(
      store, MakePrefixRange(std::string(kMovedRangePrefix)),
      std::bind_front(DeleteUnreferencedKeys, std::ref(store), GetFirstKeyOfMovedRange));
  co_return co_await moved_ranges;
}

}  // namespace stripeflow::meta
