#include "redundancy/failover/shard_directory.h"

#include <set>

#include "base/scope_exit.h"
#include "protocol/shard_map.h"
#include "redundancy/catch_up/recent_ranges.h"
#include "redundancy/extents.h"
#include "redundancy/layout_cache.h"

namespace stripeflow {
namespace {

// A query may hold buffers. The load continues, and the query's retry finds it.
constexpr Duration kLoadWaitTimeout = 1s;
// The memory of a bucket without entries, in entries.
constexpr std::size_t kBucketOverhead = 8;
// The cache has one file without buckets for this many entries.
constexpr std::size_t kEntryCountPerIdleFile = 4;
// Fewer freed entries in a bucket cost less than its next load.
constexpr std::size_t kMinStaleEntryCount = 16;
// A longer range, as in a search for data, is mostly empty.
constexpr std::uint64_t kMaxBucketCountPerRange = 64;
constexpr std::uint32_t kUnlimitedCount = std::numeric_limits<std::uint32_t>::max();

std::vector<StoredFragment> ToStoredFragments(FragmentMap entries) {
  std::vector<StoredFragment> fragments;
  fragments.reserve(entries.size());
  for (auto& [key, entry] : entries) fragments.push_back({std::move(entry)});
  return fragments;
}

// ShardLister sets the hint only if it has listed a whole group.
bool LacksGroup(const FragmentEntry& entry) { return entry.fragment.holder_hint == kNoServer; }

}  // namespace

// With the default page size, a bucket has 64 chunks, and the cache 524,288 entries and 131,072
// files without a bucket.
ShardDirectory::ShardDirectory(Network& network, MetaClient& meta, const RedundancyOptions& options,
                               const ClusterView& view)
    : loop_(meta.loop()),
      meta_(meta),
      shard_(options.server_id),
      bucket_size_(view.settings.chunk_size * DivideRoundingUp(options.page_size, 8)),
      max_entry_count_(2 * options.page_size * options.page_size + 8 * kBucketOverhead),
      lister_(loop_, network, options.cluster_key, view, shard_) {}

void ShardDirectory::UpdateView(const ClusterView& view) {
  const auto has_restarted = [&](ServerId id) {
    const ServerInfo* earlier = lister_.view().FindServer(id);
    const ServerInfo* current = view.FindServer(id);
    return earlier == nullptr || current == nullptr ? earlier != current
                                                    : earlier->incarnation != current->incarnation;
  };
  const bool has_any_restart = std::ranges::any_of(view.servers, has_restarted, &ServerInfo::id);
  if (!has_any_restart && view.servers.size() == lister_.view().servers.size())
    return lister_.UpdateView(view);
  // A server that is back has copies and groups that the cached listings of its files lack.
  std::set<FileId> outdated_files;
  for (const auto& [id, file] : files_) {
    const std::vector<ServerId>& servers = file->layout.servers;
    if (servers.empty() ? has_any_restart : std::ranges::any_of(servers, has_restarted))
      outdated_files.insert(id);
  }
  lister_.UpdateView(view);
  for (const FileId file : outdated_files) EraseFile(file);
}

void ShardDirectory::DropCache() {
  while (!files_.empty()) EraseFile(files_.begin()->first);
}

Task<Result<FileState>> ShardDirectory::GetFileState(FileId file) {
  SF_CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> loaded, co_await GetLoadedFile(file));
  co_return loaded->state;
}

Task<Result<RangeSnapshot>> ShardDirectory::FindFragments(FileId file, std::vector<Extent> ranges) {
  std::set<std::uint64_t> indexes;
  for (const Extent& range : ranges) {
    if (range.size / bucket_size_ > kMaxBucketCountPerRange)
      co_return co_await FindUncached(file, ranges);
    for (std::uint64_t index = range.offset / bucket_size_; index * bucket_size_ < range.end();) {
      indexes.insert(index++);
    }
  }
  if (indexes.empty()) indexes.insert(0);
  std::vector<BucketPtr> buckets;
  buckets.reserve(indexes.size());
  for (const std::uint64_t index : indexes) buckets.push_back(GetBucket({file, index}));
  for (const BucketPtr& bucket : buckets)
    SF_CO_RETURN_IF_ERROR(co_await WaitForLoad(*bucket, file));
  RangeSnapshot snapshot;
  FragmentMap entries;
  for (const BucketPtr& bucket : buckets) {
    snapshot.state.Merge(bucket->file->state);
    for (const auto& [key, entry] : bucket->entries) {
      if (HaveCommonBytes(entry.fragment.extents, ranges)) MergeEntry(entries, entry);
    }
  }
  if (!snapshot.state.is_deleted) snapshot.fragments = ToStoredFragments(std::move(entries));
  co_return snapshot;
}

// The cache does not know which buckets are empty, so this always asks the other servers.
Task<Result<std::vector<StoredFragment>>> ShardDirectory::ListFragments(FileId file,
                                                                        WindowBound start,
                                                                        std::size_t limit) {
  SF_CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> loaded, co_await GetLoadedFile(file));
  FragmentMap entries;
  ShardQuery query{.file = file, .keys = {start}, .range = kAllOffsets};
  while (!loaded->state.is_deleted && entries.size() < limit && query.keys.start < kEndOfFile) {
    // Each server has about an equal part of the descriptors.
    query.max_entry_count = 4 * (limit - entries.size()) / loaded->layout.servers.size() + 1;
    SF_CO_ASSIGN_OR_RETURN(MergedListing listing, co_await ListUncached(*loaded, query));
    listing.entries.erase(listing.entries.lower_bound(listing.end.ToKey(shard_)),
                          listing.entries.end());
    listing.entries.erase(listing.entries.begin(),
                          listing.entries.lower_bound(start.ToKey(shard_)));
    entries.merge(listing.entries);
    query.keys.start = listing.end;
  }
  EraseStaleBuckets(file, entries, start, query.keys.start);
  co_await AnnounceNewCopies(file, entries);
  if (loaded->state.is_deleted) entries.clear();
  // A cached copy is not announced again.
  for (const auto& [key, entry] : entries) {
    if (LacksGroup(entry)) GetBucket({file, key.offset / bucket_size_});
  }
  AddListedEntries(file, entries);
  std::vector<StoredFragment> fragments = ToStoredFragments(std::move(entries));
  fragments.resize(std::min(fragments.size(), limit));
  co_return fragments;
}

Task<Result<RangeSnapshot>> ShardDirectory::FindUncached(FileId file, std::vector<Extent> ranges) {
  SF_CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> loaded, co_await GetLoadedFile(file));
  if (loaded->state.is_deleted) co_return RangeSnapshot{loaded->state};
  const Extent span = GetSpan(ranges);
  const ShardQuery query{
      .file = file,
      .keys = {{span.offset - std::min(span.offset, loaded->max_span)}, {span.end()}},
      .range = span,
      .max_entry_count = kUnlimitedCount};
  SF_CO_ASSIGN_OR_RETURN(MergedListing listing, co_await ListUncached(*loaded, query));
  std::erase_if(listing.entries, [&](const auto& item) {
    return loaded->state.is_deleted || !HaveCommonBytes(item.second.fragment.extents, ranges);
  });
  co_return RangeSnapshot{loaded->state, ToStoredFragments(std::move(listing.entries))};
}

Task<Result<MergedListing>> ShardDirectory::ListUncached(File& file, ShardQuery query) {
  const auto puts = concurrent_puts_.emplace(concurrent_puts_.end(), query.file, FragmentMap());
  const ScopeExit stop_collecting([&] { concurrent_puts_.erase(puts); });
  query.known_truncate_revision = file.state.GetTruncateRevision();
  SF_CO_ASSIGN_OR_RETURN(MergedListing listing, co_await lister_.List(file.layout, query));
  file.state.Merge(listing.state);
  for (const auto& [key, entry] : puts->second) MergeEntry(listing.entries, entry);
  co_return listing;
}

void ShardDirectory::PutFragment(FileId file, const FragmentEntry& entry) {
  for (auto& [listed_file, puts] : concurrent_puts_) {
    if (listed_file == file) MergeEntry(puts, entry);
  }
  for (Bucket* bucket : PrepareBuckets(file, entry.fragment)) {
    AddEntry(*bucket, entry);
    bucket->entries.at(entry.fragment.GetKey()).delegate = entry.delegate;
  }
  EvictBuckets();
}

void ShardDirectory::FreeFragment(FileId file, const FragmentKey& key) {
  const auto found = files_.find(file);
  if (found == files_.end()) return;
  const auto end =
      buckets_.upper_bound({file, (key.offset + found->second->max_span) / bucket_size_});
  for (auto bucket = buckets_.lower_bound({file, key.offset / bucket_size_}); bucket != end;
       ++bucket) {
    entry_count_ -= bucket->second->entries.erase(key);
  }
}

void ShardDirectory::UpdateFile(FileId file, const FileState& update) {
  const auto found = files_.find(file);
  if (found != files_.end()) found->second->state.Merge(update);
  if (!update.migration.IsSealed()) return;
  // The disks have every write that can still be acknowledged, even if its location is not here.
  EraseFile(file);
}

void ShardDirectory::EraseFile(FileId file) {
  for (auto bucket = buckets_.lower_bound({file, 0});
       bucket != buckets_.end() && bucket->first.first == file;) {
    EraseBucket(bucket++->first);
  }
  if (const auto erased = files_.extract(file)) idle_files_.erase(erased.mapped()->idle_position);
}

ShardDirectory::BucketPtr ShardDirectory::GetBucket(BucketKey key) {
  if (const auto found = buckets_.find(key); found != buckets_.end()) return found->second;
  EvictBuckets();
  const auto [file, loads_file] = files_.try_emplace(key.first);
  if (loads_file) file->second = std::make_shared<File>(loop_);
  BucketPtr bucket = buckets_[key] = std::make_shared<Bucket>(loop_);
  bucket->file = file->second;
  if (bucket->file->bucket_count++ == 0 && !loads_file)
    idle_files_.erase(bucket->file->idle_position);
  bucket->key_index = bucket_keys_.size();
  bucket_keys_.push_back(key);
  entry_count_ += kBucketOverhead;
  loads_.Spawn(RunLoad(key, bucket, loads_file));
  return bucket;
}

Task<Result<std::shared_ptr<ShardDirectory::File>>> ShardDirectory::GetLoadedFile(FileId file) {
  const auto found = files_.find(file);
  std::shared_ptr<File> cached = found != files_.end() ? found->second : GetBucket({file, 0})->file;
  SF_CO_RETURN_IF_ERROR(co_await WaitForLoad(*cached, file));
  co_return cached;
}

Task<Status> ShardDirectory::WaitForLoad(Loadable& loadable, FileId file) {
  if (!loadable.outcome) co_await loadable.load_ended.WaitUntil(loop_.Now() + kLoadWaitTimeout);
  if (loadable.outcome) co_return *loadable.outcome;
  co_return MakeError(kRetryError, "shard={} is loading the descriptors of file={}", shard_, file);
}

Task<> ShardDirectory::RunLoad(BucketKey key, BucketPtr bucket, bool loads_file) {
  Status status = co_await LoadBucket(key, *bucket, loads_file);
  const auto cached = buckets_.find(key);
  // A pass may move a fragment while the servers are listed, so a load needs the updates.
  if (cached == buckets_.end() || cached->second != bucket) {
    status = MakeError(kRetryError, "a server restarted while file={} was listed", key.first);
  } else if (!status.ok()) {
    status = Status(kRetryError, status.message());
    loads_file ? EraseFile(key.first) : EraseBucket(key);
  }
  if (loads_file) {
    bucket->file->outcome = status;
    bucket->file->load_ended.NotifyAll();
  }
  bucket->outcome = std::move(status);
  bucket->load_ended.NotifyAll();
}

Task<Status> ShardDirectory::LoadBucket(BucketKey key, Bucket& bucket, bool loads_file) {
  File& file = *bucket.file;
  ShardQuery query{.file = key.first,
                   .range = {key.second * bucket_size_, bucket_size_},
                   .max_entry_count = kUnlimitedCount};
  if (loads_file) {
    // Earlier truncates come from the other servers, and later ones as events.
    const LookupRequest lookup{.path = {.base = key.first}};
    const Result<FileInfo> info = co_await meta_.Call(lookup, loop_.Now() + kMetaCallTimeout);
    const Status status =
        info.ok() ? CheckServersNotRetired(lister_.view(), key.first, info->layout) : info.status();
    if (status.code() == ESTALE) file.state.Merge({.is_deleted = true});
    if (file.state.is_deleted) co_return Status();
    SF_CO_RETURN_IF_ERROR(info);
    file.layout = info->layout;
    query.min_revision = info->last_truncate.revision;
  } else {
    if (!file.outcome) co_await file.load_ended.Wait();
    SF_CO_RETURN_IF_ERROR(file.outcome.value_or(Status()));
    if (file.state.is_deleted) co_return Status();
    query.known_truncate_revision = file.state.GetTruncateRevision();
    query.keys = {{query.range.offset - std::min(query.range.offset, file.max_span)},
                  {query.range.end()}};
  }
  SF_CO_ASSIGN_OR_RETURN(const MergedListing listing,
                         co_await lister_.ListAvailable(
                             file.layout, query, ListRequiredServers(key.first, file.layout)));
  file.state.Merge(listing.state);
  file.max_span = std::max(file.max_span, listing.max_span);
  co_await AnnounceNewCopies(key.first, listing.entries);
  const auto cached = buckets_.find(key);
  if (cached == buckets_.end() || cached->second.get() != &bucket) co_return Status();
  AddListedEntries(key.first, listing.entries);
  co_return Status();
}

// Until a write has stored its group, only its delegate describes a location that is no longer
// cached. The write may be acknowledged after the load, and does not tell the location again.
std::set<ServerId> ShardDirectory::ListRequiredServers(FileId file, const Layout& layout) const {
  if (host_ == nullptr) return {};
  return host_->ListUnconfirmedDelegates(file).value_or(
      std::set(layout.servers.begin(), layout.servers.end()));
}

// A failed write's copy changes the file when it is first listed, which may be at any later time.
// It has no group then: its writer sends that after the location, and a pass or a read after a
// listing.
Task<> ShardDirectory::AnnounceNewCopies(FileId file, const FragmentMap& entries) {
  const auto is_new = [&](const auto& item) {
    if (!LacksGroup(item.second)) return false;
    const auto bucket = buckets_.find({file, item.first.offset / bucket_size_});
    return bucket == buckets_.end() || !bucket->second->entries.contains(item.first);
  };
  std::vector<Extent> ranges;
  for (const auto& item : entries) {
    if (is_new(item)) ranges.push_back(GetSpan(item.second.fragment.extents));
  }
  while (host_ != nullptr && !ranges.empty()) {
    const TimePoint lease_expiry = host_->AnnounceChange(file);
    if (lease_expiry <= loop_.Now()) {
      for (const Extent range : CoverExtents(ranges)) host_->SendPageNotices(file, range);
      break;
    }
    co_await SleepUntil(loop_, lease_expiry);
  }
}

// A failed write leaves copies without a location, which buckets that were loaded earlier lack. A
// read can find a fragment in any of its buckets, but a fetch by key searches only the first.
void ShardDirectory::AddListedEntries(FileId file, const FragmentMap& entries) {
  for (const auto& [key, entry] : entries) {
    for (Bucket* bucket : PrepareBuckets(file, entry.fragment)) AddEntry(*bucket, entry);
  }
}

// A fragment's home frees it before its delegate does, so a listing in between caches it again. No
// pass frees it a second time. Erasing only that entry could hide a copy which a concurrent listing
// has found, whereas a bucket can be dropped at any time.
void ShardDirectory::EraseStaleBuckets(FileId file, const FragmentMap& entries, WindowBound start,
                                       WindowBound end) {
  const FragmentKey start_key = start.ToKey(shard_);
  const FragmentKey end_key = end.ToKey(shard_);
  const BucketKey last_key(file, end_key.offset / bucket_size_);
  for (auto next = buckets_.lower_bound({file, start_key.offset / bucket_size_});
       next != buckets_.end() && next->first <= last_key;) {
    const auto& [key, bucket] = *next++;
    const FragmentMap& cached = bucket->entries;
    std::size_t listed_count = 0;
    std::size_t stale_count = 0;
    for (auto entry = cached.lower_bound(start_key);
         entry != cached.end() && entry->first < end_key; ++entry) {
      ++(entries.contains(entry->first) ? listed_count : stale_count);
    }
    if (bucket->outcome && stale_count >= std::max(listed_count, kMinStaleEntryCount))
      EraseBucket(key);
  }
}

void ShardDirectory::AddEntry(Bucket& bucket, const FragmentEntry& entry) {
  entry_count_ -= bucket.entries.size();
  MergeEntry(bucket.entries, entry);
  entry_count_ += bucket.entries.size();
}

std::vector<ShardDirectory::Bucket*> ShardDirectory::PrepareBuckets(FileId file,
                                                                    const Fragment& fragment) {
  std::vector<Bucket*> buckets;
  const auto found = files_.find(file);
  if (found == files_.end()) return buckets;
  const Extent span = GetSpan(fragment.extents);
  found->second->max_span = std::max(found->second->max_span, span.size);
  const auto end = buckets_.upper_bound({file, (span.end() - 1) / bucket_size_});
  for (auto bucket = buckets_.lower_bound({file, span.offset / bucket_size_}); bucket != end;
       ++bucket) {
    buckets.push_back(bucket->second.get());
  }
  return buckets;
}

void ShardDirectory::EraseBucket(BucketKey key) {
  const BucketPtr bucket = std::move(buckets_.extract(key).mapped());
  entry_count_ -= bucket->entries.size() + kBucketOverhead;
  const BucketKey moved_key = bucket_keys_[bucket->key_index] = bucket_keys_.back();
  bucket_keys_.pop_back();
  if (moved_key != key) buckets_.at(moved_key)->key_index = bucket->key_index;
  if (--bucket->file->bucket_count == 0)
    bucket->file->idle_position = idle_files_.insert(idle_files_.end(), key.first);
}

// At random: a job visits its files in turn, so the least recently used bucket is needed next.
void ShardDirectory::EvictBuckets() {
  for (std::size_t loading_count = 0;
       entry_count_ > max_entry_count_ && loading_count < bucket_keys_.size();) {
    const BucketKey candidate = bucket_keys_[loop_.GenerateRandom() % bucket_keys_.size()];
    if (buckets_.at(candidate)->outcome) {
      EraseBucket(candidate);
    } else {
      ++loading_count;
    }
  }
  while (idle_files_.size() > max_entry_count_ / kEntryCountPerIdleFile)
    EraseFile(idle_files_.front());
}

}  // namespace stripeflow
