#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "base/async.h"
#include "protocol/shard_messages.h"
#include "redundancy/peers/peer_table.h"

namespace stripeflow {

using FragmentMap = std::map<FragmentKey, FragmentEntry>;

// Adds `entry`, or what it tells of a known fragment: a group names the holder, a copy the
// delegate. A listed fragment without a whole group has no `holder_hint`; the holder of a lone row
// is then its `second_holder_hint`.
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
  const ClusterView& view() const { return peers_.view(); }

  // Asks every other server of `layout`, and fills in the shard of `query`.
  // Each server is asked until it has reported `max_entry_count` entries or visited all keys.
  // Returns kRetryError unless all answer and at most one domain lacks records (I20). Losses
  // that damage marks record do not count.
  Task<Result<MergedListing>> List(const Layout& layout, ShardQuery query);
  // The same, but for a rebuilt shard a silent server only counts as lacking records. The fragments
  // of which it has copies are then kMissing, or absent if they were never acknowledged. None of
  // `required_servers` is left out.
  Task<Result<MergedListing>> ListAvailable(const Layout& layout, ShardQuery query,
                                            std::set<ServerId> required_servers);
  // Whether a listing has needed a server that keeps its lease but cannot be reached from here,
  // and another acting owner may reach it.
  bool is_partitioned() const { return is_partitioned_; }

 private:
  struct Collection;
  struct PendingQuery {
    std::shared_ptr<Collection> collection;
    Incarnation incarnation = 0;  // That the server must answer with.
    ShardQuery query;
  };
  // After a failover every open file needs every server, so their queries share requests.
  struct ServerQueue {
    std::deque<PendingQuery> queries;
    std::size_t request_count = 0;
    std::optional<TimePoint> silence_start_time;  // Set while a request has had no reply since.
    bool is_checking_partition = false;
    bool is_unreachable = false;
  };

  // Sends `query` to the other servers of `layout`, apart from `skipped_servers`.
  Result<std::shared_ptr<Collection>> StartCollection(const Layout& layout, ShardQuery query,
                                                      const std::set<ServerId>& skipped_servers);
  // Waits until all servers have answered or are silent, and returns the latter.
  Task<std::set<ServerId>> WaitForResponsiveServers(Collection& collection);
  Task<Result<MergedListing>> FinishCollection(const Layout& layout, FileId file,
                                               Collection& collection);
  // kRetryError if both descriptors of a fragment may be missing from `collection`.
  Status CheckComplete(const Layout& layout, FileId file, Collection& collection) const;
  // Call it after CheckComplete.
  void SetHolderHints(const Layout& layout, Collection& collection) const;
  void AddQuery(ServerId server, PendingQuery pending);
  Task<> SendQueries(ServerId server);
  Task<> CheckPartition(ServerId server);
  // Whether servers outside this host's domain answer, and none of them can connect to `server`.
  Task<bool> IsIsolated(ServerId server);
  // Returns whether the server must be asked again, with the updated query.
  Result<bool> MergeListing(ServerId server, const ListShardReply& reply, std::size_t index,
                            PendingQuery& pending) const;

  EventLoop& loop_;
  const ServerId shard_;
  PeerTable peers_;
  Semaphore permits_;
  std::map<ServerId, ServerQueue> queues_;
  bool is_partitioned_ = false;
  TaskScope senders_;
};

}  // namespace stripeflow
