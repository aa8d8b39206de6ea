#include "redundancy/failover/shard_lister.h"

#include "base/task_group.h"
#include "protocol/lost_domains.h"
#include "protocol/parity_code.h"
#include "protocol/placement.h"
#include "redundancy/repair/damage_marker.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentListingCount = 256;
// To one server. A slow query does not stop the others.
constexpr std::size_t kConcurrentRequestCount = 2;
constexpr Duration kSilenceTimeout = 500ms;

}  // namespace

// The answers of all servers to one query.
struct ShardLister::Collection {
  explicit Collection(EventLoop& loop) : finished(loop) {}

  void FinishServer(ServerId server, const Status& server_status) {
    if (status.ok()) status = server_status;
    if (!server_status.ok()) failed_servers.insert(server);
    pending_servers.erase(server);
    finished.NotifyAll();
  }

  MergedListing merged;
  std::map<FragmentKey, std::vector<ServerId>> holders;  // Of the rows that have each entry.
  std::map<FragmentKey, std::vector<GroupId>> row_ids;   // The same order, with several rows.
  std::vector<ServerId> lacking_servers;                 // Apart from those in `losses`.
  std::set<ServerId> skipped_servers;  // They lack records too, but only until they answer.
  LossMap losses;
  Status status;
  std::set<ServerId> pending_servers;
  std::set<ServerId> failed_servers;
  std::map<ServerId, std::uint64_t> freed_group_counts;  // From the last reply of each server.
  Condition finished;
};

namespace {

// Rows of two groups do not decode together. RowSurvey decides on those, and on mirrors.
bool HasBothRows(const Placement& placement, const std::vector<ServerId>& holders,
                 const std::vector<GroupId>& row_ids) {
  for (std::size_t first = 0; first < row_ids.size(); ++first) {
    for (std::size_t second = 0; second < first; ++second) {
      if (row_ids[second] == GetOtherRowId(row_ids[first]) &&
          !placement.ExcludeDomains({holders[first]}, {holders[second]}).empty())
        return true;
    }
  }
  return false;
}

}  // namespace

void MergeEntry(FragmentMap& entries, const FragmentEntry& entry) {
  const auto [known, is_new] = entries.try_emplace(entry.fragment.GetKey(), entry);
  if (is_new) return;
  Fragment& fragment = known->second.fragment;
  const bool has_hint =
      entry.fragment.holder_hint != kNoServer || entry.fragment.second_holder_hint != kNoServer;
  if (has_hint && (entry.state == FragmentState::kMissing || fragment.holder_hint == kNoServer)) {
    fragment.holder_hint = entry.fragment.holder_hint;
    fragment.second_holder_hint = entry.fragment.second_holder_hint;
  }
  if (known->second.state == FragmentState::kMissing) {
    known->second.state = entry.state;
    known->second.delegate = entry.delegate;
  }
}

ShardLister::ShardLister(EventLoop& loop, Network& network, const SecretKey& cluster_key,
                         const ClusterView& view, ServerId shard)
    : loop_(loop),
      shard_(shard),
      peers_(loop, network, cluster_key, view),
      permits_(loop, kConcurrentListingCount) {}

Task<Result<MergedListing>> ShardLister::List(const Layout& layout, ShardQuery query) {
  const Semaphore::Permit permit = co_await permits_.Acquire();
  SF_CO_ASSIGN_OR_RETURN(const auto collection, StartCollection(layout, query, {}));
  co_return co_await FinishCollection(layout, query.file, *collection);
}

// Without its copy, a fragment is known only from its group, which a pass may move from a server
// that has yet to list to one that has. The first round therefore only dates the second, which
// counts if no server has freed a group in between.
Task<Result<MergedListing>> ShardLister::ListAvailable(const Layout& layout, ShardQuery query,
                                                       std::set<ServerId> required_servers) {
  const ServerInfo* self = peers_.view().FindServer(shard_);
  if (self == nullptr || !self->shard.is_rebuilt) co_return co_await List(layout, query);
  const Semaphore::Permit permit = co_await permits_.Acquire();
  std::set<ServerId> expired_servers;
  for (const ServerId id : layout.servers) {
    const ServerInfo* server = peers_.view().FindServer(id);
    if (id != shard_ && server != nullptr && server->expired_revision != 0)
      expired_servers.insert(id);
  }
  SF_CO_ASSIGN_OR_RETURN(const auto first, StartCollection(layout, query, expired_servers));
  std::set<ServerId> skipped_servers = co_await WaitForResponsiveServers(*first);
  skipped_servers.insert(expired_servers.begin(), expired_servers.end());
  if (skipped_servers.empty() ||
      !IsLossCovered(peers_.view(), layout,
                     std::vector(skipped_servers.begin(), skipped_servers.end()))) {
    Result<MergedListing> listing = co_await FinishCollection(layout, query.file, *first);
    if (!listing.ok() || expired_servers.empty()) co_return listing;
    skipped_servers = expired_servers;
  }
  for (const ServerId server : first->pending_servers) {
    std::erase_if(queues_[server].queries,
                  [&](const PendingQuery& pending) { return pending.collection == first; });
  }
  for (const ServerId server : skipped_servers) {
    if (!required_servers.contains(server)) continue;
    co_return MakeError(
        kRetryError,
        "shard={} waits for server={}, which may have the only record of an unfinished write",
        shard_, server);
  }
  SF_CO_ASSIGN_OR_RETURN(const auto second, StartCollection(layout, query, skipped_servers));
  SF_CO_ASSIGN_OR_RETURN(MergedListing listing,
                         co_await FinishCollection(layout, query.file, *second));
  if (!std::ranges::includes(first->freed_group_counts, second->freed_group_counts)) {
    co_return MakeError(kRetryError,
                        "groups were freed while shard={} was listed without server={}", shard_,
                        *skipped_servers.begin());
  }
  co_return listing;
}

Result<std::shared_ptr<ShardLister::Collection>> ShardLister::StartCollection(
    const Layout& layout, ShardQuery query, const std::set<ServerId>& skipped_servers) {
  query.shard = shard_;
  auto collection = std::make_shared<Collection>(loop_);
  collection->merged.end = query.keys.end;
  collection->skipped_servers = skipped_servers;
  std::vector<Dependency> sources;
  for (const ServerId id : layout.servers) {
    if (skipped_servers.contains(id)) continue;
    const ServerInfo* server = peers_.view().FindServer(id);
    if (server == nullptr || (id != shard_ && server->expired_revision != 0)) {
      return MakeError(kRetryError, "shard={} waits for server={}, which is down", shard_, id);
    }
    if (server->deferred_loss) collection->losses[id] = *server->deferred_loss;
    if (id != shard_) {
      sources.push_back({id, server->incarnation});
      collection->pending_servers.insert(id);
    } else if (server->HasAbsentDisk() || server->is_degraded) {
      collection->lacking_servers.push_back(id);
    }
  }
  for (const Dependency& source : sources)
    AddQuery(source.server, {collection, source.incarnation, query});
  return collection;
}

Task<std::set<ServerId>> ShardLister::WaitForResponsiveServers(Collection& collection) {
  const TimePoint start_time = loop_.Now();
  while (!collection.pending_servers.empty()) {
    TimePoint deadline = TimePoint::min();
    for (const ServerId server : collection.pending_servers) {
      deadline = std::max(
          deadline, queues_[server].silence_start_time.value_or(start_time) + kSilenceTimeout);
    }
    if (loop_.Now() >= deadline) break;
    co_await collection.finished.WaitUntil(deadline);
  }
  std::set<ServerId> servers = collection.pending_servers;
  servers.insert(collection.failed_servers.begin(), collection.failed_servers.end());
  co_return servers;
}

Task<Result<MergedListing>> ShardLister::FinishCollection(const Layout& layout, FileId file,
                                                          Collection& collection) {
  while (!collection.pending_servers.empty()) co_await collection.finished.Wait();
  if (collection.merged.state.is_deleted) co_return std::move(collection.merged);
  if (!collection.status.ok()) {
    co_return MakeError(kRetryError, "shard={}: {}", shard_, collection.status.message());
  }
  SF_CO_RETURN_IF_ERROR(CheckComplete(layout, file, collection));
  SetHolderHints(layout, collection);
  co_return std::move(collection.merged);
}

Status ShardLister::CheckComplete(const Layout& layout, FileId file, Collection& collection) const {
  std::vector<ServerId>& servers = collection.lacking_servers;
  // The marks of the other servers do not cover what the shard's own disk has.
  const FileState no_marks;
  const FileState& state =
      std::ranges::count(servers, shard_) == 0 ? collection.merged.state : no_marks;
  std::ranges::copy(ListUnmarkedLosses(collection.losses, file, state, shard_),
                    std::back_inserter(servers));
  std::set<ServerId> unlisted = collection.skipped_servers;
  unlisted.insert(servers.begin(), servers.end());
  if (IsLossCovered(peers_.view(), layout, std::vector(unlisted.begin(), unlisted.end())))
    return {};
  return MakeError(kRetryError, "shard={} waits for the disks of servers=[{}]", shard_,
                   fmt::join(unlisted, ","));
}

void ShardLister::SetHolderHints(const Layout& layout, Collection& collection) const {
  const ClusterView& view = peers_.view();
  const Placement placement(view, layout);
  const std::size_t budget = GetLossBudget(view);
  // Once the budget is used up, a fragment has no further loss to survive.
  const bool needs_one_row = CountLostDomains(view, layout, collection.lacking_servers) >= budget;
  for (auto& [key, holders] : collection.holders) {
    Fragment& fragment = collection.merged.entries.at(key).fragment;
    const bool is_whole =
        budget == 1 || needs_one_row || HasBothRows(placement, holders, collection.row_ids[key]);
    const ServerId holder = holders.back();
    if (budget > 1) holders = placement.ExcludeDomains(std::move(holders), {holder});
    if (budget > 1 && !holders.empty()) fragment.second_holder_hint = holders.back();
    (is_whole ? fragment.holder_hint : fragment.second_holder_hint) = holder;
  }
}

void ShardLister::AddQuery(ServerId server, PendingQuery pending) {
  ServerQueue& queue = queues_[server];
  queue.queries.push_back(std::move(pending));
  if (queue.request_count == kConcurrentRequestCount) return;
  ++queue.request_count;
  senders_.Spawn(SendQueries(server));
}

Task<> ShardLister::SendQueries(ServerId server) {
  co_await YieldToLoop(loop_);  // Other files may be about to ask too.
  ServerQueue& queue = queues_[server];
  while (!queue.queries.empty()) {
    ListShardRequest request;
    // The view is at least as new as the one that each query was made with.
    for (const ServerInfo& info : peers_.view().servers) {
      request.dependencies.push_back({info.id, info.incarnation});
    }
    std::vector<PendingQuery> batch;
    for (; !queue.queries.empty() && batch.size() < kMaxShardQueryCount;
         queue.queries.pop_front()) {
      request.queries.push_back(queue.queries.front().query);
      batch.push_back(std::move(queue.queries.front()));
    }
    if (!queue.silence_start_time) queue.silence_start_time = loop_.Now();
    Result<ListShardReply> reply = co_await peers_.Call(server, request, kIndexCallTimeout);
    if (reply.ok()) {
      queue.silence_start_time.reset();
      queue.is_unreachable = false;
    } else if (!std::exchange(queue.is_checking_partition, true)) {
      senders_.Spawn(CheckPartition(server));
    }
    if (reply.ok() && reply->listings.empty()) {
      reply = MakeError(EPROTO, "server={} answered none of query_count={}", server, batch.size());
    }
    for (std::size_t index = 0; index < batch.size(); ++index) {
      const Result<bool> is_repeated =
          reply.ok() ? MergeListing(server, *reply, index, batch[index]) : reply.status();
      if (is_repeated.ok() && *is_repeated) {
        queue.queries.push_back(std::move(batch[index]));
      } else {
        batch[index].collection->FinishServer(server, is_repeated.status());
      }
    }
  }
  --queue.request_count;
}

Task<> ShardLister::CheckPartition(ServerId server) {
  ServerQueue& queue = queues_[server];
  RunningTask<bool> check(loop_, peers_.CheckUnreachable(server));
  const bool has_ended =
      co_await check.WaitUntil(loop_.Now() + peers_.view().settings.GetLeaseDuration() / 4);
  // During the check, so that the end of a partition moves no shard.
  bool is_isolated = false;
  if (!has_ended) is_isolated = co_await IsIsolated(server);
  queue.is_unreachable = co_await check.Wait();
  queue.is_checking_partition = false;
  if (is_isolated) co_return;
  // A listing can leave out one domain, unless the disk of another is absent.
  const ClusterView& view = peers_.view();
  const auto is_left_out_too = [&](const ServerInfo& other) {
    if (other.id != shard_ && view.ShareFailureDomain(other.id, server)) return false;
    if (!view.MayShareFile(shard_, other.id)) return false;
    return other.HasAbsentDisk() ||
           (queues_.contains(other.id) && queues_[other.id].is_unreachable);
  };
  is_partitioned_ |= queue.is_unreachable && std::ranges::any_of(view.servers, is_left_out_too);
}

Task<bool> ShardLister::IsIsolated(ServerId server) {
  const ClusterView view = peers_.view();
  if (!view.IsActing(shard_)) co_return false;
  const ServerId host = view.FindServer(shard_)->shard.acting_owner;
  const ReachabilityRequest request{server};
  bool has_reply = false;
  bool is_reachable = false;
  const auto ask_peer = [&](std::size_t index) -> Task<> {
    const ServerInfo& peer = view.servers[index];
    if (peer.id == server || !peer.HasLiveDisk() || view.ShareFailureDomain(peer.id, host))
      co_return;
    const Result<ReachabilityReply> reply =
        co_await peers_.Call(peer.id, request, view.settings.GetLeaseDuration() / 2);
    has_reply |= reply.ok();
    is_reachable |= reply.ok() && reply->is_reachable;
  };
  co_await ForEachConcurrently(view.servers.size(), view.servers.size(), ask_peer);
  co_return has_reply && !is_reachable;
}

Result<bool> ShardLister::MergeListing(ServerId server, const ListShardReply& reply,
                                       std::size_t index, PendingQuery& pending) const {
  // A copy on a disk that was lost since counts only if holders refuse the groups that rely on it.
  if (reply.incarnation != pending.incarnation) {
    return MakeError(kRetryError, "server={} has incarnation={}, expected {}", server,
                     reply.incarnation, pending.incarnation);
  }
  if (index >= reply.listings.size()) return true;
  const ShardListing& listing = reply.listings[index];
  MergedListing& merged = pending.collection->merged;
  if (reply.has_absent_disk) pending.collection->lacking_servers.push_back(server);
  pending.collection->freed_group_counts[server] = reply.freed_group_count;
  if (reply.loss) pending.collection->losses[server] = *reply.loss;
  merged.state.Merge(listing.state);
  ShardQuery& query = pending.query;
  query.known_truncate_revision =
      std::max(query.known_truncate_revision, listing.state.GetTruncateRevision());
  if (listing.has_more_truncates) return true;
  merged.max_span = std::max(merged.max_span, listing.max_span);
  if (!listing.row_ids.empty() && listing.row_ids.size() != listing.entries.size()) {
    return MakeError(EPROTO, "server={} listed {} entries and {} row ids", server,
                     listing.entries.size(), listing.row_ids.size());
  }
  for (std::size_t entry_index = 0; entry_index < listing.entries.size(); ++entry_index) {
    FragmentEntry entry = listing.entries[entry_index];
    entry.fragment.holder_hint = entry.fragment.second_holder_hint = kNoServer;
    SF_RETURN_IF_ERROR(ValidateFragment(entry.fragment, peers_.view().settings.chunk_size));
    MergeEntry(merged.entries, entry);
    if (entry.state != FragmentState::kMissing) continue;
    const FragmentKey key = entry.fragment.GetKey();
    pending.collection->holders[key].push_back(server);
    if (!listing.row_ids.empty())
      pending.collection->row_ids[key].push_back(listing.row_ids[entry_index]);
  }
  if (!listing.next) return false;
  if (listing.entries.size() >= query.max_entry_count) {
    merged.end = std::min(merged.end, *listing.next);
    return false;
  }
  query.keys.start = *listing.next;
  query.max_entry_count -= listing.entries.size();
  return true;
}

}  // namespace stripeflow
