#include "store/index/caching_index.h"

#include <mutex>

#include "store/index/sorted_run.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxRangeEntryCount = 64;
// The memory of a cached range, beyond its keys and entries.
constexpr std::size_t kRangeOverhead = 256;
// The lookups and entries that a non-blocking snapshot takes from the cache.
constexpr std::size_t kMaxNonBlockingStepCount = 512;

// All entries from `begin` up to but excluding `end`.
struct CachedRange {
  std::string begin;
  std::string end;
  // Nullopt if there are more than kMaxRangeEntryCount.
  std::optional<SortedRun> entries;
};

// Ranges of one state of the index. Thread-safe.
class RangeCache {
 public:
  explicit RangeCache(std::size_t max_size) : max_size_(max_size) {}

  // Returns the range that starts last at or before `begin`, if it extends to `end`.
  std::shared_ptr<const CachedRange> FindRange(std::string_view begin, std::string_view end) {
    const std::lock_guard lock(mutex_);
    const auto range = ranges_.lower_bound(begin);
    return range != ranges_.end() && end <= range->second->end ? range->second : nullptr;
  }

  // `entries` is null if they are too many.
  void AddRange(std::string_view begin, std::string_view end, const IndexBatch* entries) {
    const auto range = std::make_shared<CachedRange>();
    range->begin = begin;
    range->end = end;
    std::size_t size = kRangeOverhead + begin.size() + end.size();
    if (entries != nullptr) size += range->entries.emplace(*entries).GetMemorySize();
    RangeMap evicted;  // Destroyed after the lock is released.
    const std::lock_guard lock(mutex_);
    if (size_ + size > max_size_) {
      evicted.swap(ranges_);
      size_ = 0;
    }
    ranges_.erase(begin);
    ranges_.emplace(range->begin, range);
    size_ += size;
  }

 private:
  // By descending `begin`.
  using RangeMap = std::map<std::string_view, std::shared_ptr<const CachedRange>, std::greater<>>;

  const std::size_t max_size_;
  std::mutex mutex_;
  RangeMap ranges_;
  std::size_t size_ = 0;  // It includes the replaced ranges.
};

class CachingSnapshot final : public IndexSnapshot {
 public:
  CachingSnapshot(std::unique_ptr<IndexSnapshot> base, std::shared_ptr<RangeCache> cache,
                  std::size_t max_step_count)
      : base_(std::move(base)), cache_(std::move(cache)), remaining_step_count_(max_step_count) {}

  Result<std::optional<std::string>> Get(std::string_view key) override {
    std::string end(key);
    end.push_back('\0');
    if (const auto range = cache_->FindRange(key, end); range && range->entries) {
      SF_RETURN_IF_ERROR(CountStep());
      const auto entries = range->entries->FindUpdatesFrom(key);
      if (entries.empty() || entries.front().key != key) return std::optional<std::string>();
      return std::optional<std::string>(entries.front().value);
    }
    SF_ASSIGN_OR_RETURN(std::optional<std::string> value, base_->Get(key));
    // Each new record is looked up once before it is stored, so absent keys are not worth caching.
    if (value) {
      const IndexBatch entries = {{std::string(key), value}};
      cache_->AddRange(key, end, &entries);
    }
    return value;
  }

  Status Scan(std::string_view begin, std::string_view end, const Visitor& visitor) override {
    const std::shared_ptr<const CachedRange> range = cache_->FindRange(begin, end);
    if (!range || !range->entries) return base_->Scan(begin, end, visitor);
    SF_RETURN_IF_ERROR(CountStep());
    for (const SortedRun::Update& entry : range->entries->FindUpdatesFrom(begin)) {
      SF_RETURN_IF_ERROR(CountStep());
      if (entry.key >= end || !visitor(entry.key, *entry.value)) break;
    }
    return {};
  }

  Status Prefetch(std::string_view begin, std::string_view end) override {
    if (cache_->FindRange(begin, end)) return {};
    IndexBatch entries;
    SF_RETURN_IF_ERROR(base_->Scan(begin, end, [&](std::string_view key, std::string_view value) {
      entries.emplace_hint(entries.end(), key, value);
      return entries.size() <= kMaxRangeEntryCount;
    }));
    cache_->AddRange(begin, end, entries.size() <= kMaxRangeEntryCount ? &entries : nullptr);
    return {};
  }

 private:
  Status CountStep() {
    if (remaining_step_count_ == 0) return {EWOULDBLOCK, "index: the query needs a thread"};
    --remaining_step_count_;
    return {};
  }

  const std::unique_ptr<IndexSnapshot> base_;
  const std::shared_ptr<RangeCache> cache_;
  std::size_t remaining_step_count_;
};

class CachingIndex final : public Index {
 public:
  CachingIndex(std::unique_ptr<Index> base, std::size_t cache_size)
      : base_(std::move(base)), cache_size_(cache_size) {}

  std::unique_ptr<IndexSnapshot> TakeSnapshot() override {
    const std::lock_guard lock(cache_mutex_);
    return CombineWithCache(base_->TakeSnapshot(), SIZE_MAX);
  }

  std::unique_ptr<IndexSnapshot> TakeNonBlockingSnapshot() override {
    const std::unique_lock lock(cache_mutex_, std::try_to_lock);
    if (!lock) return nullptr;
    return CombineWithCache(base_->TakeNonBlockingSnapshot(), kMaxNonBlockingStepCount);
  }

  Status Write(const IndexBatch& batch) override {
    const std::lock_guard lock(write_mutex_);
    ReplaceCache(nullptr);
    Status status = base_->Write(batch);
    ReplaceCache(std::make_shared<RangeCache>(cache_size_));
    return status;
  }

  Status Flush() override { return base_->Flush(); }
  Status Scrub() override { return base_->Scrub(); }
  std::uint64_t GetCompactionSize() override { return base_->GetCompactionSize(); }
  Status CompactDeletedEntries() override { return base_->CompactDeletedEntries(); }

 private:
  std::unique_ptr<IndexSnapshot> CombineWithCache(std::unique_ptr<IndexSnapshot> snapshot,
                                                  std::size_t max_step_count) const {
    if (!snapshot || !cache_) return snapshot;
    return std::make_unique<CachingSnapshot>(std::move(snapshot), cache_, max_step_count);
  }

  void ReplaceCache(std::shared_ptr<RangeCache> cache) {
    const std::lock_guard lock(cache_mutex_);
    cache_.swap(cache);
  }

  const std::unique_ptr<Index> base_;
  const std::size_t cache_size_;
  std::mutex write_mutex_;
  // Snapshots of `base_` are taken under it, so all snapshots with one cache have the same entries.
  std::mutex cache_mutex_;
  // Null during a Write.
  std::shared_ptr<RangeCache> cache_ = std::make_shared<RangeCache>(cache_size_);
};

}  // namespace

std::unique_ptr<Index> CreateCachingIndex(std::unique_ptr<Index> base, std::size_t cache_size) {
  return std::make_unique<CachingIndex>(std::move(base), cache_size);
}

}  // namespace stripeflow
