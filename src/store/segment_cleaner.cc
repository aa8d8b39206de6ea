#include "store/segment_cleaner.h"

#include <algorithm>

#include "store/index_queries.h"

namespace stripeflow {
namespace {

// The part of a segment that is in memory at once.
constexpr std::uint32_t kSliceSize = 8 * kMiB;

}  // namespace

SegmentCleaner::SegmentCleaner(EventLoop& loop, LogDevice& device, const LogGeometry& geometry,
                               QueryRunner& queries, AppendFunction append)
    : loop_(loop),
      device_(device),
      geometry_(geometry),
      queries_(queries),
      append_(std::move(append)) {}

Task<Status> SegmentCleaner::Clean(SegmentUsage victim) {
  BatchReader reader(device_, geometry_);
  LogCursor cursor{.generation = victim.generation, .segment = victim.segment};
  while (cursor.segment == victim.segment) {
    std::vector<LiveRecord> records;
    const std::uint32_t slice_end = cursor.offset + kSliceSize;
    while (cursor.segment == victim.segment && cursor.offset < slice_end) {
      SF_CO_ASSIGN_OR_RETURN(std::optional<LogBatch> batch, co_await reader.ReadBatch(cursor));
      if (!batch)
        co_return MakeError(EIO, "the batch header at offset={} is damaged", cursor.offset);
      cursor = batch->header.next;
      Task<Status> collecting = CollectLiveRecords(reader, std::move(*batch), records);
      SF_CO_RETURN_IF_ERROR(co_await collecting);
    }
    SF_CO_RETURN_IF_ERROR(co_await MoveRecords(std::move(records)));
  }
  co_return Status();
}

Task<Status> SegmentCleaner::CollectLiveRecords(BatchReader& reader, LogBatch batch,
                                                std::vector<LiveRecord>& records) {
  const std::uint32_t segment = batch.header.start.segment;
  auto query = queries_.Run([batch = std::move(batch)](IndexSnapshot& snapshot) {
    return index_queries::FindLiveEntries(snapshot, batch);
  });
  SF_CO_ASSIGN_OR_RETURN(std::vector<LogEntry> entries, co_await query);
  if (entries.empty()) co_return Status();
  std::uint32_t begin = geometry_.segment_size;
  std::uint32_t end = 0;
  for (const LogEntry& entry : entries) {
    begin = std::min(begin, entry.source->offset);
    end = std::max(end, entry.source->offset + entry.source->size);
  }
  SF_CO_ASSIGN_OR_RETURN(const SharedBytes bytes, co_await reader.ReadBytes(segment, begin, end));
  for (LogEntry& entry : entries) {
    const ByteView data = bytes.view.subspan(entry.source->offset - begin, entry.source->size);
    records.push_back({std::move(entry), {data, bytes.owner}});
  }
  co_return Status();
}

Task<Status> SegmentCleaner::MoveRecords(std::vector<LiveRecord> records) {
  // Moves commit in order and fail together, so the last one stands for all.
  const Promise<Status> done(loop_);
  if (records.empty()) done.Set({});
  for (LiveRecord& record : records) {
    moved_size_ += record.data.view.size();
    append_(std::move(record.entry), std::move(record.data),
            [done, is_last = &record == &records.back()](const Result<Commit>& commit) {
              if (is_last || !commit.ok()) done.Set(commit.status());
            });
  }
  return done.Wait();
}

}  // namespace stripeflow
