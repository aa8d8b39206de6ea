#include "server/membership/position_replicator.h"

#include <set>

#include "protocol/cluster_domains.h"
#include "protocol/commit_messages.h"
#include "protocol/lost_domains.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxIdleChannelCount = 8;
// Without an answer for this long, another peer gets the position too. It doubles for each further
// one, since all disks may be busy.
constexpr Duration kMinHedgeDelay = 50ms;
constexpr Duration kMaxHedgeDelay = 400ms;
constexpr Duration kSilenceTimeout = 1s;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

PositionReplicator::PositionReplicator(EventLoop& loop, Network& network,
                                       const Membership& membership, const ServerOptions& options,
                                       LogPosition initial_position, Callback on_progress)
    : loop_(loop),
      membership_(membership),
      server_id_(options.server_id),
      copy_count_(GetLossBudget(membership.view()) + 1),
      on_progress_(std::move(on_progress)),
      requested_position_(initial_position),
      replicated_position_(initial_position),
      single_copy_position_(initial_position),
      changed_(loop),
      channels_(loop, network, {.secret = options.cluster_key}, kMaxIdleChannelCount) {
  NoteViewChange();
  tasks_.Spawn(ReplicatePositions());
}

void PositionReplicator::RequestPosition(LogPosition position) {
  requested_position_ = std::max(requested_position_, position);
  changed_.NotifyAll();
}

void PositionReplicator::NoteViewChange() {
  const ClusterView& view = membership_.view();
  const ClusterDomains cluster_domains(view);
  std::set<DomainId> domains;
  std::size_t own_index = 0;
  peers_.clear();
  for (const ServerInfo& server : view.servers) {
    if (server.id < server_id_) ++own_index;
    const DomainId domain = cluster_domains.GetDomain(server.id);
    if (!server.HasLiveDisk() || domain == cluster_domains.GetDomain(server_id_)) continue;
    // A restart asks only the linked pools, and a link to another pool may end.
    if (server.pool != view.GetPool(server_id_) || server.pool == kNoPool) continue;
    peers_.push_back({server.id, domain});
    domains.insert(domain);
  }
  // This spreads the load.
  if (!peers_.empty())
    std::rotate(peers_.begin(), peers_.begin() + own_index % peers_.size(), peers_.end());
  peer_domain_count_ = domains.size();
  stored_positions_.clear();  // The domains may have changed.
  channels_.Update(view);
  changed_.NotifyAll();
}

Task<> PositionReplicator::ReplicatePositions() {
  while (true) {
    while (replicated_position_ >= requested_position_) co_await changed_.Wait();
    TimePoint wake_time = StartRequests();
    if (peer_domain_count_ < copy_count_ && single_copy_position_ < requested_position_) {
      TimePoint silence_time = TimePoint::min();
      for (const Peer& peer : peers_) {
        const auto sent = send_times_.find(peer.id);
        silence_time =
            std::max(silence_time,
                     sent == send_times_.end() ? TimePoint::max() : sent->second + kSilenceTimeout);
      }
      if (loop_.Now() < silence_time) {
        wake_time = std::min(wake_time, silence_time);
      } else {
        single_copy_position_ = requested_position_;
        on_progress_();
      }
    }
    co_await changed_.WaitUntil(wake_time);
  }
}

TimePoint PositionReplicator::StartRequests() {
  TimePoint wake_time = TimePoint::max();
  std::set<DomainId> domains;
  Duration hedge_delay = kMinHedgeDelay;
  for (const Peer& peer : peers_) {
    if (domains.size() == copy_count_) break;
    if (domains.contains(peer.domain)) continue;
    if (stored_positions_[peer.domain] < requested_position_) {
      if (!send_times_.contains(peer.id)) {
        send_times_[peer.id] = loop_.Now();
        tasks_.Spawn(SendToPeer(peer));
      }
      const TimePoint hedge_time = send_times_.at(peer.id) + hedge_delay;
      if (loop_.Now() >= hedge_time) {
        hedge_delay = std::min(2 * hedge_delay, kMaxHedgeDelay);
        continue;
      }
      wake_time = std::min(wake_time, hedge_time);
    }
    domains.insert(peer.domain);
  }
  return wake_time;
}

Task<> PositionReplicator::SendToPeer(Peer peer) {
  co_await YieldToLoop(loop_);  // The caller iterates over the peers.
  const auto is_current = [&peer](const Peer& other) {
    return other.id == peer.id && other.domain == peer.domain;
  };
  while (std::ranges::any_of(peers_, is_current)) {
    const LogPosition position = requested_position_;
    const Status status = co_await StorePosition(peer.id, position);
    if (status.ok() && std::ranges::any_of(peers_, is_current)) RecordCopy(peer.domain, position);
    if (status.ok()) break;
    co_await SleepFor(loop_, kRetryDelay);
  }
  send_times_.erase(peer.id);
  changed_.NotifyAll();
}

Task<Status> PositionReplicator::StorePosition(ServerId peer, LogPosition position) {
  const ClusterView& view = membership_.view();
  const std::shared_ptr<Channel> channel = channels_.GetChannel(*view.FindServer(peer));
  const CommitRequest request{.positions = {{server_id_, position}}};
  const Result<CommitReply> reply =
      co_await channel->Call(request, loop_.Now() + view.settings.GetLeaseDuration() / 2);
  if (reply.status().code() == ETIMEDOUT) channel->Disconnect("no reply");
  SF_CO_RETURN_IF_ERROR(reply);
  if (reply->fenced_positions.empty()) co_return Status();
  co_return MakeError(kFencedError, "server={} has registered again", server_id_);
}

void PositionReplicator::RecordCopy(DomainId domain, LogPosition position) {
  LogPosition& stored = stored_positions_[domain];
  stored = std::max(stored, position);
  std::vector<LogPosition> positions;
  for (const auto& entry : stored_positions_) positions.push_back(entry.second);
  std::ranges::sort(positions, std::greater());
  single_copy_position_ = std::max(single_copy_position_, position);
  if (positions.size() >= copy_count_)
    replicated_position_ = std::max(replicated_position_, positions[copy_count_ - 1]);
  on_progress_();
}

}  // namespace stripeflow
