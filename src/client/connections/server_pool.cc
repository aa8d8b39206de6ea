#include "client/connections/server_pool.h"

#include <algorithm>

namespace stripeflow::client {
namespace {

constexpr Duration kRefreshInterval = 1s;
constexpr Duration kRefreshTimeout = 30s;
constexpr Duration kMinCommitTimeout = 25ms;

}  // namespace

ServerPool::ServerPool(EventLoop& loop, Network& network, MetaClient& meta,
                       const Credentials& credentials, const EngineOptions& options,
                       ParallelExecutor* executor)
    : loop_(loop),
      meta_(meta),
      options_(options),
      executor_(executor != nullptr ? *executor : serial_executor_),
      batcher_(loop, executor_),
      channels_(loop, network, credentials, SIZE_MAX, &batcher_),
      write_loads_(loop),
      read_loads_(loop) {}

Task<Status> ServerPool::LoadView(TimePoint deadline) {
  if (!meta_.cached_view()) {
    SF_CO_RETURN_IF_ERROR(co_await meta_.GetView(Duration::max(), deadline));
  }
  if (meta_.clock().NeedsSample()) RefreshView();
  co_return Status();
}

void ServerPool::RefreshView() {
  is_refresh_requested_ = true;
  if (refreshes_.size() == 0) refreshes_.Spawn(RunRefresh());
}

Task<> ServerPool::RunRefresh() {
  while (std::exchange(is_refresh_requested_, false)) {
    const auto view = co_await meta_.GetView(Duration::zero(), loop_.Now() + kRefreshTimeout);
    is_key_refused_ = view.status().code() == EACCES;
    // After a failure, the requests that still cannot connect ask again.
    if (view.ok()) {
      channels_.Update(*meta_.cached_view());
      reachability_.Update(*meta_.cached_view());
    }
    co_await SleepFor(loop_, AddJitter(loop_, kRefreshInterval));
  }
}

ServerLink& ServerPool::GetLink(ServerId server) {
  if (const auto found = links_.find(server); found != links_.end()) return found->second;
  // For a server that is newer than the view, connecting fails, which refreshes the view.
  const ServerInfo* info = meta_.cached_view()->FindServer(server);
  Channel& channel = *channels_.GetChannel(info != nullptr ? *info : ServerInfo{.id = server});
  ServerLink& link = links_.try_emplace(server, *this, server, channel).first->second;
  if (info == nullptr || !info->is_live) link.MarkUnresponsive();
  return link;
}

Duration ServerPool::GetSilenceDuration(ServerId server) const {
  const auto link = links_.find(server);
  return link != links_.end() ? link->second.GetSilenceDuration() : Duration();
}

bool ServerPool::IsPreferred(ServerId server) {
  return !IsActing(server) && GetLink(server).CheckResponsive() &&
         !write_loads_.IsStalled(server) &&
         !(options_.avoids_stragglers && write_loads_.IsSlow(server));
}

void ServerPool::RecordCommitLatency(ServerId server, Duration latency) {
  write_loads_.ClearStall(server);
  if (write_loads_.IsSlow(server)) return;
  // The cap keeps a paused server's one long sample from raising the timeout for all.
  const Duration average = commit_latency_.value_or(latency);
  commit_latency_ = average + (std::min(latency, 4 * GetCommitTimeout()) - average) / 8;
}

Duration ServerPool::GetCommitTimeout() const {
  return kMinCommitTimeout + 2 * commit_latency_.value_or(Duration());
}

}  // namespace stripeflow::client
