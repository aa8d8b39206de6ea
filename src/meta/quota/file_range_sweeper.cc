#include "meta/quota/file_range_sweeper.h"

#include "meta/active_format.h"

namespace stripeflow::meta {
namespace {

constexpr std::uint32_t kPageEntryCount = 2048;
// The services of earlier versions do not read kFileRangeSweepKey.
constexpr std::uint32_t kMinFormatVersion = 9;

}  // namespace

Task<Status> FileRangeSweeper::DeleteUnusedKeys() {
  std::map<FileId, Revision> used_ranges;
  for (KeyRange keys = kFileRanges.GetRange(0, kPageEntryCount);;) {
    SF_CO_ASSIGN_OR_RETURN(const TransactionResult read,
                           co_await pager_.ReadPage(runner_.store(), keys));
    const RangeResult& page = read.ranges[0];
    for (const KeyValue& entry : page.entries) {
      const FileId first_id = kFileRanges.ParseId(entry.key);
      const auto known = used_ranges_.find(first_id);
      if (known == used_ranges_.end() || known->second != entry.revision) {
        auto sweep = runner_.Run<bool>(
            [&](Operation& operation) { return DeleteKeyIfUnused(operation, first_id); });
        const Result<bool> is_used = co_await sweep;
        if (is_used.status().code() == EPROTONOSUPPORT) co_return Status();
        SF_CO_RETURN_IF_ERROR(is_used);
        if (!*is_used) continue;
      }
      used_ranges[first_id] = entry.revision;
    }
    if (!page.has_more) break;
    keys.key = GetNextKey(page.entries.back().key);
  }
  used_ranges_ = std::move(used_ranges);
  co_return Status();
}

Task<Result<bool>> FileRangeSweeper::DeleteKeyIfUnused(Operation& operation, FileId first_id) {
  SF_CO_RETURN_IF_ERROR(co_await CheckFormatIsActive(operation, kMinFormatVersion));
  const std::string key = kFileRanges.GetKey(first_id);
  SF_CO_ASSIGN_OR_RETURN(const auto marker, co_await operation.Read<Marker>(key));
  if (!marker.exists()) co_return false;
  const KeyRange files{kFiles.GetKey(first_id), kFiles.GetKey(first_id + kFileRangeSize), 1};
  SF_CO_ASSIGN_OR_RETURN(const RangeResult records, co_await ReadRange(operation.store(), files));
  if (!records.entries.empty()) co_return true;
  operation.Delete(key);
  operation.Write(kFileRangeSweepKey, Marker());
  co_return false;
}

}  // namespace stripeflow::meta
