#include "meta/etcd_position_exchange.h"

#include "base/scope_exit.h"

namespace stripeflow::meta {
namespace {

constexpr Duration kMaxReplyDelay = 1s;

}  // namespace

void EtcdPositionExchange::SetClusterId(std::uint64_t cluster_id) {
  cluster_id_ = cluster_id;
  if (position_.cluster_id != cluster_id) position_ = {};
}

void EtcdPositionExchange::Advance(const EtcdPosition& position) {
  const bool is_foreign = cluster_id_ != 0 && position.cluster_id != cluster_id_;
  if (!is_foreign && position.IsAfter(position_)) {
    position_ = position;
    // One server gets it at once, so that the cost of a change does not grow with the cluster.
    const auto reply = std::ranges::find(delayed_replies_, false, &Promise<bool>::is_set);
    if (reply != delayed_replies_.end()) reply->Set(true);
  }
  database_.AnnouncePosition(position_);
}

Task<Result<EtcdPosition>> EtcdPositionExchange::Exchange(ExchangeEtcdPositionRequest request) {
  Advance(request.position);
  if (!position_.IsAfter(request.position)) {
    const auto reply = delayed_replies_.emplace(delayed_replies_.end(), loop_);
    const ScopeExit erase_reply([&] { delayed_replies_.erase(reply); });
    co_await reply->WaitUntil(loop_.Now() + kMaxReplyDelay);
  }
  co_return position_;
}

}  // namespace stripeflow::meta
