#include "meta/restore/etcd_position_exchange.h"

#include "base/scope_exit.h"

namespace stripeflow::meta {
namespace {

constexpr Duration kMaxReplyDelay = 1s;
// After this time, one more server is asked to save a change.
constexpr Duration kHedgeDelay = 50ms;
// A server that is silent for this long is not waited for, once another has saved the change.
constexpr Duration kWitnessTimeout = 1s;
// The same while no server has saved it.
constexpr Duration kFirstWitnessTimeout = 10s;

}  // namespace

void EtcdPositionExchange::SetClusterId(std::uint64_t cluster_id) {
  cluster_id_ = cluster_id;
  if (position_.cluster_id != cluster_id) position_ = {};
}

void EtcdPositionExchange::Advance(const EtcdPosition& position) {
  const bool is_foreign = cluster_id_ != 0 && position.cluster_id != cluster_id_;
  if (!is_foreign && position_.Merge(position)) {
    // One server gets it at once, so that the cost of a change does not grow with the cluster.
    const auto reply = std::ranges::find_if(
        delayed_replies_, [](const DelayedReply& other) { return !other.requires_save.is_set(); });
    if (reply != delayed_replies_.end()) reply->requires_save.Set(false);
  }
  database_.AnnouncePosition(position_);
}

Task<Result<ExchangeEtcdPositionReply>> EtcdPositionExchange::Exchange(
    SessionPtr session, ExchangeEtcdPositionRequest request) {
  Advance(request.position);
  const TimePoint deadline = loop_.Now() + kMaxReplyDelay;
  Witness& witness = witnesses_[request.server];
  witness.session.reset();
  if (request.saved_change)
    witness = {session, *request.saved_change, witness.live_incarnation, deadline};
  const auto reply =
      delayed_replies_.insert(delayed_replies_.end(), {request.server, Promise<bool>(loop_)});
  const ScopeExit erase_reply([&] { delayed_replies_.erase(reply); });
  request_arrived_.NotifyAll();
  // SaveChanges may select this server even if the reply is not delayed.
  co_await YieldToLoop(loop_);
  if (position_.IsAfter(request.position)) reply->requires_save.Set(false);
  const std::optional<bool> requires_save = co_await reply->requires_save.WaitUntil(deadline);
  if (request.saved_change) witness.reply_time = loop_.Now();
  co_return ExchangeEtcdPositionReply{position_, requires_save.value_or(false)};
}

void EtcdPositionExchange::ExpectServers(const ClusterView& view) {
  if (std::exchange(view_revision_, view.revision) == view.revision) return;
  for (const ServerInfo& server : view.servers) {
    Witness& witness = witnesses_[server.id];
    const Incarnation incarnation = server.HasLiveDisk() ? server.incarnation : 0;
    if (std::exchange(witness.live_incarnation, incarnation) != incarnation && incarnation != 0) {
      witness.reply_time = std::max(witness.reply_time, loop_.Now());
    }
  }
  // A server that has sent its request before it opened its disk may be able to save by now.
  for (const DelayedReply& reply : delayed_replies_) {
    if (witnesses_[reply.server].session.expired()) reply.requires_save.Set(false);
  }
}

Task<> EtcdPositionExchange::SaveLastChange(std::size_t server_count) {
  const EtcdChange change = required_change_ = position_.last_change;
  if (saved_change_ >= change || witnesses_.empty()) co_return;
  quorum_ = GetWitnessQuorum(std::max(server_count, witnesses_.size()));
  if (worker_.size() == 0) worker_.Spawn(SaveChanges());
  while (saved_change_ < change) co_await change_saved_.Wait();
}

Task<> EtcdPositionExchange::SaveChanges() {
  while (saved_change_ < required_change_) {
    const EtcdChange change = position_.last_change;
    std::size_t remaining_count = quorum_;
    for (TimePoint hedge_time = loop_.Now(); !IsSavedByQuorum(change);) {
      if (loop_.Now() >= hedge_time) {
        ++remaining_count;
        hedge_time = loop_.Now() + kHedgeDelay;
      }
      RequestSaves(change, remaining_count);
      co_await request_arrived_.WaitUntil(hedge_time);
    }
    saved_change_ = change;
    change_saved_.NotifyAll();
  }
}

void EtcdPositionExchange::RequestSaves(const EtcdChange& change, std::size_t& remaining_count) {
  for (const DelayedReply& reply : delayed_replies_) {
    if (remaining_count == 0) return;
    const Witness& witness = witnesses_[reply.server];
    if (reply.requires_save.is_set() || witness.session.expired() ||
        witness.saved_change >= change) {
      continue;
    }
    reply.requires_save.Set(true);
    --remaining_count;
  }
}

bool EtcdPositionExchange::IsSavedByQuorum(const EtcdChange& change) const {
  std::size_t saved_count = 0;
  Duration min_silence = Duration::max();
  const TimePoint now = loop_.Now();
  for (const auto& [server, witness] : witnesses_) {
    if (witness.saved_change >= change) {
      ++saved_count;
    } else if (const SessionPtr session = witness.session.lock();
               witness.live_incarnation != 0 || (session && session->is_open())) {
      min_silence = std::min(min_silence, now - witness.reply_time);
    }
  }
  return saved_count >= quorum_ ||
         min_silence > (saved_count > 0 ? kWitnessTimeout : kFirstWitnessTimeout);
}

}  // namespace stripeflow::meta
