#include "meta/quota/file_record_cache.h"

namespace stripeflow::meta {
namespace {

constexpr std::uint32_t kPageEntryCount = 2048;
constexpr Revision kOutdatedRevision = -1;

}  // namespace

Revision FileRecordCache::RevisionMap::GetRevision(FileId first_id) const {
  const auto found = by_first_id.find(first_id);
  return found != by_first_id.end() ? found->second : sweep_revision;
}

bool FileRecordCache::Record::BelongsTo(const std::set<Subject>& subjects) const {
  return subjects.contains(std::nullopt) ||
         std::ranges::any_of(ListOwners(uid, gid),
                             [&](QuotaOwner owner) { return subjects.contains(owner); });
}

Task<Status> FileRecordCache::Update(const std::set<Subject>& subjects) {
  for (const Subject subject : subjects) AddSubject(subject);
  SF_CO_ASSIGN_OR_RETURN(const RevisionMap revisions, co_await ReadRevisions());
  if (!has_read_all_records_) {
    SF_CO_RETURN_IF_ERROR(co_await LoadRecords(kFiles.GetRange(0, kPageEntryCount), revisions));
    has_read_all_records_ = true;
  }
  for (const auto& entry : revisions.by_first_id)
    ranges_.try_emplace(entry.first, Range{kOutdatedRevision});
  for (auto& [first_id, range] : ranges_) {
    const Revision revision = revisions.GetRevision(first_id);
    if (range.revision == revision) continue;
    range = {kOutdatedRevision};
    const KeyRange keys{kFiles.GetKey(first_id), kFiles.GetKey(first_id + kFileRangeSize),
                        kPageEntryCount};
    SF_CO_RETURN_IF_ERROR(co_await LoadRecords(keys, revisions));
    range.revision = revision;
  }
  std::erase_if(ranges_, [&](const auto& entry) {
    return entry.second.owners.empty() && !revisions.by_first_id.contains(entry.first);
  });
  std::erase_if(layouts_, [](const auto& entry) { return entry.second.expired(); });
  co_return Status();
}

void FileRecordCache::AddSubject(Subject subject) {
  if (subjects_.contains(std::nullopt) || !subjects_.insert(subject).second) return;
  for (auto& [first_id, range] : ranges_) {
    if (!subject || range.owners.contains(*subject)) range.revision = kOutdatedRevision;
  }
}

Task<Result<FileRecordCache::RevisionMap>> FileRecordCache::ReadRevisions() {
  RevisionMap revisions;
  for (KeyRange keys = kFileRanges.GetRange(0, kPageEntryCount);;) {
    SF_CO_ASSIGN_OR_RETURN(const TransactionResult read, co_await pager_.ReadPage(store_, keys));
    const RangeResult& page = read.ranges[0];
    for (const KeyValue& entry : page.entries)
      revisions.by_first_id[kFileRanges.ParseId(entry.key)] = entry.revision;
    if (!page.has_more) break;
    keys.key = GetNextKey(page.entries.back().key);
  }
  SF_CO_ASSIGN_OR_RETURN(const auto sweep, co_await ReadValue<Marker>(store_, kFileRangeSweepKey));
  revisions.sweep_revision = sweep.revision;
  co_return revisions;
}

Task<Status> FileRecordCache::LoadRecords(KeyRange keys, const RevisionMap& revisions) {
  // A failure leaves no range half read.
  std::map<FileId, Range> loaded;
  for (bool has_more = true; has_more;) {
    SF_CO_ASSIGN_OR_RETURN(const TransactionResult read, co_await pager_.ReadPage(store_, keys));
    for (const KeyValue& entry : read.ranges[0].entries) {
      SF_CO_ASSIGN_OR_RETURN(FileInfo file, DecodeValue<FileInfo>(entry));
      keys.key = GetNextKey(entry.key);
      Range& range = loaded[file.id / kFileRangeSize * kFileRangeSize];
      for (const QuotaOwner owner : ListOwners(file.uid, file.gid)) range.owners.insert(owner);
      const Record record{file.id, entry.revision, file.uid, file.gid, file.parent == 0};
      if (!record.BelongsTo(subjects_)) continue;
      range.records.push_back(record);
      if (file.type != FileType::kRegular) continue;
      std::weak_ptr<const Layout>& known = layouts_[EncodeValue(file.layout)];
      known = range.records.back().layout =
          known.expired() ? std::make_shared<const Layout>(std::move(file.layout)) : known.lock();
    }
    has_more = read.ranges[0].has_more;
  }
  for (auto& [first_id, range] : loaded) {
    range.revision = revisions.GetRevision(first_id);
    ranges_[first_id] = std::move(range);
  }
  co_return Status();
}

}  // namespace stripeflow::meta
