#include "store/index/index_updater.h"

#include <algorithm>

namespace stripeflow {
namespace {

constexpr std::size_t kFileCacheSize = 4 * kMiB;
// The memory of a cached file, beyond its encoded size.
constexpr std::size_t kCachedFileOverhead = 224;

// 0 unless the data is on this server.
std::int64_t GetCharge(const StoredFragment& stored) {
  return stored.entry.state == FragmentState::kStored ? GetCharge(stored.entry.fragment) : 0;
}
std::int64_t GetCharge(const StoredGroup& stored) { return GetCharge(stored.group); }

bool CanReplace(FragmentState next, FragmentState current) {
  return next == FragmentState::kStored || current == FragmentState::kMissing || next == current;
}

std::string MakeAliasKey(FileId file, const FragmentKey& key, const Extent& run) {
  return MakeRecordKey(file, RecordKind::kAlias, key.home, run.offset, key);
}

std::string MakeMemberKey(FileId file, GroupId group, const GroupMember& member) {
  return MakeRecordKey(file, RecordKind::kMember, member.fragment.GetKey(), group);
}

template <typename T>
std::vector<T> TakeDistinct(std::vector<T>& source) {
  std::vector<T> values = std::exchange(source, {});
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
  return values;
}

template <typename T>
concept FileRecord = requires(T record) {
  record.file;
};

}  // namespace

IndexUpdater::IndexUpdater(Index& index, const index_queries::Summary& summary)
    : index_(index),
      member_positions_(summary.member_positions),
      peer_positions_(summary.peer_positions) {
  const auto watermark = summary.variables.find(Variable::kFileIdWatermark);
  if (watermark != summary.variables.end()) watermark_ = watermark->second;
  for (const SegmentUsage& usage : summary.segments) segments_[usage.segment] = usage;
}

template <typename Update>
Result<IndexChanges> IndexUpdater::RunUpdate(Update update) {
  {
    const std::unique_ptr<IndexSnapshot> snapshot = index_.TakeSnapshot();
    snapshot_ = snapshot.get();
    SF_RETURN_IF_ERROR(update());
  }
  SaveChangedState();
  if (!writes_.empty()) SF_RETURN_IF_ERROR(index_.Write(writes_));
  return FinishUpdate();
}

void IndexUpdater::SaveChangedState() {
  for (const FileId file : TakeDistinct(changed_files_)) SaveFile(file);
  for (const std::uint32_t segment : TakeDistinct(changed_segments_)) {
    Save(MakeKey(KeySpace::kSegment, segment), segments_[segment]);
    changes_.segments.push_back(segments_[segment]);
  }
  for (const auto& [home, position] : changes_.member_positions) {
    Save(MakeKey(KeySpace::kHome, home), position);
  }
  for (const ServerId block : TakeDistinct(changed_peer_blocks_)) SavePeerBlock(block);
}

IndexChanges IndexUpdater::FinishUpdate() {
  writes_.clear();
  progress_ = {};
  if (cached_size_ > kFileCacheSize) {
    files_.clear();
    cached_size_ = 0;
  }
  changes_.needs_purge =
      !has_loaded_purge_files_ || !purge_files_.empty() || swept_file_ < watermark_;
  return std::exchange(changes_, {});
}

template <typename T>
Result<std::optional<T>> IndexUpdater::Load(const std::string& key) {
  const auto written = writes_.find(key);
  if (written != writes_.end()) return DecodeOptionalValue<T>(written->second);
  return GetValue<T>(*snapshot_, key);
}

template <typename T>
void IndexUpdater::Save(std::string key, const T& value) {
  writes_.insert_or_assign(std::move(key), EncodeValue(value));
}

Result<IndexUpdater::CachedFile*> IndexUpdater::LoadFile(FileId file) {
  const auto cached = files_.find(file);
  if (cached != files_.end()) return &cached->second;
  SF_ASSIGN_OR_RETURN(const auto bytes, snapshot_->Get(MakeKey(KeySpace::kFile, file)));
  SF_ASSIGN_OR_RETURN(auto entry, DecodeOptionalValue<FileEntry>(bytes));
  CachedFile& loaded = files_[file];
  loaded = entry ? CachedFile{std::move(*entry), bytes->size()}
                 : CachedFile{.unused_offset = 0, .versions = {.max_forgotten = 0}};
  cached_size_ += kCachedFileOverhead + loaded.encoded_size;
  return &loaded;
}

void IndexUpdater::SaveFile(FileId file) {
  CachedFile& cached = files_.at(file);
  if (cached.entry.state.is_deleted && file < watermark_) {
    writes_[MakeKey(KeySpace::kFile, file)].reset();
    return;
  }
  std::string value = EncodeValue(cached.entry);
  cached_size_ += value.size() - std::exchange(cached.encoded_size, value.size());
  writes_.insert_or_assign(MakeKey(KeySpace::kFile, file), std::move(value));
}

void IndexUpdater::SavePeerBlock(ServerId block) {
  std::vector<ServerPosition> positions;
  for (auto entry = peer_positions_.lower_bound(block * kPeerBlockSize);
       entry != peer_positions_.end() && entry->first / kPeerBlockSize == block; ++entry) {
    positions.push_back({entry->first, entry->second});
  }
  Save(MakeKey(KeySpace::kPeers, block), positions);
}

void IndexUpdater::AddUsage(const DataAddress& address, std::int64_t charge) {
  if (charge == 0) return;
  segments_[address.segment].live_size += charge;
  changed_segments_.push_back(address.segment);
}

Result<IndexChanges> IndexUpdater::Apply(const std::vector<LogBatch>& batches) {
  return RunUpdate([&] { return ApplyBatches(batches); });
}

std::optional<Result<IndexChanges>> IndexUpdater::TryApply(const std::vector<LogBatch>& batches) {
  const std::unique_ptr<IndexSnapshot> snapshot = index_.TakeNonBlockingSnapshot();
  if (!snapshot) return std::nullopt;
  snapshot_ = snapshot.get();
  const Status status = ApplyBatches(batches);
  if (status.code() == EWOULDBLOCK) return std::nullopt;
  if (!status.ok()) return status;
  SaveChangedState();
  if (!index_.TryWrite(writes_)) return std::nullopt;
  return FinishUpdate();
}

Result<IndexChanges> IndexUpdater::ApplyUnlogged(const Record& record, LogPosition position) {
  return RunUpdate([&]() -> Status {
    // Position 0 stands for a file without an entry.
    SF_RETURN_IF_ERROR(ApplyEntry({record}, {}, std::max<LogPosition>(position, 1)));
    const auto* update = std::get_if<UpdateFile>(&record);
    if (update != nullptr && changes_.outcomes.back().ok()) changed_files_.push_back(update->file);
    return {};
  });
}

Status IndexUpdater::ApplyBatches(const std::vector<LogBatch>& batches) {
  for (; progress_.batch_index < batches.size(); progress_ = {progress_.batch_index + 1}) {
    SF_RETURN_IF_ERROR(ApplyBatch(batches[progress_.batch_index]));
  }
  return {};
}

Status IndexUpdater::ApplyBatch(const LogBatch& batch) {
  const BatchHeader& header = batch.header;
  if (!std::exchange(progress_.is_batch_started, true) && header.start.offset == 0) {
    SegmentUsage& usage = segments_[header.start.segment];
    if (usage.live_size != 0) {
      return MakeError(kIndexDamagedError, "index: the log reuses segment={} with live_size={}",
                       usage.segment, usage.live_size);
    }
    usage = {header.start.segment, header.start.generation};
    changed_segments_.push_back(usage.segment);
  }
  for (std::size_t& index = progress_.entry_index; index < header.entries.size(); ++index) {
    SF_RETURN_IF_ERROR(
        ApplyEntry(header.entries[index], batch.addresses[index], header.position()));
  }
  ReportWriteTimes(header.entries);
  Save(MakeKey(KeySpace::kHead), IndexHead{header.log_id, header.next});
  changes_.cursor = header.next;
  return {};
}

// Runs after the whole batch, so that each update learns of the times that are durable with it.
void IndexUpdater::ReportWriteTimes(const std::vector<LogEntry>& entries) {
  auto outcome = changes_.outcomes.end() - std::ssize(entries);
  for (const LogEntry& entry : entries) {
    Result<Commit>& commit = *outcome++;
    const auto* update = std::get_if<UpdateFile>(&entry.record);
    if (update != nullptr && commit.ok() && files_.contains(update->file))
      commit->write_time_ns = files_.at(update->file).entry.state.GetWriteTime();
  }
}

Status IndexUpdater::ApplyEntry(const LogEntry& entry, const DataAddress& address,
                                LogPosition position) {
  Result<Commit> outcome = Commit{position};
  const auto apply = [&]<typename T>(const T& record) -> Status {
    if constexpr (FileRecord<T>) {
      SF_ASSIGN_OR_RETURN(CachedFile* const file, LoadFile(record.file));
      bool has_entry = file->entry.position != 0;
      if (std::is_same_v<T, RecreateFile> && record.file < watermark_) {
        SF_ASSIGN_OR_RETURN(const auto purge,
                            Load<std::string>(MakeKey(KeySpace::kPurge, record.file)));
        if (purge) {
          outcome = MakeError(EAGAIN, "the records of file={} are being removed", record.file);
          return {};
        }
        // The cache outlasts the tombstone.
        if (file->entry.state.is_deleted) file->entry = {};
        has_entry = true;
      }
      if (file->entry.state.is_deleted || (!has_entry && record.file < watermark_)) {
        outcome = MakeError(ESTALE, "file={} is deleted", record.file);
        return {};
      }
      SF_RETURN_IF_ERROR(ApplyRecord(record, address, *file));
      if (std::exchange(file->entry.position, position) != position)
        changed_files_.push_back(record.file);
      outcome->truncate_revision = file->entry.state.GetTruncateRevision();
      outcome->is_sealed = file->entry.state.migration.IsSealed();
    } else if constexpr (std::is_same_v<T, PutPeerPositions>) {
      for (const ServerPosition& peer : record.positions) {
        LogPosition& highest = peer_positions_[peer.server];
        if (peer.position <= highest) continue;
        highest = peer.position;
        changes_.peer_positions.push_back(peer);
        changed_peer_blocks_.push_back(peer.server / kPeerBlockSize);
      }
    } else {
      Save(MakeKey(KeySpace::kVariable, record.variable), record.value);
      changes_.variables[record.variable] = record.value;
      if (record.variable == Variable::kFileIdWatermark) watermark_ = record.value;
    }
    return {};
  };
  if (!entry.source) {
    SF_RETURN_IF_ERROR(std::visit(apply, entry.record));
  } else if (std::holds_alternative<PutGroup>(entry.record)) {
    SF_RETURN_IF_ERROR(MoveData<StoredGroup>(entry, address));
  } else {
    SF_RETURN_IF_ERROR(MoveData<StoredFragment>(entry, address));
  }
  changes_.outcomes.push_back(std::move(outcome));
  return {};
}

template <typename Stored>
Status IndexUpdater::MoveData(const LogEntry& entry, const DataAddress& address) {
  std::string key = MakeDataKey(entry.record);
  SF_ASSIGN_OR_RETURN(std::optional<Stored> stored, Load<Stored>(key));
  if (!stored || stored->address != *entry.source) return {};
  AddUsage(stored->address, -GetCharge(*stored));
  AddUsage(address, GetCharge(*stored));
  stored->address = address;
  Save(std::move(key), *stored);
  return {};
}

Status IndexUpdater::ApplyRecord(const PutFragment& record, const DataAddress& address,
                                 CachedFile& file) {
  const FragmentKey key = record.entry.fragment.GetKey();
  std::string index_key = MakeRecordKey(record.file, RecordKind::kFragment, key);
  const bool may_be_stored = recent_keys_.TestAndAdd(record.file, file.versions, key);
  if (key.offset >= file.unused_offset) {
    file.unused_offset = key.offset + 1;
  } else if (may_be_stored) {
    SF_ASSIGN_OR_RETURN(const auto current, Load<StoredFragment>(index_key));
    if (current && !CanReplace(record.entry.state, current->entry.state)) return {};
    if (current) RemoveFragment(record.file, *current);
  }
  SF_CHECK((record.entry.state == FragmentState::kStored) == (address.size != 0));  // I15
  const StoredFragment stored{record.entry, address.size != 0 ? address : DataAddress{}};
  Save(std::move(index_key), stored);
  AddUsage(address, GetCharge(stored));
  if (file.entry.fragment_size) *file.entry.fragment_size += record.entry.fragment.GetSize();
  for (const Extent& run : SplitIntoRuns(record.entry.fragment)) {
    const bool is_alias = run.offset != key.offset;
    if (is_alias) Save(MakeAliasKey(record.file, key, run), key);
    file.entry.max_run_size = std::max(file.entry.max_run_size, run.size);
    file.entry.has_aliases |= is_alias;
  }
  return {};
}

Status IndexUpdater::ApplyRecord(const PutGroup& record, const DataAddress& address,
                                 CachedFile& /*file*/) {
  const ParityGroup& group = record.group;
  SF_RETURN_IF_ERROR(RemoveGroup(record.file, group.id));
  Save(MakeRecordKey(record.file, RecordKind::kGroup, group.id), StoredGroup{group, address});
  for (const GroupMember& member : group.members) {
    Save(MakeMemberKey(record.file, group.id, member), StoredMember{group.id, member});
    LogPosition& position =
        changes_
            .incarnation_positions[{member.fragment.home, GetIncarnation(member.home_position)}];
    position = std::max(position, member.home_position);
    LogPosition& highest = member_positions_[member.fragment.home];
    if (member.home_position > highest) {
      highest = changes_.member_positions[member.fragment.home] = member.home_position;
    }
  }
  AddUsage(address, GetCharge(group));
  return {};
}

Status IndexUpdater::ApplyRecord(const UpdateFile& record, const DataAddress& /*address*/,
                                 CachedFile& file) {
  file.entry.state.Merge(record.update);
  // Most servers of a small file have no entry for it, and so no record.
  if (file.entry.state.is_deleted && file.entry.position != 0) {
    Save(MakeKey(KeySpace::kPurge, record.file), MakeKey(KeySpace::kRecord, record.file));
    purge_files_.insert(record.file);
  }
  return {};
}

Status IndexUpdater::ApplyRecord(const RecreateFile& record, const DataAddress& address,
                                 CachedFile& file) {
  return ApplyRecord(UpdateFile{record.file, record.update}, address, file);
}

Status IndexUpdater::ApplyRecord(const FreeFragment& record, const DataAddress& /*address*/,
                                 CachedFile& /*file*/) {
  SF_ASSIGN_OR_RETURN(const auto stored, Load<StoredFragment>(MakeRecordKey(
                                             record.file, RecordKind::kFragment, record.key)));
  if (stored) RemoveFragment(record.file, *stored);
  return {};
}

Status IndexUpdater::ApplyRecord(const FreeGroup& record, const DataAddress& /*address*/,
                                 CachedFile& /*file*/) {
  return RemoveGroup(record.file, record.group);
}

void IndexUpdater::RemoveFragment(FileId file, const StoredFragment& stored) {
  const FragmentKey key = stored.entry.fragment.GetKey();
  writes_[MakeRecordKey(file, RecordKind::kFragment, key)].reset();
  for (const Extent& run : SplitIntoRuns(stored.entry.fragment)) {
    if (run.offset != key.offset) writes_[MakeAliasKey(file, key, run)].reset();
  }
  AddUsage(stored.address, -GetCharge(stored));
  std::optional<std::uint64_t>& fragment_size = files_.at(file).entry.fragment_size;
  if (fragment_size) *fragment_size -= stored.entry.fragment.GetSize();
}

Status IndexUpdater::RemoveGroup(FileId file, GroupId group) {
  const std::string key = MakeRecordKey(file, RecordKind::kGroup, group);
  SF_ASSIGN_OR_RETURN(const auto stored, Load<StoredGroup>(key));
  if (!stored) return {};
  writes_[key].reset();
  for (const GroupMember& member : stored->group.members) {
    writes_[MakeMemberKey(file, group, member)].reset();
  }
  AddUsage(stored->address, -GetCharge(*stored));
  return {};
}

Result<IndexChanges> IndexUpdater::Purge(std::size_t limit) {
  return RunUpdate([&]() -> Status {
    if (!std::exchange(has_loaded_purge_files_, true)) SF_RETURN_IF_ERROR(LoadPurgeFiles());
    return purge_files_.empty() ? SweepTombstones(limit) : PurgeFiles(limit);
  });
}

Status IndexUpdater::LoadPurgeFiles() {
  const std::string prefix = MakeKey(KeySpace::kPurge);
  return snapshot_->Scan(prefix, GetPrefixEnd(prefix), [&](std::string_view key, std::string_view) {
    purge_files_.insert(ParseFirstKeyPart(key));
    return true;
  });
}

Status IndexUpdater::SweepTombstones(std::size_t limit) {
  SF_ASSIGN_OR_RETURN(const auto start, Load<FileId>(MakeKey(KeySpace::kSweep)));
  swept_file_ = watermark_;
  if (start.value_or(0) >= watermark_) return {};
  const auto visit = [&](std::string_view key, const FileEntry& entry) {
    if (limit-- == 0) {
      swept_file_ = ParseFirstKeyPart(key);
      return false;
    }
    if (entry.state.is_deleted) writes_[std::string(key)].reset();
    return true;
  };
  SF_RETURN_IF_ERROR(ScanValues<FileEntry>(*snapshot_, MakeKey(KeySpace::kFile, start.value_or(0)),
                                           MakeKey(KeySpace::kFile, watermark_), visit));
  Save(MakeKey(KeySpace::kSweep), swept_file_);
  return {};
}

Status IndexUpdater::PurgeFiles(std::size_t limit) {
  while (!purge_files_.empty() && limit > 0) {
    const FileId file = *purge_files_.begin();
    SF_ASSIGN_OR_RETURN(const auto start_key, Load<std::string>(MakeKey(KeySpace::kPurge, file)));
    SF_RETURN_IF_ERROR(
        PurgeFile(file, start_key.value_or(MakeKey(KeySpace::kRecord, file)), limit));
  }
  return {};
}

Status IndexUpdater::PurgeFile(FileId file, const std::string& start_key, std::size_t& limit) {
  Status release;
  std::optional<std::string> next_key;
  const auto remove = [&](std::string_view key, std::string_view value) {
    if (limit == 0) {
      next_key = key;
      return false;
    }
    --limit;
    writes_[std::string(key)].reset();
    const RecordKind kind = ParseRecordKind(key);
    if (kind == RecordKind::kFragment) release = ReleaseSpace<StoredFragment>(value);
    if (kind == RecordKind::kGroup) release = ReleaseSpace<StoredGroup>(value);
    return release.ok();
  };
  SF_RETURN_IF_ERROR(
      snapshot_->Scan(start_key, GetPrefixEnd(MakeKey(KeySpace::kRecord, file)), remove));
  if (next_key) {
    Save(MakeKey(KeySpace::kPurge, file), *next_key);
  } else {
    writes_[MakeKey(KeySpace::kPurge, file)].reset();
    purge_files_.erase(file);
    limit -= std::min<std::size_t>(limit, 1);
  }
  return release;
}

template <typename Stored>
Status IndexUpdater::ReleaseSpace(std::string_view value) {
  SF_ASSIGN_OR_RETURN(const Stored stored, DecodeValue<Stored>(value));
  AddUsage(stored.address, -GetCharge(stored));
  return {};
}

}  // namespace stripeflow
