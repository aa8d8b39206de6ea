#include "server/membership/position_publisher.h"

#include "protocol/log_position_messages.h"

namespace stripeflow {
namespace {

// Without an answer of the metadata service for this long, the peers get the positions too.
constexpr Duration kMinFallbackDelay = 250ms;
// On a slow link, requests to the peers only add load, so the delay follows the last latency.
constexpr int kFallbackLatencyFactor = 4;
constexpr Duration kMaxFallbackDelay = 1s;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

PositionPublisher::PositionPublisher(MetaClient& meta, Network& network, const Store& store,
                                     const Membership& membership, const ServerOptions& options,
                                     Incarnation incarnation)
    : meta_(meta),
      loop_(meta.loop()),
      store_(store),
      membership_(membership),
      server_id_(options.server_id),
      incarnation_(incarnation),
      needs_peer_(membership.view().settings.redundancy == Redundancy::kNone),
      requested_position_(store.GetPosition()),
      etcd_position_(requested_position_),
      changed_(loop_),
      replicator_(loop_, network, membership, options, requested_position_,
                  [this] { changed_.NotifyAll(); }) {
  tasks_.Spawn(PublishInEtcd());
}

Task<Status> PositionPublisher::WaitUntilPublished(TimePoint deadline) {
  return Publish(/*needs_etcd=*/false, deadline);
}

Task<Status> PositionPublisher::WaitUntilWriteIsPublished(TimePoint deadline) {
  return Publish(/*needs_etcd=*/!needs_peer_, deadline);
}

Task<Status> PositionPublisher::Publish(bool needs_etcd, TimePoint deadline) {
  const LogPosition position = store_.GetPosition();
  if (position > requested_position_ && position > GetPublishedPosition(needs_etcd)) {
    requested_position_ = position;
    if (needs_peer_ || is_etcd_overdue_) replicator_.RequestPosition(position);
    changed_.NotifyAll();
  }
  while (GetPublishedPosition(needs_etcd) < position) {
    if (loop_.Now() >= deadline) {
      co_return MakeError(kRetryError, "position={:x} of server={} is not published in etcd{}",
                          position, server_id_, needs_etcd ? "" : " or on its peers");
    }
    co_await changed_.WaitUntil(deadline);
  }
  co_return Status();
}

Task<> PositionPublisher::PublishInEtcd() {
  const Duration call_timeout = membership_.view().settings.GetLeaseDuration() / 2;
  PublishPositionRequest request{server_id_, incarnation_};
  Timer fallback_timer(loop_);
  for (Duration latency{};;) {
    while (GetEtcdProgress() >= requested_position_) co_await changed_.Wait();
    const Duration fallback_delay =
        std::clamp(kFallbackLatencyFactor * latency, kMinFallbackDelay, kMaxFallbackDelay);
    fallback_timer.StartAfter(fallback_delay, [this] {
      is_etcd_overdue_ = true;
      replicator_.RequestPosition(requested_position_);
    });
    while (true) {
      request.position = store_.GetPosition();
      const TimePoint send_time = loop_.Now();
      const auto reply = co_await meta_.Call(request, send_time + call_timeout);
      latency = loop_.Now() - send_time;
      request.previous_revision = reply.ok() ? reply->revision : 0;
      if (reply.ok()) break;
      co_await SleepFor(loop_, kRetryDelay);
    }
    fallback_timer.Cancel();
    is_etcd_overdue_ = false;
    etcd_position_ = request.position;
    changed_.NotifyAll();
  }
}

LogPosition PositionPublisher::GetEtcdProgress() const {
  return std::max(etcd_position_, membership_.heartbeat_position());
}

LogPosition PositionPublisher::GetPublishedPosition(bool needs_etcd) const {
  LogPosition position = GetEtcdProgress();
  if (needs_etcd) return position;
  if (needs_peer_) position = std::min(position, replicator_.single_copy_position());
  return std::max(position, replicator_.replicated_position());
}

}  // namespace stripeflow
