#include "store/space/segment_cleaner.h"

#include <algorithm>

#include "store/index/index_queries.h"

namespace stripeflow {
namespace {

// The part of a segment that is in memory at once.
constexpr std::uint32_t kSliceSize = 8 * kMiB;

}  // namespace

SegmentCleaner::SegmentCleaner(EventLoop& loop, LogDevice& device, const LogGeometry& geometry,
                               const SegmentTable& segments, QueryRunner& queries,
                               AppendFunction append)
    : loop_(loop),
      device_(device),
      geometry_(geometry),
      segments_(segments),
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
      if (!batch) co_return co_await CleanFromIndex(victim);
      cursor = batch->header.next;
      auto query = queries_.Run([batch = std::move(*batch)](IndexSnapshot& snapshot) {
        return index_queries::FindLiveEntries(snapshot, batch);
      });
      SF_CO_ASSIGN_OR_RETURN(std::vector<LogEntry> entries, co_await query);
      Task<Status> reading = ReadRecords(reader, std::move(entries), records);
      SF_CO_RETURN_IF_ERROR(co_await reading);
    }
    SF_CO_RETURN_IF_ERROR(co_await MoveRecords(std::move(records)));
  }
  co_return Status();
}

Task<Status> SegmentCleaner::CleanFromIndex(SegmentUsage victim) {
  std::vector<LiveRecord> records;
  std::size_t size = 0;
  // A header is also missing if the segment has died and was reused.
  for (index_queries::LiveEntryPage page; page.next_key && segments_.GetLiveSize(victim) != 0;) {
    auto query = queries_.Run([victim, key = *page.next_key](IndexSnapshot& snapshot) {
      return index_queries::ScanLiveEntries(snapshot, {victim.generation}, key);
    });
    SF_CO_ASSIGN_OR_RETURN(page, co_await query);
    ++scanned_page_count_;
    for (const LogEntry& entry : page.entries) {
      SF_CO_ASSIGN_OR_RETURN(const SharedBytes blocks, co_await ReadSource(entry));
      // A copy, so that a small record does not hold whole blocks.
      records.push_back({entry, ShareBytes(ByteVector(blocks.view.begin(), blocks.view.end()))});
      if ((size += GetCharge(entry.record)) < kSliceSize) continue;
      size = 0;
      Task<Status> moving = MoveRecords(std::exchange(records, {}));
      SF_CO_RETURN_IF_ERROR(co_await moving);
    }
  }
  Task<Status> moving = MoveRecords(std::move(records));
  co_return co_await moving;
}

Task<Result<SharedBytes>> SegmentCleaner::ReadSource(const LogEntry& entry) {
  const DataAddress& source = *entry.source;
  return device_.ReadRange(geometry_.GetDiskOffset(source.segment, source.offset), source.size);
}

Task<Status> SegmentCleaner::ReadRecords(BatchReader& reader, std::vector<LogEntry> entries,
                                         std::vector<LiveRecord>& records) {
  if (entries.empty()) co_return Status();
  std::uint32_t begin = geometry_.segment_size;
  std::uint32_t end = 0;
  for (const LogEntry& entry : entries) {
    begin = std::min(begin, entry.source->offset);
    end = std::max(end, entry.source->offset + entry.source->size);
  }
  const Result<SharedBytes> bytes =
      co_await reader.ReadBytes(entries.front().source->segment, begin, end);
  for (LogEntry& entry : entries) {
    SharedBytes data;
    if (bytes.ok()) {
      data = {bytes->view.subspan(entry.source->offset - begin, entry.source->size), bytes->owner};
    } else {
      // The error may be in dead data between the records.
      SF_CO_ASSIGN_OR_RETURN(data, co_await ReadSource(entry));
    }
    records.push_back({std::move(entry), std::move(data)});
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
