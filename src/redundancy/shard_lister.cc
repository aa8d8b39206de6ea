#include "redundancy/shard_lister.h"

#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

// Below the number of calls that a server accepts from one session.
constexpr std::size_t kConcurrentListingCount = 256;

}  // namespace

void MergeEntry(FragmentMap& entries, const FragmentEntry& entry) {
  const auto [known, is_new] = entries.try_emplace(entry.fragment.GetKey(), entry);
  if (is_new) return;
  if (entry.state == FragmentState::kMissing) {
    known->second.fragment.holder_hint = entry.fragment.holder_hint;
  } else if (known->second.state == FragmentState::kMissing) {
    known->second.state = entry.state;
    known->second.delegate = entry.delegate;
  }
}

ShardLister::ShardLister(EventLoop& loop, Network& network, const SecretKey& cluster_key,
                         const ClusterView& view, ServerId shard)
    : shard_(shard),
      peers_(loop, network, cluster_key, view),
      permits_(loop, kConcurrentListingCount) {}

Task<Result<MergedListing>> ShardLister::List(const Layout& layout, ListShardRequest request) {
  const Semaphore::Permit permit = co_await permits_.Acquire();
  request.shard = shard_;
  std::vector<ServerId> lacking_servers;
  for (const ServerId id : layout.servers) {
    const ServerInfo* server = peers_.view().FindServer(id);
    if (server == nullptr || (id != shard_ && server->expired_revision != 0)) {
      co_return MakeError(kRetryError, "shard={} waits for server={}, which is down", shard_, id);
    }
    request.dependencies.push_back({id, server->incarnation});
    if (id == shard_ && (server->HasAbsentDisk() || server->is_degraded))
      lacking_servers.push_back(id);
  }
  MergedListing merged{.end = request.keys.end};
  const auto list_server = [&](std::size_t index) -> Task<Status> {
    const Dependency server = request.dependencies[index];
    if (server.server == shard_) co_return Status();
    SF_CO_ASSIGN_OR_RETURN(const bool lacks_records, co_await ListServer(server, request, merged));
    if (lacks_records) lacking_servers.push_back(server.server);
    co_return Status();
  };
  const std::size_t server_count = layout.servers.size();
  const Status status = co_await TryForEach(server_count, server_count, list_server);
  if (merged.state.is_deleted) co_return merged;
  if (!status.ok()) co_return MakeError(kRetryError, "shard={}: {}", shard_, status.message());
  for (const ServerId server : lacking_servers) {
    if (peers_.view().AreLostTogether(server, lacking_servers.front())) continue;
    co_return MakeError(kRetryError, "shard={} waits for the disk of server={} or server={}",
                        shard_, lacking_servers.front(), server);
  }
  co_return merged;
}

Task<Result<bool>> ShardLister::ListServer(Dependency server, ListShardRequest request,
                                           MergedListing& merged) {
  bool lacks_records = false;
  while (true) {
    SF_CO_ASSIGN_OR_RETURN(const ShardListing listing,
                           co_await peers_.Call(server.server, request, kIndexCallTimeout));
    // A copy on a disk that was lost since counts only if holders refuse the groups that rely on
    // it.
    if (listing.incarnation != server.incarnation) {
      co_return MakeError(kRetryError, "server={} has incarnation={}, expected {}", server.server,
                          listing.incarnation, server.incarnation);
    }
    lacks_records |= listing.lacks_records;
    merged.state.Merge(listing.state);
    merged.max_span = std::max(merged.max_span, listing.max_span);
    for (const FragmentEntry& entry : listing.entries) {
      SF_CO_RETURN_IF_ERROR(ValidateFragment(entry.fragment, peers_.view().settings.chunk_size));
      MergeEntry(merged.entries, entry);
    }
    if (!listing.next) co_return lacks_records;
    if (listing.entries.size() >= request.max_entry_count) {
      merged.end = std::min(merged.end, *listing.next);
      co_return lacks_records;
    }
    request.keys.start = *listing.next;
    request.max_entry_count -= listing.entries.size();
  }
}

}  // namespace stripeflow
