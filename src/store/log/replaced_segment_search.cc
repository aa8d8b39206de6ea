#include "store/log/replaced_segment_search.h"

#include "store/index/index_queries.h"
#include "store/log/batch_reader.h"

namespace stripeflow {

// One read at a time, so that clients keep most of the disk's operations.
Task<Result<std::vector<FileId>>> ReplacedSegmentSearch::FindFiles() {
  for (const SegmentUsage& usage : backlog.unverified_segments) {
    SF_CO_RETURN_IF_ERROR(co_await CheckFirstHeader(usage));
  }
  std::set<FileId> files;
  const auto searched =
      std::make_shared<const std::set<std::uint64_t>>(backlog.damaged_generations);
  for (index_queries::LiveEntryPage page; page.next_key && !searched->empty();) {
    auto query = queries.Run([searched, key = *page.next_key](IndexSnapshot& snapshot) {
      return index_queries::ScanLiveEntries(snapshot, *searched, key);
    });
    SF_CO_ASSIGN_OR_RETURN(page, co_await query);
    for (const LogEntry& entry : page.entries) {
      const FileId file = ParseFirstKeyPart(MakeDataKey(entry.record));
      if (files.contains(file)) continue;
      // After EAGAIN, the cleaner may have moved damaged data.
      const Result<SharedBytes> data = co_await reader.ReadInBackground(*entry.source);
      if (!data.ok()) files.insert(file);
    }
  }
  co_return std::vector(files.begin(), files.end());
}

Task<Status> ReplacedSegmentSearch::CheckFirstHeader(SegmentUsage usage) {
  if (segments.GetLiveSize(usage) == 0) co_return Status();
  BatchReader batch_reader(device, geometry, /*reads_ahead=*/false);
  const LogCursor start{.generation = usage.generation, .segment = usage.segment};
  SF_CO_ASSIGN_OR_RETURN(const auto batch, co_await batch_reader.ReadBatch(start));
  if (!batch && segments.GetLiveSize(usage) != 0) {
    backlog.damaged_generations.insert(usage.generation);
  }
  co_return Status();
}

}  // namespace stripeflow
