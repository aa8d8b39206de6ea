#include "server/events/tombstone_collector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/scope_exit.h"
#include "protocol/file_list_cursor.h"
#include "redundancy/layout_cache.h"
#include "redundancy/task_helpers.h"
#include "store/log/commit_record.h"

namespace stripeflow {
namespace {

constexpr Duration kCheckInterval = 2s;
// A collection lists the files that the rest of a burst of deletions is about to delete, and gives
// each an entry. So it waits, for a bounded time, while a check finds this many further deletions.
constexpr std::size_t kMinBurstDeletionCount = 1024;
constexpr Duration kMaxBurstDelay = 1min;
constexpr std::size_t kPageFileCount = 512;
constexpr std::size_t kConcurrentFileCount = 256;

}  // namespace

TombstoneCollector::TombstoneCollector(MetaClient& meta, Store& store, ServerId server_id,
                                       std::size_t max_tombstone_count, FileIdRange retained_ids)
    : meta_(meta),
      store_(store),
      server_id_(server_id),
      max_tombstone_count_(max_tombstone_count),
      tombstone_count_(max_tombstone_count),
      retained_id_limit_(
          retained_ids.empty() && GetWatermark() > retained_ids.end ? 0 : retained_ids.end),
      mutex_(meta.loop(), 1) {
  tasks_.Spawn(Run());
}

void TombstoneCollector::NoteDeletion(FileId file) {
  if (file >= GetWatermark()) ++tombstone_count_;
  ++recent_deletion_count_;
}

Task<> TombstoneCollector::Run() {
  while (true) {
    const TimePoint deadline = meta_.loop().Now() + kMaxBurstDelay;
    do {
      co_await SleepFor(meta_.loop(), AddJitter(meta_.loop(), kCheckInterval));
    } while (std::exchange(recent_deletion_count_, 0) >= kMinBurstDeletionCount &&
             meta_.loop().Now() < deadline);
    Task<Status> collection =
        retained_id_limit_ != 0 ? CollectIfReleased() : CollectTombstonesAboveThreshold();
    const Status status = co_await collection;
    if (!status.ok()) {
      spdlog::warn("server {}: cannot collect tombstones: {}", server_id_, status.message());
    }
  }
}

Task<Status> TombstoneCollector::CollectTombstonesAboveThreshold() {
  if (tombstone_count_ < max_tombstone_count_) co_return Status();
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (HasUnloggedRecords()) co_return Status();
  const std::size_t earlier_count = tombstone_count_;
  SF_CO_ASSIGN_OR_RETURN(const std::size_t stored_count, co_await CountTombstones());
  tombstone_count_ = tombstone_count_ - earlier_count + stored_count;
  if (stored_count < max_tombstone_count_) co_return Status();
  // The next check counts again, since the floor may be below the latest tombstones.
  SF_CO_ASSIGN_OR_RETURN(const auto floor, co_await FetchFloor(/*must_be_current=*/false));
  const FileIdRange ids{GetWatermark(), GetNextWatermark(floor)};
  co_return (co_await RaiseWatermark(ids.end, ids)).status();
}

// A reclaimed file without records gets no tombstone, so only the watermark refuses its writes.
Task<Status> TombstoneCollector::CollectIfReleased() {
  SF_CO_ASSIGN_OR_RETURN(const auto floor, co_await FetchFloor(/*must_be_current=*/false));
  if (!floor.retained_ids.empty()) co_return Status();
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (HasUnloggedRecords()) co_return Status();
  SF_CO_RETURN_IF_ERROR(co_await DeleteUnlistedFiles(floor));
  if (floor.floor >= retained_id_limit_) retained_id_limit_ = 0;
  co_return Status();
}

Task<Result<std::size_t>> TombstoneCollector::CountTombstones() {
  std::size_t count = 0;
  for (FileId first_id = GetWatermark(); count < max_tombstone_count_;) {
    SF_CO_ASSIGN_OR_RETURN(const auto page, co_await store_.ListFiles(first_id, kPageFileCount));
    count += std::ranges::count_if(
        page, [](const FileListing& listing) { return listing.state.is_deleted; });
    if (page.size() < kPageFileCount) break;
    first_id = page.back().file + 1;
  }
  co_return count;
}

Task<Status> TombstoneCollector::ReconcileWithNamespace() {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  is_reconciling_ = true;
  const ScopeExit end_reconciliation([this] { is_reconciling_ = false; });
  SF_CO_ASSIGN_OR_RETURN(const auto floor, co_await FetchFloor(/*must_be_current=*/true));
  co_return co_await DeleteUnlistedFiles(floor);
}

// The watermark comes first, so that no late write adds an entry after the comparison.
Task<Status> TombstoneCollector::DeleteUnlistedFiles(FileIdFloorReply floor) {
  const FileIdRange ids{0, std::max(floor.floor, GetWatermark())};
  SF_CO_ASSIGN_OR_RETURN(const std::vector<FileId> live_files,
                         co_await RaiseWatermark(GetNextWatermark(floor), ids));
  for (FileId first_id = 0; first_id < ids.end;) {
    SF_CO_ASSIGN_OR_RETURN(const auto page, co_await store_.ListFiles(first_id, kPageFileCount));
    const auto delete_if_unlisted = [&](std::size_t index) -> Task<Status> {
      const FileId file = page[index].file;
      if (page[index].state.is_deleted || file >= ids.end || floor.retained_ids.Contains(file) ||
          std::ranges::binary_search(live_files, file)) {
        co_return Status();
      }
      co_return co_await UpdateState(file, /*is_deleted=*/true);
    };
    SF_CO_RETURN_IF_ERROR(
        co_await TryForEach(page.size(), kConcurrentFileCount, delete_if_unlisted));
    if (page.size() < kPageFileCount) break;
    first_id = page.back().file + 1;
  }
  co_return Status();
}

Task<Result<FileIdFloorReply>> TombstoneCollector::FetchFloor(bool must_be_current) {
  const FileIdFloorRequest request{must_be_current};
  co_return co_await meta_.Call(request, meta_.loop().Now() + kMetaCallTimeout);
}

FileId TombstoneCollector::GetNextWatermark(const FileIdFloorReply& floor) const {
  return std::max(GetWatermark(),
                  floor.retained_ids.empty() ? floor.floor : floor.retained_ids.begin);
}

Task<Result<std::vector<FileId>>> TombstoneCollector::RaiseWatermark(FileId watermark,
                                                                     FileIdRange ids) {
  EventLoop& loop = meta_.loop();
  std::vector<FileId> live_files;
  const ListFilesRequest request{
      .first_id = ids.begin, .server = server_id_, .includes_layouts = false, .end_id = ids.end};
  for (FileListCursor cursor(request); !ids.empty() && cursor.has_more();) {
    SF_CO_ASSIGN_OR_RETURN(const FilePage page,
                           co_await meta_.Call(cursor.request(), loop.Now() + kMetaCallTimeout));
    const std::size_t start = live_files.size();
    for (const ListedFile& file : page.files) live_files.push_back(file.id);
    // Also above `watermark`: after a restore, ExchangeLostEvents checks only files with an entry.
    const auto add_entry = [&](std::size_t index) {
      return AddEntryIfAbsent(live_files[start + index]);
    };
    SF_CO_RETURN_IF_ERROR(
        co_await TryForEach(live_files.size() - start, kConcurrentFileCount, add_entry));
    cursor.AdvancePast(page);
  }
  if (watermark > GetWatermark()) {
    Record record = SetVariable{Variable::kFileIdWatermark, watermark};
    SF_CO_RETURN_IF_ERROR(co_await ApplyRecord(std::move(record)));
  }
  co_return live_files;
}

Task<Status> TombstoneCollector::AddEntryIfAbsent(FileId file) {
  if (file < GetWatermark()) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(const auto next, co_await store_.ListFiles(file, 1));
  if (!next.empty() && next[0].file == file) co_return Status();
  co_return co_await UpdateState(file, /*is_deleted=*/false);
}

Task<Status> TombstoneCollector::UpdateState(FileId file, bool is_deleted) {
  Record record = UpdateFile{file, {.is_deleted = is_deleted}};
  const Status status = co_await ApplyRecord(std::move(record));
  co_return status.code() == ESTALE ? Status() : status;
}

// A start waits for the reconciliation, so that must work without space in the log.
Task<Status> TombstoneCollector::ApplyRecord(Record record) {
  if (!HasUnloggedRecords()) {
    const Result<Commit> commit = co_await CommitRecord(meta_.loop(), store_, record);
    if (commit.status().code() != ENOSPC || !is_reconciling_) co_return commit.status();
  }
  unlogged_records_.push_back(record);
  co_return co_await store_.ApplyWithoutLogging(record);
}

Task<Status> TombstoneCollector::LogUnloggedRecords() {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  for (; HasUnloggedRecords(); unlogged_records_.pop_front()) {
    const Result<Commit> commit =
        co_await CommitRecord(meta_.loop(), store_, unlogged_records_.front());
    if (commit.status().code() != ESTALE) SF_CO_RETURN_IF_ERROR(commit);
  }
  co_return Status();
}

}  // namespace stripeflow
