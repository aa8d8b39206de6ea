#include "server/events/deletion_relay.h"

#include "base/mix_bits.h"

namespace stripeflow {
namespace {

constexpr Duration kPollInterval = kHeartbeatInterval / 4;
constexpr Duration kCallTimeout = kHeartbeatInterval / 2;

}  // namespace

DeletionRelay::DeletionRelay(MetaClient& meta, Network& network, Service& service,
                             Membership& membership, FileEventApplier& events,
                             const ServerOptions& options)
    : meta_(meta),
      loop_(meta.loop()),
      network_(network),
      membership_(membership),
      events_(events),
      options_(options) {
  service.HandleCalls<GetFileEventsRequest>(
      [this](CallContext&, GetFileEventsRequest request) { return ForwardRequest(request); });
  tasks_.Spawn(PollPeers());
}

Task<Result<FileEventPage>> DeletionRelay::ForwardRequest(GetFileEventsRequest request) {
  // Services that are too slow for the heartbeats must not get more requests.
  if (membership_.is_heartbeat_overdue()) {
    co_return MakeError(kRetryError, "server={} has no reply from a metadata service either",
                        options_.server_id);
  }
  co_return co_await meta_.Call(request, loop_.Now() + kCallTimeout);
}

Task<> DeletionRelay::PollPeers() {
  std::size_t peer_index = options_.server_id;
  while (true) {
    if (!membership_.is_heartbeat_overdue()) relayed_revision_ = 0;
    co_await membership_.WaitUntilHeartbeatIsOverdue();
    std::vector<std::string> addresses;
    for (const ServerInfo& peer : membership_.view().servers) {
      if (peer.id != options_.server_id && peer.HasLiveDisk()) addresses.push_back(peer.address);
    }
    if (membership_.lease().IsValid() && !addresses.empty()) {
      const Status status = co_await FetchDeletions(addresses[peer_index % addresses.size()]);
      // Adjacent ids are often in one rack, and cut off together.
      if (!status.ok()) peer_index = MixBits(peer_index + 1);
    }
    co_await SleepFor(loop_, kPollInterval);
  }
}

// A truncate needs no relay, since its caller waits until the servers have applied it.
Task<Status> DeletionRelay::FetchDeletions(std::string peer_address) {
  Channel channel(loop_, network_, {.secret = options_.cluster_key}, peer_address);
  for (bool has_more = true; has_more;) {
    const GetFileEventsRequest request{options_.server_id,
                                       std::max(relayed_revision_, events_.applied_revision())};
    SF_CO_ASSIGN_OR_RETURN(FileEventPage page,
                           co_await channel.Call(request, loop_.Now() + kCallTimeout));
    std::erase_if(page.events, [](const FileEvent& event) { return !event.update.is_deleted; });
    SF_CO_RETURN_IF_ERROR(co_await events_.ApplyEvents(std::move(page.events)));
    relayed_revision_ = page.through_revision;
    has_more = page.has_more;
  }
  co_return Status();
}

}  // namespace stripeflow
