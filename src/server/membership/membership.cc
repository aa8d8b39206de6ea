#include "server/membership/membership.h"

#include <spdlog/spdlog.h>

namespace stripeflow {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kShutDownTimeout = 3s;
// Extensions start when the last successful renewal was sent this many intervals ago.
constexpr int kLateIntervalCount = 2;
constexpr Duration kOverdueDelay = kHeartbeatInterval * 5 / 4;

}  // namespace

Membership::Membership(MetaClient& meta, Store& store, FileEventApplier& events,
                       SnapshotKeeper* snapshots, const ServerOptions& options,
                       const RegisterReply& registration,
                       Function<void(const ClusterView&)> on_view)
    : meta_(meta),
      loop_(meta.loop()),
      store_(store),
      events_(events),
      snapshots_(snapshots),
      server_id_(options.server_id),
      incarnation_(registration.incarnation),
      disk_position_(registration.published.position),
      is_disk_stale_(registration.repair && registration.repair->stale_incarnation != 0),
      view_(registration.view),
      on_view_(std::move(on_view)),
      lease_(loop_),
      witness_(store, options.last_etcd_change) {}

Task<Status> Membership::RenewLease() {
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    Status status = co_await SendHeartbeat(/*is_recovered=*/false);
    if (status.ok() && !is_first_attempt) spdlog::info("server {}: lease renewed", server_id_);
    if (status.ok() || status.code() == kSupersededError || status.code() == kShardMovedError)
      co_return status;
    if (is_first_attempt) {
      spdlog::warn("server {}: cannot renew the lease: {}", server_id_, status.message());
    }
    co_await SleepFor(loop_, kRetryDelay);
  }
}

Task<Status> Membership::KeepLease() {
  const Duration interval = std::min(kHeartbeatInterval, view_.settings.GetLeaseDuration() / 4);
  // Servers that start together would otherwise keep sending their heartbeats together.
  TimePoint next_time = loop_.Now() + AddJitter(loop_, interval);
  TaskScope extender;
  extender.Spawn(ExtendLeaseWhileLate(interval));
  while (true) {
    co_await SleepUntil(loop_, next_time);
    next_time = loop_.Now() + interval;
    SF_CO_RETURN_IF_ERROR(co_await RenewLease());
  }
}

Task<> Membership::ExtendLeaseWhileLate(Duration interval) {
  const auto get_due_time = [&] {
    return lease_.expiry() - view_.settings.GetLeaseDuration() + kLateIntervalCount * interval;
  };
  TaskScope extensions;
  while (true) {
    co_await SleepFor(loop_, interval);
    while (loop_.Now() < get_due_time()) co_await SleepUntil(loop_, get_due_time());
    extensions.Spawn(SendExtension());
  }
}

// It publishes no progress, so it conflicts with no heartbeat. The next one is its only retry.
Task<> Membership::SendExtension() {
  HeartbeatRequest request = MakeHeartbeat(/*is_recovered=*/false);
  request.progress = {};
  const TimePoint send_time = loop_.Now();
  Result<HeartbeatReply> reply =
      co_await meta_.CallOnce(request, send_time + view_.settings.GetLeaseDuration());
  if (reply.ok()) ApplyReply(std::move(*reply), send_time);
}

Task<> Membership::WaitUntilHeartbeatIsOverdue() {
  while (!is_heartbeat_overdue_) co_await became_overdue_.Wait();
}

Task<Status> Membership::StartUsingDisk() {
  const ServerInfo* self = view_.FindServer(server_id_);
  if (self == nullptr || self->IsActing() || !self->shard.is_rebuilt) co_return Status();
  uses_disk_ = true;
  const Status status = co_await RenewLease();
  uses_disk_ = false;
  co_return status;
}

Task<Status> Membership::FinishRepair() {
  SF_CO_RETURN_IF_ERROR(co_await SendHeartbeat(/*is_recovered=*/true));
  if (snapshots_ != nullptr && is_disk_stale_) snapshots_->NoteRepairEnd(view_.revision);
  co_return Status();
}

Task<Status> Membership::SendHeartbeat(bool is_recovered) {
  const HeartbeatRequest request = MakeHeartbeat(is_recovered);
  const Duration lease_duration = view_.settings.GetLeaseDuration();
  const TimePoint send_time = loop_.Now();
  // A second request would be no faster, and would conflict with this one.
  SF_CO_ASSIGN_OR_RETURN(HeartbeatReply reply,
                         co_await meta_.Call(request, send_time + lease_duration));
  heartbeat_position_ = std::max(heartbeat_position_, request.progress.position);
  if (!ApplyReply(std::move(reply), send_time)) co_return co_await SendHeartbeat(is_recovered);
  co_return Status();
}

bool Membership::ApplyReply(HeartbeatReply reply, TimePoint send_time) {
  witness_.NoteReply(reply);
  if (reply.view && reply.view->revision > view_.revision) {
    if (reply.view->base_revision != 0 && reply.view->base_revision != view_.revision) return false;
    view_ = view_.ApplyUpdate(std::move(*reply.view));
    on_view_(view_);
  }
  lease_.ExtendTo(send_time + view_.settings.GetLeaseDuration());
  is_heartbeat_overdue_ = false;
  overdue_timer_.StartAfter(kOverdueDelay, [this] {
    is_heartbeat_overdue_ = true;
    became_overdue_.NotifyAll();
  });
  events_.NoteHeartbeat(reply, send_time);
  return true;
}

HeartbeatRequest Membership::MakeHeartbeat(bool is_recovered) const {
  return {.server = server_id_,
          .incarnation = incarnation_,
          .progress = GetProgress(),
          .known_view_revision = view_.revision,
          .events_after_revision = events_.applied_revision(),
          .is_recovered = is_recovered,
          .witness = witness_.GetWitness(events_.applied_revision()),
          .uses_disk = uses_disk_};
}

Task<> Membership::RefreshWitness() {
  const HeartbeatRequest request = MakeHeartbeat(/*is_recovered=*/false);
  const Result<HeartbeatReply> reply =
      co_await meta_.Call(request, loop_.Now() + kHeartbeatInterval);
  if (reply.ok()) witness_.NoteReply(*reply);
}

Task<Status> Membership::ShutDown(bool is_unfit) {
  const ShutDownRequest request{server_id_, incarnation_, GetProgress(), is_unfit};
  co_return (co_await meta_.Call(request, loop_.Now() + kShutDownTimeout)).status();
}

ServerProgress Membership::GetProgress() const {
  // An absent disk keeps the event log and the peers' recent records, until it is not needed any
  // more.
  if (const ServerInfo* self = view_.FindServer(server_id_); self != nullptr && self->IsActing()) {
    return {.position = disk_position_,
            .event_revision = self->shard.is_rebuilt ? events_.applied_revision() : 0};
  }
  return {store_.GetPosition(), snapshots_ != nullptr ? snapshots_->saved_revision() : 0,
          events_.GetDurableRevision()};
}

}  // namespace stripeflow
