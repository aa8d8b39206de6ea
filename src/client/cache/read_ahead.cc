#include "client/cache/read_ahead.h"

#include <algorithm>

#include "protocol/query_messages.h"

namespace stripeflow::client {
namespace {

// The blocks that stay behind a stream, for a reader that steps back.
constexpr std::uint64_t kKeptBlockCount = 4;
// A file's data is dropped this long after its last use. That also ends a suspension.
constexpr Duration kIdleTime = 1s;
constexpr Duration kMaxBlockAge = 5s;
// More keep the disks busy by themselves, and their own calls can bypass a slow one.
constexpr std::size_t kMaxLargeReaderCount = 2;
// A reader of large calls waits for the first fetch, and the others arrive meanwhile.
constexpr std::uint64_t kLargeFetchSize = 4 * kMiB;

// Larger reads consume a window faster. Many files must share the cache.
std::uint64_t GetMaxWindowSize(const EngineOptions& options, std::uint64_t read_size,
                               std::size_t file_count) {
  constexpr std::uint64_t kBaseSize = 4 * kMiB;
  constexpr std::uint64_t kReadCount = 128;
  const std::uint64_t cache_share =
      options.read_ahead_cache_size / 4 / std::max<std::size_t>(file_count, 1);
  return std::min(options.read_ahead_size,
                  std::max(kBaseSize, std::min(kReadCount * read_size, cache_share)));
}

bool ShouldFetch(const ReadStream& stream, Extent extent) {
  return stream.read_count >= ReadStream::kMinReadCount || stream.call.end() > extent.end();
}

// Fetches the rest of the current call. Only a stream of several calls fetches past it.
void FetchForLargeCalls(ReadStream& stream, CachedFile& file, Extent extent,
                        std::uint64_t max_window_size) {
  const std::uint64_t rest_size = stream.call.end() - std::min(stream.call.end(), extent.end());
  const std::uint64_t guessed_size =
      stream.SpansSeveralCalls() ? (stream.end - stream.start) / 2 : 0;
  stream.window_size =
      std::clamp<std::uint64_t>(std::max(rest_size, guessed_size), 1, max_window_size);
  const std::uint64_t window_end =
      extent.end() + (rest_size + guessed_size != 0 ? stream.window_size : 0);
  if (!file.HasBlock(extent.offset) || !file.HasBlock(extent.end() - 1))
    stream.fetch_end = extent.offset;
  const std::uint64_t min_fetch_size = std::min(kLargeFetchSize, stream.window_size / 4);
  while (stream.fetch_end < window_end &&
         (window_end - stream.fetch_end >= min_fetch_size || window_end == stream.call.end())) {
    const Extent range{stream.fetch_end, std::min(kLargeFetchSize, window_end - stream.fetch_end)};
    stream.fetch_end = file.StartFetches(range);
    if (stream.fetch_end < range.end()) break;
  }
}

void FetchForSmallCalls(ReadStream& stream, CachedFile& file, Extent extent,
                        std::uint64_t block_size) {
  if (stream.window_size == 0) stream.window_size = std::max(2 * block_size, extent.size);
  if (file.IsCongested()) {
    stream.window_size = 2 * block_size;
    // One block still serves several smaller reads with one disk operation.
    if (extent.size < block_size) stream.fetch_end = file.StartFetches(extent);
    return;
  }
  // Half a window at a time, so that each home gets several blocks in one call.
  if (stream.fetch_end < extent.end() + stream.window_size / 2 || !file.HasBlock(extent.offset) ||
      !file.HasBlock(extent.end() - 1)) {
    stream.fetch_end = file.StartFetches({extent.offset, extent.size + stream.window_size});
  }
}

}  // namespace

Task<bool> ReadAhead::Read(EngineFilePtr file, ReadExtent target, TimePoint deadline) {
  const std::uint64_t max_window_size =
      GetMaxWindowSize(engine_.servers.options(), target.data.size(), entries_.size());
  const std::uint64_t block_size = CachedFile::GetBlockExtent(file->handle.layout, 0).size;
  const Extent extent{target.offset, target.data.size()};
  if (max_window_size == 0 || extent.size == 0 || extent.offset > kMaxFileSize - extent.size) {
    co_return false;
  }
  ReadStream& stream = file->read_streams.RecordRead(extent, block_size);
  const TimePoint now = engine_.servers.loop().Now();
  const auto entry = entries_.find(file->handle.id);
  const bool is_large = IsLargeRead(extent.size, block_size);
  if (!is_large && extent.offset >= stream.call.end() && stream.call.size != 0) {
    stream.call = {};
    stream.window_size = std::min(stream.window_size, max_window_size);
  }
  if (is_large) {
    if (stream.call.size == 0) co_return false;
    if (!RecordLargeReader(*file) ||
        (entry != entries_.end() && entry->second.file->IsCongested())) {
      file->read_streams.DelayAnnouncements(now);
      co_return false;
    }
    // The reader's own call then bypasses a home that does not answer.
    deadline = std::min(deadline, now + kReadLeaseTerm);
  }
  // Another engine may have queried the size. The caller's own read then loads the view.
  if (!engine_.meta.cached_view()) co_return false;
  const bool is_cached = entry != entries_.end() && entry->second.file->HasBlock(extent.offset);
  if (!is_cached && (!ShouldFetch(stream, extent) || file->known_size.size == 0)) co_return false;
  const std::shared_ptr<CachedFile> cached_file = GetFile(file->handle);
  if (!cached_file) co_return false;
  cached_file->known_size().Merge(file->known_size.truncate_revision, file->known_size.size);
  AdvanceStream(stream, *cached_file, extent, block_size);
  if (!cached_file->HasBlock(extent.end() - 1)) co_return false;

  const std::uint64_t stream_start = stream.start;
  bool has_waited = false;
  const bool is_filled = co_await cached_file->Read(target, deadline, has_waited);
  // The window grows until it hides the latency, but wastes no more than the stream has read.
  if (has_waited && !is_large && stream.window_size != 0 && stream.start == stream_start) {
    const std::uint64_t limit = std::min(max_window_size, stream.end - stream.start);
    stream.window_size = std::max(stream.window_size, std::min(2 * stream.window_size, limit));
  }
  co_return is_filled;
}

std::optional<LeasedBytes> ReadAhead::GetLeasedBytes(FileId file, std::uint64_t offset) const {
  const auto entry = entries_.find(file);
  if (entry == entries_.end() || !entry->second.file->is_usable()) return std::nullopt;
  return entry->second.file->GetLeasedBytes(offset);
}

std::optional<LeasedBytes> ReadAhead::ReadLeasedBytes(const EngineFilePtr& file, Extent extent) {
  std::optional<LeasedBytes> block = GetLeasedBytes(file->handle.id, extent.offset);
  if (!block || !block->IsCurrent(engine_.servers.loop().Now())) return std::nullopt;
  extent.size = std::min(extent.size, block->extent.end() - extent.offset);
  const std::uint64_t block_size = CachedFile::GetBlockExtent(file->handle.layout, 0).size;
  ReadStream& stream = file->read_streams.RecordRead(extent, block_size);
  const std::shared_ptr<CachedFile> cached_file = GetFile(file->handle);
  if (stream.call.size == 0 || RecordLargeReader(*file))
    AdvanceStream(stream, *cached_file, extent, block_size);
  return block;
}

void ReadAhead::PrepareChange(FileId file) {
  const auto entry = entries_.find(file);
  if (entry != entries_.end()) entry->second.file->ReleaseLeases();
}

std::shared_ptr<CachedFile> ReadAhead::GetFile(const FileHandle& handle) {
  Entry& entry = entries_[handle.id];
  if (!entry.file) entry.file = std::make_shared<CachedFile>(engine_, handle, cached_size_);
  if (!timer_.is_pending()) timer_.StartAfter(kIdleTime / 4, [this] { RemoveUnusedData(); });
  if (!entry.file->is_usable()) return nullptr;
  entry.last_use_time = engine_.servers.loop().Now();
  return entry.file;
}

bool ReadAhead::RecordLargeReader(const EngineFile& file) {
  const TimePoint now = engine_.servers.loop().Now();
  // Further entries would not change the result.
  if (large_read_times_.size() <= kMaxLargeReaderCount || large_read_times_.contains(&file))
    large_read_times_[&file] = now;
  std::erase_if(large_read_times_,
                [now](const auto& entry) { return entry.second + kIdleTime <= now; });
  return large_read_times_.size() <= kMaxLargeReaderCount;
}

void ReadAhead::AdvanceStream(ReadStream& stream, CachedFile& file, Extent extent,
                              std::uint64_t block_size) const {
  const std::uint64_t drop_end =
      extent.offset - std::min(extent.offset, kKeptBlockCount * block_size);
  if (drop_end > stream.drop_end)
    file.DropBlocksBetween(std::exchange(stream.drop_end, drop_end), drop_end);
  if (!ShouldFetch(stream, extent)) return;
  if (stream.call.size == 0) return FetchForSmallCalls(stream, file, extent, block_size);
  // Half of the cache is left for small reads.
  const std::uint64_t cache_share = engine_.servers.options().read_ahead_cache_size / 2 /
                                    std::max<std::size_t>(large_read_times_.size(), 1);
  if (!file.IsCongested()) FetchForLargeCalls(stream, file, extent, cache_share);
}

void ReadAhead::RemoveUnusedData() {
  const TimePoint now = engine_.servers.loop().Now();
  std::erase_if(entries_, [now](const auto& item) {
    const Entry& entry = item.second;
    return entry.file.use_count() == 1 && entry.last_use_time + kIdleTime <= now &&
           !(entry.file->is_usable() && entry.file->IsCongested());
  });
  for (auto& [id, entry] : entries_) {
    if (entry.file.use_count() > 1) entry.last_use_time = now;
    // The reader is about to use the blocks that arrived before the one that it waits for.
    if (entry.file->is_usable() && entry.file->IsCongested()) continue;
    entry.file->DropBlocksFetchedBefore(entry.file->is_usable() ? now - kMaxBlockAge : now);
  }
  if (!entries_.empty()) timer_.StartAfter(kIdleTime / 4, [this] { RemoveUnusedData(); });
}

}  // namespace stripeflow::client
