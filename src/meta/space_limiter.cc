#include "meta/space_limiter.h"

#include <algorithm>

#include "meta/schema.h"

namespace stripeflow::meta {
namespace {

// etcd's own estimate of what a key costs beside its bytes.
constexpr std::uint64_t kKeyOverheadBytes = 256;
// A compaction visits every key, so the growth that starts one is a fraction of the database.
constexpr std::uint64_t kMinGrowthBytes = 8 * kMiB;
constexpr Duration kCompactionInterval = 5s;

std::uint64_t GetLimit(const MetadataSpace& space, WriteClass write_class) {
  switch (write_class) {
    case WriteClass::kCreation:
      return space.GetCreateLimit();
    case WriteClass::kOutcomeOnly:
      return space.quota_bytes / 100 * 55;
    case WriteClass::kChange:
      return space.quota_bytes / 100 * 65;
    case WriteClass::kDeletion:
      break;
  }
  return space.quota_bytes / 100 * 85;
}

template <typename Write>
std::size_t CountKeys(const std::vector<Write>& writes, const Table& table) {
  return std::ranges::count_if(
      writes, [&](const Write& write) { return write.key.starts_with(table.prefix); });
}

}  // namespace

WriteClass ClassifyWrites(const Transaction& transaction) {
  if (!transaction.has_writes()) return WriteClass::kOutcomeOnly;
  const std::size_t added_count = CountKeys(transaction.puts, kEntries);
  const std::size_t removed_count = CountKeys(transaction.deletions, kEntries);
  if (added_count > removed_count) return WriteClass::kCreation;
  const bool deletes = removed_count > added_count || CountKeys(transaction.deletions, kFiles) > 0;
  return deletes ? WriteClass::kDeletion : WriteClass::kChange;
}

Task<Status> SpaceLimiter::Poll() {
  const std::uint64_t earlier_bytes = current_bytes_;
  SF_CO_ASSIGN_OR_RETURN(const DatabaseStatus status, co_await database_.GetStatus());
  measured_ = status.space;
  previous_bytes_ = earlier_bytes;
  current_bytes_ -= earlier_bytes;
  min_used_bytes_ = std::min(min_used_bytes_, measured_.used_bytes);
  const bool has_grown =
      measured_.used_bytes - min_used_bytes_ > std::max(kMinGrowthBytes, min_used_bytes_ / 4);
  if (!(has_refused_ || has_grown) || clock_.Now() < next_compaction_time_) co_return Status();
  min_used_bytes_ = measured_.used_bytes;
  has_refused_ = false;
  next_compaction_time_ = clock_.Now() + kCompactionInterval;
  co_return co_await database_.Compact(status.revision);
}

MetadataSpace SpaceLimiter::GetSpace() const {
  MetadataSpace space = measured_;
  space.used_bytes += previous_bytes_ + current_bytes_;
  return space;
}

Status SpaceLimiter::CheckRoom(WriteClass write_class) {
  const MetadataSpace space = GetSpace();
  const std::uint64_t limit = GetLimit(space, write_class);
  if (space.used_bytes < limit) return {};
  has_refused_ = true;
  // An excess that is only estimated may be gone after the next measurement.
  const bool is_final = write_class != WriteClass::kDeletion && measured_.used_bytes >= limit;
  return MakeError(is_final ? ENOSPC : kMetaUnavailableError,
                   "the metadata store is full: etcd has used_bytes={} of quota_bytes={}, and this "
                   "call needs less than {}",
                   space.used_bytes, space.quota_bytes, limit);
}

void SpaceLimiter::NoteWrites(const Transaction& transaction) {
  for (const Put& put : transaction.puts) {
    current_bytes_ += kKeyOverheadBytes + put.key.size() + put.value.size();
  }
  current_bytes_ += transaction.deletions.size() * kKeyOverheadBytes;
}

}  // namespace stripeflow::meta
