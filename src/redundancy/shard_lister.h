#pragma once

#include <map>

#include "base/async.h"
#include "protocol/shard_messages.h"
#include "redundancy/peer_table.h"

namespace stripeflow {

using FragmentMap = std::map<FragmentKey, FragmentEntry>;

// Adds `entry`, or what it tells of a known fragment: a group names the holder, a copy the
// delegate.
void MergeEntry(FragmentMap& entries, const FragmentEntry& entry);

// What the servers of a file know of one shard's fragments.
struct MergedListing {
  FileState state;
  FragmentMap entries;
  std::uint64_t max_span = 0;
  WindowBound end;  // `entries` are complete from the requested start to this key.
};

// Collects the descriptors of a shard without its disk. An acknowledged fragment is described in
// two failure domains: at the holder of its parity, and at its home or delegate.
class ShardLister {
 public:
  ShardLister(EventLoop& loop, Network& network, const SecretKey& cluster_key,
              const ClusterView& view, ServerId shard);

  void UpdateView(const ClusterView& view) { peers_.Update(view); }

  // Asks every other server of `layout`, and fills in the shard and the dependencies of `request`.
  // Each server is asked until it has reported `max_entry_count` entries or visited all keys.
  // Returns kRetryError unless all answer and at most one domain lacks records (I20).
  Task<Result<MergedListing>> List(const Layout& layout, ListShardRequest request);

 private:
  // Returns whether `server` lacks records.
  Task<Result<bool>> ListServer(Dependency server, ListShardRequest request, MergedListing& merged);

  const ServerId shard_;
  PeerTable peers_;
  Semaphore permits_;
};

}  // namespace stripeflow
