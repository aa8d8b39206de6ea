#include "server/membership/position_replicator.h"

#include <set>

#include "protocol/log_position_messages.h"

namespace stripeflow {
namespace {

// Without an answer for this long, a second peer gets the position too. It doubles for each further
// one, since all disks may be busy.
constexpr Duration kMinHedgeDelay = 50ms;
constexpr Duration kMaxHedgeDelay = 400ms;
constexpr Duration kSilenceTimeout = 1s;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

PositionReplicator::PositionReplicator(EventLoop& loop, Network& network, const Store& store,
                                       const Membership& membership, const ServerOptions& options,
                                       Callback on_progress)
    : loop_(loop),
      network_(network),
      cluster_key_(options.cluster_key),
      membership_(membership),
      server_id_(options.server_id),
      disk_id_(store.GetIdentity()->disk_id),
      on_progress_(std::move(on_progress)),
      flushed_position_(store.GetPosition()),
      replicated_position_(flushed_position_),
      changed_(loop) {
  NoteViewChange();
  tasks_.Spawn(ReplicatePositions());
}

void PositionReplicator::NoteFlush(LogPosition position) {
  flushed_position_ = position;
  changed_.NotifyAll();
}

void PositionReplicator::NoteViewChange() {
  const ClusterView& view = membership_.view();
  // If all servers have the same name, each disk is a domain.
  const bool has_domains = view.CountDomains() > 1;
  const auto get_domain = [&](ServerId id) { return has_domains ? view.GetDomain(id) : id; };
  std::set<DomainId> domains;
  std::size_t own_index = 0;
  peers_.clear();
  for (const ServerInfo& server : view.servers) {
    if (server.id < server_id_) ++own_index;
    if (!server.HasLiveDisk() || get_domain(server.id) == get_domain(server_id_)) continue;
    peers_.push_back(server.id);
    domains.insert(get_domain(server.id));
  }
  // This spreads the load.
  if (!peers_.empty())
    std::rotate(peers_.begin(), peers_.begin() + own_index % peers_.size(), peers_.end());
  peer_domain_count_ = domains.size();
  changed_.NotifyAll();
}

Task<> PositionReplicator::ReplicatePositions() {
  while (true) {
    while (replicated_position_ >= flushed_position_) co_await changed_.Wait();
    co_await ReplicatePosition(flushed_position_);
  }
}

Task<> PositionReplicator::ReplicatePosition(LogPosition position) {
  const auto is_idle = [this](ServerId peer) { return !send_times_.contains(peer); };
  const auto is_silent = [&](ServerId peer) {
    return !is_idle(peer) && loop_.Now() >= send_times_.at(peer) + kSilenceTimeout;
  };
  TimePoint hedge_time = loop_.Now();
  for (Duration delay = kMinHedgeDelay; replicated_position_ < position;) {
    if (peer_domain_count_ < 2 && std::ranges::all_of(peers_, is_silent)) break;
    if (loop_.Now() >= hedge_time) {
      const auto peer = std::ranges::find_if(peers_, is_idle);
      if (peer != peers_.end()) tasks_.Spawn(SendToPeer(*peer));
      hedge_time = loop_.Now() + std::exchange(delay, std::min(2 * delay, kMaxHedgeDelay));
    }
    co_await changed_.WaitUntil(hedge_time);
  }
  RaisePosition(position);
}

Task<> PositionReplicator::SendToPeer(ServerId peer) {
  send_times_[peer] = loop_.Now();
  while (std::ranges::count(peers_, peer) != 0) {
    const LogPosition position = flushed_position_;
    const Status status = co_await StorePosition(peer, position);
    if (status.ok() && position > replicated_position_) {
      std::rotate(peers_.begin(), std::ranges::find(peers_, peer), peers_.end());
      RaisePosition(position);
    }
    if (status.ok()) break;
    channels_.erase(peer);
    co_await SleepFor(loop_, kRetryDelay);
  }
  send_times_.erase(peer);
}

Task<Status> PositionReplicator::StorePosition(ServerId peer, LogPosition position) {
  const ServerInfo& info = *membership_.view().FindServer(peer);
  const Incarnation incarnation = info.incarnation;
  std::unique_ptr<Channel>& channel = channels_[peer];
  if (!channel || channel->address() != info.address)
    channel = std::make_unique<Channel>(loop_, network_, Credentials{.secret = cluster_key_},
                                        info.address);
  const TimePoint deadline = loop_.Now() + membership_.view().settings.GetLeaseDuration();
  SF_CO_ASSIGN_OR_RETURN(const auto identity, co_await channel->WaitUntilConnected(deadline));
  if (identity.server_id != peer) co_return MakeError(ENOTCONN, "the peer is not server={}", peer);
  const PeerPositionRequest request{disk_id_, position};
  SF_CO_ASSIGN_OR_RETURN(const PeerPositionReply reply, co_await channel->Call(request, deadline));
  if (reply.disk_incarnation == incarnation) co_return Status();
  co_return MakeError(ENOTCONN, "server={} has disk_incarnation={}, expected {}", peer,
                      reply.disk_incarnation, incarnation);
}

void PositionReplicator::RaisePosition(LogPosition position) {
  if (position <= replicated_position_) return;
  replicated_position_ = position;
  changed_.NotifyAll();
  on_progress_();
}

}  // namespace stripeflow
