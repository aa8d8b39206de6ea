#include "meta/restore/shown_revision.h"

#include "meta/schema.h"

namespace stripeflow::meta {
namespace {

// Returns 0 unless `read` is of one entry.
FileId ParseDirectory(const KeyRange& read) {
  return read.end.empty() && read.key.starts_with(kEntries.prefix) ? kEntries.ParseId(read.key) : 0;
}

bool HasDirectoryTimes(const TransactionResult& result, FileId directory) {
  const std::string key = kDirectoryTimes.GetKey(directory);
  return std::ranges::any_of(result.ranges, [&](const RangeResult& range) {
    return !range.entries.empty() && range.entries[0].key == key;
  });
}

// An entry is probably missing if PathHints predicts no key that follows from it. Returns whether
// it has appended the times of the directory of such an entry.
bool AddDirectoryTimesRead(std::vector<KeyRange>& reads) {
  for (std::size_t index = 0; index < reads.size(); ++index) {
    const FileId directory = ParseDirectory(reads[index]);
    const bool is_last = index + 1 == reads.size();
    if (directory == 0 || (!is_last && ParseDirectory(reads[index + 1]) != directory)) continue;
    std::string key = kDirectoryTimes.GetKey(directory);
    if (std::ranges::count(reads, key, &KeyRange::key) != 0) return false;
    reads.push_back({std::move(key)});
    return true;
  }
  return false;
}

}  // namespace

ShownRevisionFinder::ShownRevisionFinder(const Transaction& transaction)
    : reads_only_keys_(transaction.comparisons.empty() && !transaction.has_writes() &&
                       !transaction.has_range_reads()) {
  if (!reads_only_keys_) return;
  directories_.resize(transaction.reads.size());
  std::ranges::transform(transaction.reads, directories_.begin(), ParseDirectory);
}

Revision ShownRevisionFinder::FindRevision(const TransactionResult& result) const {
  if (!reads_only_keys_) return result.revision;
  Revision revision = 0;
  for (std::size_t index = 0; index < directories_.size(); ++index) {
    const std::vector<KeyValue>& entries = result.ranges[index].entries;
    if (!entries.empty()) {
      revision = std::max(revision, entries[0].revision);
    } else if (directories_[index] == 0 || !HasDirectoryTimes(result, directories_[index])) {
      // The latest change may have deleted the key. An entry's deletion rewrites those times.
      return result.revision;
    }
  }
  return revision;
}

Task<Result<TransactionResult>> ShownRevisionTracker::Execute(Transaction transaction) {
  const bool adds_times = AddDirectoryTimesRead(transaction.reads);
  const ShownRevisionFinder finder(transaction);
  Result<TransactionResult> result = co_await store_.Execute(std::move(transaction));
  if (!result.ok() || !result->is_applied) co_return result;
  shown_revision_ = std::max(shown_revision_, finder.FindRevision(*result));
  if (adds_times) result->ranges.pop_back();
  co_return result;
}

}  // namespace stripeflow::meta
