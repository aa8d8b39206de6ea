#include "store/index/index_queries.h"

#include <algorithm>
#include <set>

namespace stripeflow::index_queries {
namespace {

// A few milliseconds of work.
constexpr std::size_t kScanPageKeyCount = 4096;
constexpr std::size_t kMinPrunedExtentCount = 16384;
// Of a home's bytes. The other readers of a restart need the neighbouring units at about one time.
constexpr std::uint64_t kPrefetchWindowSize = 1 * kMiB;

template <typename T, typename Visit>
Status ScanAll(IndexSnapshot& snapshot, std::string_view begin, std::string_view end, Visit visit) {
  return ScanValues<T>(snapshot, begin, end, [&](std::string_view key, T value) {
    visit(key, std::move(value));
    return true;
  });
}

template <typename T, typename Visit>
Status ScanKeySpace(IndexSnapshot& snapshot, KeySpace space, Visit visit) {
  return ScanAll<T>(snapshot, MakeKey(space), GetPrefixEnd(MakeKey(space)), visit);
}

Result<FileEntry> GetFileEntry(IndexSnapshot& snapshot, FileId file) {
  SF_ASSIGN_OR_RETURN(auto entry, GetValue<FileEntry>(snapshot, MakeKey(KeySpace::kFile, file)));
  if (entry) return std::move(*entry);
  SF_ASSIGN_OR_RETURN(
      const auto watermark,
      GetValue<FileId>(snapshot, MakeKey(KeySpace::kVariable, Variable::kFileIdWatermark)));
  return FileEntry{.state = {.is_deleted = file < watermark.value_or(0)}};
}

// The records of a deleted file stay in the index until they are purged, so every query hides them.
template <typename T>
Result<std::optional<T>> GetRecord(IndexSnapshot& snapshot, FileId file, const std::string& key) {
  SF_ASSIGN_OR_RETURN(const FileEntry entry, GetFileEntry(snapshot, file));
  if (entry.state.is_deleted) return std::optional<T>();
  return GetValue<T>(snapshot, key);
}

template <typename T, typename... Start>
Result<std::vector<T>> ListRecords(IndexSnapshot& snapshot, FileId file, RecordKind kind,
                                   std::size_t limit, const Start&... start) {
  SF_ASSIGN_OR_RETURN(const FileEntry entry, GetFileEntry(snapshot, file));
  std::vector<T> records;
  if (entry.state.is_deleted || limit == 0) return records;
  SF_RETURN_IF_ERROR(ScanValues<T>(snapshot, MakeRecordKey(file, kind, start...),
                                   GetPrefixEnd(MakeRecordKey(file, kind)),
                                   [&](std::string_view, T record) {
                                     records.push_back(std::move(record));
                                     return records.size() < limit;
                                   }));
  return records;
}

// Returns the disjoint ranges in which a run that overlaps one of `ranges` can start.
std::vector<Extent> GetSearchRanges(const std::vector<Extent>& ranges, std::uint64_t max_run_size) {
  std::vector<Extent> searched;
  if (max_run_size == 0) return searched;
  for (const Extent& range : ranges) {
    const std::uint64_t begin = range.offset - std::min(range.offset, max_run_size - 1);
    if (searched.empty() || begin > searched.back().end()) searched.push_back({begin, 0});
    Extent& last = searched.back();
    last.size = std::max(last.end(), range.end()) - last.offset;
  }
  return searched;
}

bool HasOverlap(const Fragment& fragment, const std::vector<Extent>& ranges) {
  return std::ranges::any_of(fragment.extents, [&](const Extent& extent) {
    auto range = std::ranges::upper_bound(ranges, extent.offset, {}, &Extent::end);
    while (range != ranges.end() && range->size == 0) ++range;
    return range != ranges.end() && range->offset < extent.end();
  });
}

template <typename T, typename Visit>
Status ScanRanges(IndexSnapshot& snapshot, FileId file, RecordKind kind, ServerId home,
                  const std::vector<Extent>& ranges, Visit visit) {
  for (const Extent& range : ranges) {
    SF_RETURN_IF_ERROR(ScanAll<T>(snapshot, MakeRecordKey(file, kind, home, range.offset),
                                  MakeRecordKey(file, kind, home, range.end()), visit));
  }
  return {};
}

// Prefetches the fragments that overlap the aligned window of `ranges`, if they are in one.
Status PrefetchWindow(IndexSnapshot& snapshot, FileId file, ServerId home,
                      const std::vector<Extent>& ranges, std::uint64_t max_run_size) {
  if (ranges.empty() || max_run_size == 0) return {};
  const std::uint64_t offset = ranges.front().offset;
  const Extent window{offset - offset % kPrefetchWindowSize, kPrefetchWindowSize};
  if (ranges.back().end() > window.end() || ranges.back().end() - offset == window.size) return {};
  const Extent range = GetSearchRanges({window}, max_run_size).front();
  return snapshot.Prefetch(MakeRecordKey(file, RecordKind::kFragment, home, range.offset),
                           MakeRecordKey(file, RecordKind::kFragment, home, range.end()));
}

FragmentKey GetKey(const StoredFragment& stored) { return stored.entry.fragment.GetKey(); }

// Visits the fragments that have an alias in `searched`, but not their own key.
template <typename Visit>
Status VisitAliasedFragments(IndexSnapshot& snapshot, FileId file, ServerId home,
                             const std::vector<Extent>& searched, Visit visit) {
  std::set<FragmentKey> keys;
  const auto add_key = [&](std::string_view, const FragmentKey& key) {
    const auto range = std::ranges::upper_bound(searched, key.offset, {}, &Extent::end);
    if (range == searched.end() || range->offset > key.offset) keys.insert(key);
  };
  SF_RETURN_IF_ERROR(
      ScanRanges<FragmentKey>(snapshot, file, RecordKind::kAlias, home, searched, add_key));
  for (const FragmentKey& key : keys) {
    SF_ASSIGN_OR_RETURN(
        auto stored,
        GetValue<StoredFragment>(snapshot, MakeRecordKey(file, RecordKind::kFragment, key)));
    if (!stored) return MakeError(EIO, "index: an alias of file={} has no fragment", file);
    visit(std::move(*stored));
  }
  return {};
}

// Calls `on_added` with the incomplete result after each fragment that it appends to it.
template <typename OnAdded>
Result<RangeSnapshot> CollectFragments(IndexSnapshot& snapshot, FileId file, ServerId home,
                                       const std::vector<Extent>& ranges, OnAdded on_added) {
  SF_ASSIGN_OR_RETURN(FileEntry entry, GetFileEntry(snapshot, file));
  RangeSnapshot found{.state = std::move(entry.state)};
  if (found.state.is_deleted) return found;
  const auto add_fragment = [&](StoredFragment stored) {
    if (!HasOverlap(stored.entry.fragment, ranges)) return;
    found.fragments.push_back(std::move(stored));
    on_added(found);
  };
  SF_RETURN_IF_ERROR(PrefetchWindow(snapshot, file, home, ranges, entry.max_run_size));
  const std::vector<Extent> searched = GetSearchRanges(ranges, entry.max_run_size);
  SF_RETURN_IF_ERROR(ScanRanges<StoredFragment>(
      snapshot, file, RecordKind::kFragment, home, searched,
      [&](std::string_view, StoredFragment stored) { add_fragment(std::move(stored)); }));
  if (entry.has_aliases) {
    SF_RETURN_IF_ERROR(VisitAliasedFragments(snapshot, file, home, searched, add_fragment));
    std::ranges::sort(found.fragments, {}, GetKey);
  }
  return found;
}

// Returns the entry that would move the record with `key` and `value`, if it has data.
Result<std::optional<LogEntry>> MakeMoveEntry(std::string_view key, std::string_view value) {
  const FileId file = ParseFirstKeyPart(key);
  if (ParseRecordKind(key) == RecordKind::kGroup) {
    SF_ASSIGN_OR_RETURN(StoredGroup stored, DecodeValue<StoredGroup>(value));
    return LogEntry{.record = PutGroup{file, std::move(stored.group)}, .source = stored.address};
  }
  if (ParseRecordKind(key) != RecordKind::kFragment) return std::nullopt;
  SF_ASSIGN_OR_RETURN(StoredFragment stored, DecodeValue<StoredFragment>(value));
  if (stored.entry.state != FragmentState::kStored) return std::nullopt;
  return LogEntry{.record = PutFragment{file, std::move(stored.entry)}, .source = stored.address};
}

template <typename Stored>
Result<bool> IsStoredAt(IndexSnapshot& snapshot, const Record& record, const DataAddress& address) {
  SF_ASSIGN_OR_RETURN(const auto stored, GetValue<Stored>(snapshot, MakeDataKey(record)));
  return stored && stored->address == address;
}

}  // namespace

Result<Summary> LoadSummary(IndexSnapshot& snapshot) {
  Summary summary;
  SF_ASSIGN_OR_RETURN(summary.head, GetValue<IndexHead>(snapshot, MakeKey(KeySpace::kHead)));
  SF_RETURN_IF_ERROR(ScanKeySpace<std::uint64_t>(
      snapshot, KeySpace::kVariable, [&](std::string_view key, std::uint64_t value) {
        summary.variables[static_cast<Variable>(ParseFirstKeyPart(key))] = value;
      }));
  SF_RETURN_IF_ERROR(ScanKeySpace<LogPosition>(
      snapshot, KeySpace::kHome, [&](std::string_view key, LogPosition position) {
        summary.member_positions[static_cast<ServerId>(ParseFirstKeyPart(key))] = position;
      }));
  SF_RETURN_IF_ERROR(ScanKeySpace<std::vector<ServerPosition>>(
      snapshot, KeySpace::kPeers, [&](std::string_view, const std::vector<ServerPosition>& block) {
        for (const auto& [server, position] : block) summary.peer_positions[server] = position;
      }));
  SF_RETURN_IF_ERROR(ScanKeySpace<SegmentUsage>(
      snapshot, KeySpace::kSegment,
      [&](std::string_view, const SegmentUsage& usage) { summary.segments.push_back(usage); }));
  return summary;
}

Result<FileState> GetFileState(IndexSnapshot& snapshot, FileId file) {
  SF_ASSIGN_OR_RETURN(FileEntry entry, GetFileEntry(snapshot, file));
  return std::move(entry.state);
}

Result<FileSummary> GetFileSummary(IndexSnapshot& snapshot, FileId file) {
  SF_ASSIGN_OR_RETURN(FileEntry entry, GetFileEntry(snapshot, file));
  return FileSummary{std::move(entry.state), entry.fragment_size};
}

Result<RangeSnapshot> FindFragments(IndexSnapshot& snapshot, FileId file, ServerId home,
                                    const std::vector<Extent>& ranges) {
  return CollectFragments(snapshot, file, home, ranges, [](RangeSnapshot& /*found*/) {});
}

Result<LimitedSnapshot> FindFragmentsWithLimit(IndexSnapshot& snapshot, FileId file, ServerId home,
                                               const std::vector<Extent>& ranges,
                                               std::size_t max_extent_count) {
  std::size_t extent_count = 0;
  const auto count_extents = [&](RangeSnapshot& found) {
    extent_count += found.fragments.back().entry.fragment.extents.size();
    if (extent_count > max_extent_count) found.fragments.pop_back();
  };
  SF_ASSIGN_OR_RETURN(RangeSnapshot found,
                      CollectFragments(snapshot, file, home, ranges, count_extents));
  return LimitedSnapshot{std::move(found), extent_count};
}

Result<RangeSnapshot> FindFragmentsWithPruning(IndexSnapshot& snapshot, FileId file, ServerId home,
                                               const std::vector<Extent>& ranges,
                                               const FragmentPruner& prune) {
  std::size_t kept_count = 0;
  std::size_t added_count = 0;
  return CollectFragments(snapshot, file, home, ranges, [&](RangeSnapshot& found) {
    added_count += found.fragments.back().entry.fragment.extents.size();
    if (added_count < std::max(kept_count, kMinPrunedExtentCount)) return;
    prune(found);
    kept_count = added_count = 0;
    for (const StoredFragment& stored : found.fragments) {
      kept_count += stored.entry.fragment.extents.size();
    }
  });
}

Result<std::optional<StoredFragment>> GetFragment(IndexSnapshot& snapshot, FileId file,
                                                  const FragmentKey& key) {
  return GetRecord<StoredFragment>(snapshot, file, MakeRecordKey(file, RecordKind::kFragment, key));
}

Result<std::optional<StoredGroup>> GetGroup(IndexSnapshot& snapshot, FileId file, GroupId group) {
  return GetRecord<StoredGroup>(snapshot, file, MakeRecordKey(file, RecordKind::kGroup, group));
}

Result<std::vector<FileListing>> ListFiles(IndexSnapshot& snapshot, FileId start, std::size_t limit,
                                           LogPosition min_position) {
  std::vector<FileListing> files;
  if (limit == 0) return files;
  SF_RETURN_IF_ERROR(ScanValues<FileEntry>(
      snapshot, MakeKey(KeySpace::kFile, start), GetPrefixEnd(MakeKey(KeySpace::kFile)),
      [&](std::string_view key, FileEntry entry) {
        if (entry.position >= min_position) {
          files.push_back({ParseFirstKeyPart(key), std::move(entry.state), entry.position});
        }
        return files.size() < limit;
      }));
  return files;
}

Result<std::vector<StoredFragment>> ListFragments(IndexSnapshot& snapshot, FileId file,
                                                  const FragmentKey& start, std::size_t limit) {
  return ListRecords<StoredFragment>(snapshot, file, RecordKind::kFragment, limit, start);
}

Result<std::vector<StoredGroup>> ListGroups(IndexSnapshot& snapshot, FileId file, GroupId start,
                                            std::size_t limit) {
  return ListRecords<StoredGroup>(snapshot, file, RecordKind::kGroup, limit, start);
}

Result<std::vector<StoredMember>> ListMembers(IndexSnapshot& snapshot, FileId file,
                                              const FragmentKey& start, GroupId start_group,
                                              std::size_t limit) {
  return ListRecords<StoredMember>(snapshot, file, RecordKind::kMember, limit, start, start_group);
}

Result<std::vector<LogEntry>> FindLiveEntries(IndexSnapshot& snapshot, const LogBatch& batch) {
  std::vector<LogEntry> live_entries;
  for (std::size_t index = 0; index < batch.addresses.size(); ++index) {
    const LogEntry& entry = batch.header.entries[index];
    const DataAddress& address = batch.addresses[index];
    if (entry.data_size == 0) continue;
    SF_ASSIGN_OR_RETURN(const bool is_live,
                        std::holds_alternative<PutGroup>(entry.record)
                            ? IsStoredAt<StoredGroup>(snapshot, entry.record, address)
                            : IsStoredAt<StoredFragment>(snapshot, entry.record, address));
    if (is_live) live_entries.emplace_back(entry).source = address;
  }
  return live_entries;
}

Result<LiveEntryPage> ScanLiveEntries(IndexSnapshot& snapshot,
                                      const std::set<std::uint64_t>& generations,
                                      const std::string& start_key) {
  LiveEntryPage page{.next_key = std::nullopt};
  Status decoding;
  std::size_t key_count = 0;
  const auto visit = [&](std::string_view key, std::string_view value) {
    if (++key_count > kScanPageKeyCount) {
      page.next_key = key;
      return false;
    }
    Result<std::optional<LogEntry>> entry = MakeMoveEntry(key, value);
    decoding = entry.status();
    if (entry.ok() && *entry && generations.contains((*entry)->source->generation)) {
      page.entries.push_back(std::move(**entry));
    }
    return decoding.ok();
  };
  SF_RETURN_IF_ERROR(snapshot.Scan(start_key, GetPrefixEnd(MakeKey(KeySpace::kRecord)), visit));
  SF_RETURN_IF_ERROR(decoding);
  return page;
}

}  // namespace stripeflow::index_queries
