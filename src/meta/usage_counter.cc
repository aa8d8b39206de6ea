#include "meta/usage_counter.h"

#include <spdlog/spdlog.h>

namespace stripeflow::meta {
namespace {

constexpr std::uint32_t kPageEntryCount = 2048;
constexpr std::size_t kMaxQueryCount = 256;
// Scans take at most a fifth of the time, unless they are that slow.
constexpr int kIdleFactor = 4;
constexpr Duration kMinIdleTime = 10ms;
constexpr Duration kMaxIdleTime = 1min;
// Writers publish their times more often than this, so an older file is not growing.
constexpr Duration kActiveTime = 30s;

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
  while (!next_scan_.subjects.empty()) {
    Scan& scan = running_scan_.emplace(std::exchange(next_scan_, {}));
    scan.start_time = loop_.Now();
    const Status status = co_await ScanFiles(scan);
    if (status.ok()) {
      for (const Subject subject : scan.subjects) {
        Count& count = counts_[subject] = {scan.start_time};
        count.usage =
            subject ? decltype(count.usage){{*subject, scan.usage[*subject]}} : scan.usage;
      }
    } else {
      spdlog::warn("cannot count the usage of quotas: {}", status.message());
      next_scan_.grown_files.merge(scan.grown_files);
    }
    const Duration scan_time = loop_.Now() - scan.start_time;
    running_scan_.reset();
    scan_ended_.NotifyAll();
    co_await SleepFor(loop_, std::clamp(kIdleFactor * scan_time, kMinIdleTime, kMaxIdleTime));
  }
}

Task<Status> UsageCounter::ScanFiles(Scan& scan) {
  std::set<FileId> page_starts;
  std::uint64_t file_count = 0;
  for (FileId first_id = 0;;) {
    KeyRange range = kFiles.GetRange(first_id, kPageEntryCount);
    const auto next_start = page_starts_.upper_bound(first_id);
    if (next_start != page_starts_.end()) range.end = kFiles.GetKey(*next_start);
    SF_CO_ASSIGN_OR_RETURN(const RangeResult page, co_await ReadRange(store_, range));
    std::vector<Task<Status>> tasks;
    for (const KeyValue& entry : page.entries) {
      const FileId id = kFiles.ParseId(entry.key);
      if (++file_count % kPageEntryCount == 0) page_starts.insert(id);
      ForgetFiles(std::exchange(first_id, id + 1), id);
      tasks.push_back(CountFile(scan, entry));
      if (tasks.size() == kMaxQueryCount || &entry == &page.entries.back()) {
        SF_CO_RETURN_IF_ERROR(co_await WhenAllSucceed(std::exchange(tasks, {})));
      }
    }
    if (page.has_more) continue;
    const FileId end_id = next_start == page_starts_.end() ? UINT64_MAX : *next_start;
    ForgetFiles(std::exchange(first_id, end_id), end_id);
    if (end_id == UINT64_MAX) break;
  }
  page_starts_ = std::move(page_starts);
  co_return Status();
}

void UsageCounter::ForgetFiles(FileId first_id, FileId end_id) {
  sizes_.erase(sizes_.lower_bound(first_id), sizes_.lower_bound(end_id));
}

Task<Status> UsageCounter::CountFile(Scan& scan, const KeyValue& entry) {
  SF_CO_ASSIGN_OR_RETURN(const FileInfo file, DecodeValue<FileInfo>(entry));
  if (scan.grown_files.contains(file.id)) sizes_[file.id].revision = 0;
  if (!scan.subjects.contains(file.uid) && !scan.subjects.contains(std::nullopt))
    co_return Status();
  QuotaAmount amount{.file_count = 1};
  if (file.type == FileType::kRegular) {
    CachedSize& cached = sizes_[file.id];
    if (cached.revision != entry.revision) {
      const bool is_active = loop_.GetUnixTimeNs() - file.change_time_ns < kActiveTime.count() ||
                             scan.grown_files.contains(file.id);
      const Result<std::uint64_t> size = co_await query_size_(file);
      if (size.status().code() == ESTALE) co_return Status();
      // While servers are down, the last known size counts.
      if (size.ok()) cached = {is_active ? 0 : entry.revision, *size};
    }
    amount.byte_count = cached.size;
  }
  scan.usage[file.uid] += amount;
  co_return Status();
}

}  // namespace stripeflow::meta
