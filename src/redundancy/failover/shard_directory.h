#pragma once

#include <list>
#include <memory>

#include "meta_client/meta_client.h"
#include "redundancy/failover/shard_lister.h"
#include "redundancy/redundancy_manager.h"
#include "store/store.h"

namespace stripeflow {

// The index of an acting owner: a bounded cache of what the other servers know of its shard, loaded
// by range when a request needs it. Every update describes something that is already durable on
// those servers, so any part of the cache can be dropped at any time.
//
// Queries return kRetryError while a server that they need is unavailable or slow.
class ShardDirectory {
 public:
  // `view` has this owner's registration.
  ShardDirectory(Network& network, MetaClient& meta, const RedundancyOptions& options,
                 const ClusterView& view);

  void UpdateView(const ClusterView& view);
  // `host` is told of the changes that listings make to the bytes of a file. It may be null.
  void SetHost(RedundancyHost* host) { host_ = host; }
  void DropCache();
  bool IsPartitioned() const { return lister_.is_partitioned(); }

  // As the methods of Store, for this shard.
  Task<Result<FileState>> GetFileState(FileId file);
  Task<Result<RangeSnapshot>> FindFragments(FileId file, std::vector<Extent> ranges);
  Task<Result<std::vector<StoredFragment>>> ListFragments(FileId file, WindowBound start,
                                                          std::size_t limit);

  // `entry` is kRemote, and replaces what is known of the fragment's location.
  void PutFragment(FileId file, const FragmentEntry& entry);
  void FreeFragment(FileId file, const FragmentKey& key);
  void UpdateFile(FileId file, const FileState& update);

 private:
  using BucketKey = std::pair<FileId, std::uint64_t>;

  // A load or its result. It receives the updates from its creation, which precedes the listing.
  struct Loadable {
    explicit Loadable(EventLoop& loop) : load_ended(loop) {}
    std::optional<Status> outcome;
    Condition load_ended;
  };
  struct File : Loadable {
    using Loadable::Loadable;
    Layout layout;
    FileState state;
    std::uint64_t max_span = 0;  // How far before a range an overlapping fragment can start.
    std::size_t bucket_count = 0;
    std::list<FileId>::iterator idle_position;  // Valid while `bucket_count` is 0.
  };
  // The fragments that have bytes in, or on both sides of, one fixed range of local offsets.
  struct Bucket : Loadable {
    using Loadable::Loadable;
    std::shared_ptr<File> file;
    FragmentMap entries;
    std::size_t key_index = 0;  // In `bucket_keys_`.
  };
  using BucketPtr = std::shared_ptr<Bucket>;

  // Starts the load of a bucket that is not cached. The first of a file also loads its state, which
  // takes a lookup and a scan of all its keys. The file therefore outlasts its buckets.
  BucketPtr GetBucket(BucketKey key);
  Task<Result<std::shared_ptr<File>>> GetLoadedFile(FileId file);
  Task<Status> WaitForLoad(Loadable& loadable, FileId file);
  Task<> RunLoad(BucketKey key, BucketPtr bucket, bool loads_file);
  Task<Status> LoadBucket(BucketKey key, Bucket& bucket, bool loads_file);
  // The servers that a load which starts now must not leave out.
  std::set<ServerId> ListRequiredServers(FileId file, const Layout& layout) const;
  // For what the cache cannot answer. The result also has the fragments that are put meanwhile.
  Task<Result<MergedListing>> ListUncached(File& file, ShardQuery query);
  Task<Result<RangeSnapshot>> FindUncached(FileId file, std::vector<Extent> ranges);
  // Await it right before AddListedEntries.
  Task<> AnnounceNewCopies(FileId file, const FragmentMap& entries);
  void AddListedEntries(FileId file, const FragmentMap& entries);
  // `entries` is a complete listing of the keys from `start` to `end`.
  void EraseStaleBuckets(FileId file, const FragmentMap& entries, WindowBound start,
                         WindowBound end);
  void AddEntry(Bucket& bucket, const FragmentEntry& entry);
  // The cached buckets that the fragment belongs to. It raises the file's `max_span`.
  std::vector<Bucket*> PrepareBuckets(FileId file, const Fragment& fragment);
  void EraseBucket(BucketKey key);
  void EraseFile(FileId file);
  void EvictBuckets();

  EventLoop& loop_;
  MetaClient& meta_;
  RedundancyHost* host_ = nullptr;
  const ServerId shard_;
  const std::uint64_t bucket_size_;
  const std::size_t max_entry_count_;
  ShardLister lister_;
  std::map<FileId, std::shared_ptr<File>> files_;
  std::map<BucketKey, BucketPtr> buckets_;
  std::vector<BucketKey> bucket_keys_;                         // In no order.
  std::list<FileId> idle_files_;                               // Without a bucket; oldest first.
  std::list<std::pair<FileId, FragmentMap>> concurrent_puts_;  // One for each ListUncached.
  std::size_t entry_count_ = 0;
  TaskScope loads_;
};

}  // namespace stripeflow
