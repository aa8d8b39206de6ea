#include "meta/quota/usage_counter.h"

#include <spdlog/spdlog.h>

#include "base/task_group.h"
#include "protocol/query_messages.h"

namespace stripeflow::meta {
namespace {

static_assert(kFileRangeSize <= kMaxChangeFileCount);

constexpr std::size_t kMaxQueryCount = 256;
// Scans take at most a fifth of the time, unless they are that slow.
constexpr int kIdleFactor = 4;
constexpr Duration kMinIdleTime = 10ms;
constexpr Duration kMaxIdleTime = 1min;
// A mount releases a file that it has removed, unless it is open, just after unlink has returned.
constexpr Duration kMaxReleaseTime = 1s;
// The kernel tells a mount of the last close of a removed file only after close has returned.
constexpr Duration kCloseReleaseTime = 250ms;

}  // namespace

const UsageCounter::Count* UsageCounter::FindCount(Subject subject) const {
  const auto entry = counts_.find(subject);
  return entry == counts_.end() ? nullptr : &entry->second;
}

bool UsageCounter::HasCount(Subject subject, TimePoint min_start_time) const {
  const Count* const count = FindCount(subject);
  return count != nullptr && count->start_time >= min_start_time;
}

void UsageCounter::RequestCount(Subject subject, TimePoint min_start_time) {
  const bool is_running = running_scan_ && running_scan_->start_time >= min_start_time &&
                          running_scan_->subjects.contains(subject);
  if (is_running || HasCount(subject, min_start_time)) return;
  next_scan_.subjects.insert(subject);
  if (const Count* const count = FindCount(subject); count != nullptr && count->has_orphans)
    next_scan_.read_time = std::max(next_scan_.read_time, min_start_time + kCloseReleaseTime);
  if (worker_.size() == 0) worker_.Spawn(RunScans());
}

Task<> UsageCounter::WaitForCount(Subject subject, TimePoint min_start_time, TimePoint deadline) {
  while (!HasCount(subject, min_start_time) && loop_.Now() < deadline) {
    RequestCount(subject, min_start_time);
    if (!HasCount(subject, min_start_time)) co_await scan_ended_.WaitUntil(deadline);
  }
}

void UsageCounter::NoteGrownFiles(const std::vector<FileId>& files) {
  for (const FileId file : files) {
    if (sizes_.contains(file)) next_scan_.grown_files.insert(file);
  }
}

Task<> UsageCounter::RunScans() {
  // The owners of one request share a scan.
  co_await SleepFor(loop_, Duration::zero());
  while (!next_scan_.subjects.empty()) {
    Scan& scan = running_scan_.emplace(std::exchange(next_scan_, {}));
    scan.start_time = loop_.Now();
    if (scan.read_time > scan.start_time) co_await SleepUntil(loop_, scan.read_time);
    const Status status = co_await ScanFiles(scan);
    if (status.ok()) {
      for (const Subject subject : scan.subjects) {
        Count& count = counts_[subject] = {scan.start_time};
        count.usage =
            subject ? decltype(count.usage){{*subject, scan.usage[*subject]}} : scan.usage;
        count.has_orphans = subject && scan.orphan_owners.contains(*subject);
      }
    } else {
      spdlog::warn("cannot count the usage of quotas: {}", status.message());
      next_scan_.grown_files.merge(scan.grown_files);
    }
    const Duration scan_time = loop_.Now() - std::max(scan.start_time, scan.read_time);
    running_scan_.reset();
    scan_ended_.NotifyAll();
    co_await SleepFor(loop_, std::clamp(kIdleFactor * scan_time, kMinIdleTime, kMaxIdleTime));
  }
}

Task<Status> UsageCounter::ScanFiles(Scan& scan) {
  SF_CO_RETURN_IF_ERROR(co_await records_.Update(scan.subjects));
  FileId first_id = 0;
  for (const auto& entry : records_.ranges()) {
    for (const Record& record : entry.second.records)
      ForgetFiles(std::exchange(first_id, record.id + 1), record.id);
    SF_CO_RETURN_IF_ERROR(co_await CountPage(scan, entry.second.records));
    // A range without a size query would not let other calls run.
    co_await SleepFor(loop_, Duration::zero());
  }
  ForgetFiles(first_id, UINT64_MAX);
  co_return Status();
}

void UsageCounter::ForgetFiles(FileId first_id, FileId end_id) {
  sizes_.erase(sizes_.lower_bound(first_id), sizes_.lower_bound(end_id));
}

Task<Status> UsageCounter::CountPage(Scan& scan, const std::vector<Record>& records) {
  std::vector<const Record*> files;
  for (const Record& record : records) {
    if (scan.grown_files.contains(record.id)) sizes_[record.id].revision = 0;
    if (record.BelongsTo(scan.subjects)) files.push_back(&record);
  }
  // A write changes no record, so only the servers know which cached sizes are current.
  std::map<ServerId, std::vector<const Record*>> cached_files_by_server;
  for (const Record* file : files) {
    const auto cached = sizes_.find(file->id);
    if (cached == sizes_.end() || cached->second.revision != file->revision) continue;
    for (const ServerId server : file->layout->servers) {
      if (!scan.silent_servers.contains(server)) cached_files_by_server[server].push_back(file);
    }
  }
  TaskGroup queries(loop_);
  for (const auto& [server, cached_files] : cached_files_by_server) {
    queries.Spawn(InvalidateChangedSizes(scan, server, cached_files));
  }
  SF_CO_RETURN_IF_ERROR(co_await queries.Wait());
  for (const Record* file : files) {
    SF_CO_RETURN_IF_ERROR(co_await queries.Wait(kMaxQueryCount - 1));
    queries.Spawn(CountFile(scan, *file));
  }
  co_return co_await queries.Wait();
}

Task<Status> UsageCounter::InvalidateChangedSizes(Scan& scan, ServerId server,
                                                  const std::vector<const Record*>& files) {
  const Result<std::vector<TimePoint>> change_times = co_await query_changes_(server, files);
  if (!change_times.ok()) {
    scan.silent_servers.insert(server);
    co_return Status();
  }
  for (std::size_t index = 0; index < files.size(); ++index) {
    CachedSize& cached = sizes_[files[index]->id];
    if ((*change_times)[index] >= cached.query_time) cached.revision = 0;
  }
  co_return Status();
}

Task<Result<bool>> UsageCounter::WaitForRelease(FileId file) {
  const KeyRange range{kFiles.GetKey(file)};
  for (Duration delay = 1ms; 2 * delay < kMaxReleaseTime; delay *= 2) {
    co_await SleepFor(loop_, delay);
    SF_CO_ASSIGN_OR_RETURN(const RangeResult record, co_await ReadRange(store_, range));
    if (record.entries.empty()) co_return true;
  }
  co_return false;
}

Task<Status> UsageCounter::CountFile(Scan& scan, const Record& file) {
  QuotaAmount amount{.file_count = 1};
  if (file.layout) {
    CachedSize& cached = sizes_[file.id];
    if (file.is_orphan && !std::exchange(cached.is_orphan, true)) {
      SF_CO_ASSIGN_OR_RETURN(const bool is_released, co_await WaitForRelease(file.id));
      if (is_released) co_return Status();
    }
    if (cached.revision != file.revision) {
      const TimePoint query_time = loop_.Now();
      const Result<std::uint64_t> size = co_await query_size_(file);
      if (size.status().code() == ESTALE) co_return Status();
      // While servers are down, the last known size counts.
      if (size.ok()) cached = {file.revision, query_time, *size, cached.is_orphan};
    }
    amount.byte_count = cached.size;
  }
  for (const QuotaOwner owner : ListOwners(file.uid, file.gid)) {
    scan.usage[owner] += amount;
    if (file.is_orphan) scan.orphan_owners.insert(owner);
  }
  co_return Status();
}

}  // namespace stripeflow::meta
