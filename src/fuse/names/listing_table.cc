#include "fuse/names/listing_table.h"

#include <algorithm>

#include "protocol/query_messages.h"

namespace stripeflow::mount {
namespace {

// find and du read up to 100,000 names before their first stat.
constexpr std::size_t kMaxFileCount = 256 * 1024;
constexpr Duration kListingLifetime = 10s;
constexpr std::size_t kStatCountBeforePrefetch = 3;
// Two batches are ahead of the thread, and both must be used within their leases.
constexpr Duration kBatchDuration = kReadLeaseTerm / 4;

}  // namespace

bool ListingTable::Listing::AdvanceTo(FileId id) {
  const auto has_id = [id](const auto& file) { return file.first == id; };
  const auto end =
      files.begin() + std::min<std::ptrdiff_t>(std::ssize(files), 2 * kMaxPrefetchCount);
  auto found = std::find_if(files.begin(), end, has_id);
  // find and du stat a large directory in the order of its inode numbers.
  if (found != files.begin() && std::exchange(may_be_sorted, false) &&
      std::ranges::none_of(files, [id](const auto& file) { return file.first < id; })) {
    std::ranges::sort(files);
    prefetched_count = 0;
    return AdvanceTo(id);
  }
  if (found == end) return false;
  prefetched_count -= std::min<std::size_t>(prefetched_count, ++found - files.begin());
  files.erase(files.begin(), found);
  return true;
}

void ListingTable::AddPage(pid_t thread_id, FileId directory,
                           const std::vector<DirectoryEntry>& entries, bool is_first_page,
                           TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (is_first_page) listings_.erase({thread_id, directory});
  if (entries.size() <= kStatCountBeforePrefetch || file_count_ >= kMaxFileCount) return;
  Listing& listing = listings_[{thread_id, directory}];
  listing.use_time = now;
  listing.may_be_sorted = true;
  if (listing.is_disabled) return;
  file_count_ += entries.size();
  for (const DirectoryEntry& entry : entries) {
    if (entry.type == FileType::kRegular) listing.files.emplace_back(entry.id, entry.name);
  }
}

std::vector<std::string> ListingTable::RecordStat(pid_t thread_id, const FileInfo& file,
                                                  TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const auto found = listings_.find({thread_id, file.parent});
  if (found == listings_.end()) return {};
  Listing& listing = found->second;
  listing.is_last_stat_repeated = std::exchange(listing.last_file, file.id) == file.id;
  if (listing.is_last_stat_repeated || !listing.AdvanceTo(file.id)) return {};
  const Duration interval = std::min(now - std::exchange(listing.use_time, now), kBatchDuration);
  listing.interval += (interval - listing.interval) / 4;
  if (++listing.stat_count < kStatCountBeforePrefetch) return {};
  // A batch at most doubles the work of a thread that stops early.
  const std::size_t batch_count =
      std::min<std::size_t>({static_cast<std::size_t>(kBatchDuration / (listing.interval + 1us)),
                             2 * listing.stat_count, kMaxPrefetchCount});
  std::vector<std::string> names;
  if (batch_count < 2 || listing.prefetched_count > batch_count) return names;
  while (names.size() < batch_count && listing.prefetched_count < listing.files.size())
    names.push_back(listing.files[listing.prefetched_count++].second);
  return names;
}

void ListingTable::RecordOpen(pid_t thread_id, const FileInfo& file, bool can_write) {
  const std::scoped_lock lock(mutex_);
  const auto found = listings_.find({thread_id, file.parent});
  if (found == listings_.end() || found->second.last_file != file.id) return;
  // The open has made one getattr request itself, so a second one shows a stat.
  if (can_write || !found->second.is_last_stat_repeated)
    found->second = {.is_disabled = true, .use_time = found->second.use_time};
}

void ListingTable::SaveSize(FileId file, const LeasedSize& size) {
  const std::scoped_lock lock(mutex_);
  sizes_[file] = size;
}

std::optional<LeasedSize> ListingTable::TakeSize(const FileInfo& file, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const auto entry = sizes_.extract(file.id);
  if (entry.empty() || !entry.mapped().IsCurrent(now) ||
      entry.mapped().truncate_revision != file.last_truncate.revision) {
    return std::nullopt;
  }
  return entry.mapped();
}

void ListingTable::RemoveExpired(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(sizes_, [now](const auto& entry) { return entry.second.expiry <= now; });
  std::erase_if(listings_, [now](const auto& entry) {
    return entry.second.use_time + kListingLifetime <= now;
  });
  file_count_ = 0;
  for (const auto& entry : listings_) file_count_ += entry.second.files.size();
}

}  // namespace stripeflow::mount
