#include "meta/quota/space_limiter.h"

#include <algorithm>

#include "meta/schema.h"

namespace stripeflow::meta {
namespace {

// etcd's own estimate of what a key costs beside its bytes.
constexpr std::uint64_t kKeyOverheadBytes = 256;
// A compaction visits every key, so the growth that starts one is a fraction of the database.
constexpr std::uint64_t kMinGrowthBytes = 8 * kMiB;
// It also stops etcd for a flush after every 1,000 keys. It therefore waits for the end of a burst,
// which is a higher growth between two polls, until the database has grown by this part of the
// quota.
constexpr std::uint64_t kMinBurstBytesPerPoll = 256 * kKiB;
constexpr std::uint64_t kBurstQuotaDivisor = 16;
constexpr Duration kMaxBurstPause = 2s;
constexpr Duration kCompactionInterval = 5s;
constexpr std::uint64_t kReserveShareCount = 16;
// With its part of the keys of a file that has no other lock.
constexpr std::uint64_t kLockBytes = 256;

std::uint64_t GetReserveSize(const MetadataSpace& space) { return space.GetCreateLimit() / 10; }

bool UsesReserve(const MetadataSpace& space) {
  return space.used_bytes + GetReserveSize(space) >= space.GetCreateLimit();
}

std::uint64_t GetLimit(const MetadataSpace& space, WriteClass write_class) {
  switch (write_class) {
    case WriteClass::kCreation:
      return space.GetCreateLimit();
    case WriteClass::kOutcomeOnly:
      return space.quota_bytes / 100 * 55;
    case WriteClass::kChange:
      return space.quota_bytes / 100 * 65;
    case WriteClass::kDeletion:
      return space.quota_bytes / 100 * 85;
    case WriteClass::kEssential:
      break;
  }
  return space.quota_bytes / 100 * 90;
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

std::int64_t MeasureNamespaceGrowth(const Transaction& transaction, const SnapshotStore& reads) {
  const auto get_size = [](const std::string& key, std::string_view value) -> std::int64_t {
    const auto has_key = [&](const Table& table) { return key.starts_with(table.prefix); };
    if (std::ranges::none_of(std::array{kFiles, kEntries, kLinks, kUserAttributes}, has_key))
      return 0;
    return static_cast<std::int64_t>(kKeyOverheadBytes + key.size() + value.size());
  };
  std::int64_t growth = 0;
  for (const Put& put : transaction.puts) {
    const KeyValue* previous = reads.FindReadEntry(put.key);
    growth += get_size(put.key, put.value) -
              (previous != nullptr ? get_size(put.key, previous->value) : 0);
  }
  for (const KeyRange& deletion : transaction.deletions) {
    const KeyValue* previous = reads.FindReadEntry(deletion.key);
    growth -= get_size(deletion.key, previous != nullptr ? previous->value : std::string_view());
  }
  return growth;
}

std::uint64_t MeasureEventGrowth(const Transaction& transaction) {
  if (ClassifyWrites(transaction) == WriteClass::kDeletion) return 0;
  std::uint64_t size = 0;
  for (const Put& put : transaction.puts) {
    if (put.key.starts_with(kNewEvents.prefix)) {
      size += kKeyOverheadBytes + put.key.size() + put.value.size();
    }
  }
  return size;
}

Task<Status> SpaceLimiter::Poll() {
  const std::uint64_t earlier_bytes = current_bytes_;
  SF_CO_ASSIGN_OR_RETURN(const DatabaseStatus status, co_await database_.GetStatus());
  if (status.space.used_bytes > measured_.used_bytes + kMinBurstBytesPerPoll)
    burst_end_time_ = clock_.Now() + kMaxBurstPause;
  measured_ = status.space;
  previous_bytes_ = earlier_bytes;
  current_bytes_ -= earlier_bytes;
  min_used_bytes_ = std::min(min_used_bytes_, measured_.used_bytes);
  if (!UsesReserve(GetSpace())) users_ = {};
  // Old revisions count for no user, so they must not fill the reserve.
  const std::uint64_t burst_growth =
      clock_.Now() < burst_end_time_ ? measured_.quota_bytes / kBurstQuotaDivisor : 0;
  const std::uint64_t max_growth =
      UsesReserve(measured_) ? GetReserveSize(measured_) / 8
                             : std::max({kMinGrowthBytes, min_used_bytes_ / 4, burst_growth});
  const bool has_grown = measured_.used_bytes - min_used_bytes_ > max_growth;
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

Status SpaceLimiter::CheckFreeSpace(WriteClass write_class, std::uint32_t uid) {
  const MetadataSpace space = GetSpace();
  const std::uint64_t limit = GetLimit(space, write_class);
  const bool may_fail = write_class < WriteClass::kDeletion;
  const std::uint64_t share = GetReserveSize(space) / kReserveShareCount;
  const bool exceeds_share =
      may_fail && uid != 0 && UsesReserve(space) && users_.GetSize(uid, clock_.Now()) >= share;
  if (space.used_bytes < limit && !exceeds_share) return {};
  has_refused_ = true;
  // An excess that is only estimated may be gone after the next measurement.
  if (exceeds_share) {
    return MakeError(
        UsesReserve(measured_) ? ENOSPC : kMetaUnavailableError,
        "the metadata store is full: uid={} has used its share of {} bytes of etcd's reserve", uid,
        share);
  }
  const bool is_final = may_fail && measured_.used_bytes >= limit;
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

void SpaceLimiter::NoteMutation(std::uint32_t uid, std::int64_t growth, std::size_t outcome_size) {
  if (!UsesReserve(GetSpace())) return;
  users_.AddMutation(uid, growth, kKeyOverheadBytes + outcome_size, clock_.Now());
}

void SpaceLimiter::NoteEvent(std::uint32_t uid, Revision revision, std::uint64_t size) {
  if (size != 0 && uid != 0 && UsesReserve(GetSpace())) users_.AddEvent(uid, revision, size);
}

void SpaceLimiter::NoteLockCount(std::uint32_t uid, FileId file, const FileLock& lock,
                                 std::size_t count) {
  if (UsesReserve(GetSpace())) users_.SetLockSize(uid, file, lock, count * kLockBytes);
}

}  // namespace stripeflow::meta
