#include "redundancy/catch_up/scan_applier.h"

#include "protocol/shard_map.h"
#include "redundancy/extents.h"
#include "redundancy/reconciler/fragment_window.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

// Longer than the delay before a refused record is appended again.
constexpr Duration kFullDiskLifetime = 2s;
constexpr std::size_t kConcurrentLookupCount = 16;
// With more files without a local record, the peers tell which files exclude this server.
constexpr std::size_t kMaxOwnLookupCount = 32;
constexpr std::size_t kMaxRecordBoundaryCount = 1024;

// All truncates of a file together can exceed the size of a record.
std::vector<Record> SplitIntoRecords(FileId file, FileState state) {
  const std::vector<Truncate> truncates = std::exchange(state.truncates, {});
  std::vector<Record> records(1, UpdateFile{file, std::move(state)});
  std::size_t boundary_count = 0;
  for (const Truncate& truncate : truncates) {
    if (boundary_count >= kMaxRecordBoundaryCount) {
      records.emplace_back(UpdateFile{file});
      boundary_count = 0;
    }
    std::get<UpdateFile>(records.back()).update.truncates.push_back(truncate);
    boundary_count += truncate.boundaries.size() + 1;
  }
  return records;
}

}  // namespace

bool ScanApplier::HasReachedLookupLimit() const {
  return looked_up_files_.size() == kMaxOwnLookupCount;
}

std::vector<AffectedFile> ScanApplier::TakeRecentFiles() {
  std::vector<AffectedFile> files;
  for (auto& [id, file] : recent_files_) {
    if (!excluded_files_.contains(id)) files.push_back(std::move(file));
  }
  recent_files_.clear();
  excluded_files_.clear();
  applied_states_.clear();
  return files;
}

Status ScanApplier::AddRecentFile(const ScannedFile& scanned) {
  if (scanned.is_excluded || scanned.state.is_deleted) excluded_files_.insert(scanned.file);
  AffectedFile& file =
      recent_files_.try_emplace(scanned.file, AffectedFile{scanned.file}).first->second;
  file.coordinator = std::min(file.coordinator, scanned.coordinator);
  if (scanned.recent_ranges == file.ranges && scanned.members.empty()) return {};
  for (const Extent& range : scanned.recent_ranges) {
    SF_RETURN_IF_ERROR(ValidateOffsets(range));
    file.ranges.push_back(range);
  }
  // The disk was rolled back, and a member that is not repaired leaves its group incomplete.
  if (!scanned.members.empty()) file.ranges.push_back(kAllOffsets);
  file.ranges = CoverExtents(std::move(file.ranges), kMaxRecentRangeCount);
  return {};
}

bool ScanApplier::IsStateApplied(const ScannedFile& scanned) const {
  const auto applied = applied_states_.find(scanned.file);
  return applied != applied_states_.end() && applied->second == scanned.state;
}

Task<Status> ScanApplier::ApplyFile(const ScannedFile& scanned, bool is_scan) {
  const FileId file = scanned.file;
  if (is_scan && !context_.HasStaleDisk()) SF_CO_RETURN_IF_ERROR(AddRecentFile(scanned));
  const bool is_new_state = scanned.state != FileState() && !IsStateApplied(scanned);
  if (!is_new_state && scanned.members.empty()) co_return Status();
  std::vector<Record> records;
  if (is_new_state) {
    SF_CO_ASSIGN_OR_RETURN(FileState state, co_await context_.store.GetFileState(file));
    if (state.Merge(scanned.state)) {
      SF_CO_ASSIGN_OR_RETURN(const bool belongs, co_await BelongsToServerSet(scanned));
      if (belongs) records = SplitIntoRecords(file, scanned.state);
    }
  }
  std::vector<FragmentKey> absent_keys;
  std::vector<Extent> new_copy_ranges;
  const auto check_member = [&](std::size_t index) -> Task<Status> {
    const FragmentEntry& entry = scanned.members[index];
    SF_CO_RETURN_IF_ERROR(ValidateFragment(entry.fragment, context_.settings.chunk_size));
    SF_CO_ASSIGN_OR_RETURN(const auto stored,
                           co_await context_.store.GetFragment(file, entry.fragment.GetKey()));
    const bool is_copy = stored && has_returned_ && entry.state == FragmentState::kRemote;
    if (is_copy && stored->entry.state == FragmentState::kStored &&
        entry.fragment.version < MakeStamp(context_.options.incarnation - 1, 0))
      context_.repair.NoteRebuildCopy();
    const bool is_located = is_copy && stored->entry.state != FragmentState::kStored &&
                            stored->entry.delegate != entry.delegate;
    if (!stored || is_located) records.emplace_back(PutFragment{file, entry});
    if (!stored && entry.state == FragmentState::kRemote)
      new_copy_ranges.push_back(GetSpan(entry.fragment.extents));
    const bool is_missing = (stored ? stored->entry : entry).state == FragmentState::kMissing;
    if (is_scan && is_missing) context_.statistics.remaining_bytes += entry.fragment.GetSize();
    if (!has_returned_ && (!stored || is_missing)) absent_keys.push_back(entry.fragment.GetKey());
    co_return Status();
  };
  SF_CO_RETURN_IF_ERROR(
      co_await TryForEach(scanned.members.size(), kConcurrentLookupCount, check_member));
  const bool has_records = !records.empty();
  const Status status = co_await AppendRecords(context_, std::move(records));
  // A failed write's copy may have reached its delegate after a read had loaded the range.
  if (!new_copy_ranges.empty()) context_.host.AnnounceChange(file);
  for (const Extent range : CoverExtents(std::move(new_copy_ranges)))
    context_.host.SendPageNotices(file, range);
  if (status.ok() && has_records) full_disk_expiry_ = TimePoint::min();
  if (status.code() == ENOSPC) {
    full_disk_expiry_ = context_.loop.Now() + kFullDiskLifetime;
    co_return Status(kRetryError, status.message());
  }
  SF_CO_RETURN_IF_ERROR(status);
  if (is_scan && is_new_state && !context_.HasStaleDisk()) applied_states_[file] = scanned.state;
  // A dead fragment proves no loss: it may have been freed before a late group listed it.
  for (auto key = absent_keys.begin();
       key != absent_keys.end() && !context_.repair.has_lost_records(); ++key) {
    SF_CO_ASSIGN_OR_RETURN(const bool is_live, co_await IsFragmentLive(context_.store, file, *key));
    // The absent peers were skipped on the assumption that this disk lacks nothing.
    if (is_live && context_.repair.NoteLostRecords()) on_lost_records_();
  }
  co_return Status();
}

Task<Result<bool>> ScanApplier::BelongsToServerSet(const ScannedFile& scanned) {
  // A deleted file has no layout any more, and its tombstone does no harm elsewhere.
  if (scanned.state.is_deleted || !scanned.members.empty() || scanned.coordinator != kNoServer) {
    co_return true;
  }
  SF_CO_ASSIGN_OR_RETURN(const auto local, co_await context_.store.ListFiles(scanned.file, 1));
  if (!local.empty() && local.front().file == scanned.file) co_return true;
  if (looked_up_files_.size() < kMaxOwnLookupCount) looked_up_files_.insert(scanned.file);
  const Result<LayoutPtr> layout = co_await context_.layouts.GetLayout(scanned.file);
  // If it was deleted after the peer listed it, the size is wrong here until the event is applied.
  if (layout.status().code() == ESTALE) {
    SF_CO_RETURN_IF_ERROR(co_await context_.host.SyncFileEvents());
  }
  SF_CO_RETURN_IF_ERROR(layout);
  co_return IsInServerSet(**layout, context_.server_id());
}

}  // namespace stripeflow
