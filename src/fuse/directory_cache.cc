#include "fuse/directory_cache.h"

namespace stripeflow::mount {
namespace {

// An expired entry still rejects an older version from a delayed reply.
constexpr Duration kRetentionTime = 10s;

}  // namespace

void DirectoryCache::Record(const FileInfo& info, TimePoint now) {
  if (info.type != FileType::kDirectory) return;
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_[info.id];
  if (info.permission_version < entry.info.permission_version) return;
  entry = {info, now + kDirectoryAttributeTimeout};
}

std::optional<FileInfo> DirectoryCache::Find(FileId id, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || entry->second.expiry <= now) return std::nullopt;
  return entry->second.info;
}

bool DirectoryCache::IsKnownDirectory(FileId id) {
  const std::scoped_lock lock(mutex_);
  return entries_.contains(id);
}

void DirectoryCache::RemoveExpired(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(entries_,
                [&](const auto& entry) { return entry.second.expiry + kRetentionTime < now; });
}

}  // namespace stripeflow::mount
