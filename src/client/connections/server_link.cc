#include "client/connections/server_link.h"

#include <algorithm>

#include "client/connections/server_pool.h"
#include "net/connection_watchdog.h"

namespace stripeflow::client {
namespace {

constexpr std::size_t kMinBacklogSize = 32 * kKiB;
constexpr Duration kMaxBacklogAge = 20ms;
constexpr std::size_t kQueuedReadWindowSize = 256;

}  // namespace

Duration ComputeBackoff(EventLoop& loop, int failure_count) {
  return AddJitter(loop, 10ms * (1 << std::min(failure_count, 6)));
}

ServerLink::ServerLink(ServerPool& pool, ServerId id, Channel& channel)
    : pool_(pool),
      loop_(pool.loop()),
      id_(id),
      channel_(channel),
      windows_{FlowWindow(loop_, kWindowSize), FlowWindow(loop_, kWindowSize),
               FlowWindow(loop_, kWindowSize), FlowWindow(loop_, kQueuedReadWindowSize)},
      silence_timer_(loop_) {}

Task<FlowWindow::Permit> ServerLink::AcquireFlowPermit(FlowKind kind, TimePoint start_time) {
  FlowWindow::Permit permit = co_await windows_[static_cast<std::size_t>(kind)].Acquire(start_time);
  while (kind == FlowKind::kWrite && HasBacklog()) {
    const Duration backlog_age = loop_.Now() - backlog_start_time_;
    if (backlog_age < kMaxBacklogAge) break;
    co_await SleepFor(loop_, std::min<Duration>(backlog_age / 16, 250ms));
  }
  co_return permit;
}

bool ServerLink::HasBacklog() const { return channel_.GetUnsentSize() >= kMinBacklogSize; }

void ServerLink::RecordChunk() {
  if (!HasBacklog()) backlog_start_time_ = loop_.Now();
}

void ServerLink::BeginRequest() {
  if (request_count_++ > 0) return;
  const TimePoint now = loop_.Now();
  // Calls with short timeouts may follow each other while the server stays silent.
  if (is_responsive_) silence_start_time_ = now;
  probe_time_ = now + pool_.options().probe_interval;
  // A server that has lost power closes no connection, and may have failed over meanwhile.
  if (reply_count_ != 0 && now - reply_time_ > pool_.GetSettings().GetLeaseDuration()) {
    probe_time_ = std::min(probe_time_, now + kHeartbeatInterval);
    silence_timer_.Cancel();
  }
  if (!silence_timer_.is_pending()) CheckSilence();
}

void ServerLink::CheckSilence() {
  if (request_count_ == 0) return;
  if (loop_.Now() >= probe_time_) {
    probe_time_ = loop_.Now() + pool_.options().probe_interval;
    StartProbe();
  }
  silence_timer_.StartAt(probe_time_, [this] { CheckSilence(); });
}

void ServerLink::RecordReply() {
  ++reply_count_;
  silence_start_time_ = reply_time_ = loop_.Now();
  probe_time_ = reply_time_ + pool_.options().probe_interval;
  is_responsive_ = true;
  failure_count_ = 0;
}

TimePoint ServerLink::RecordConnectionFailure() {
  is_responsive_ = false;
  if (reconnect_time_ <= loop_.Now()) {
    reconnect_time_ = loop_.Now() + ComputeBackoff(loop_, failure_count_++);
    pool_.RefreshView();
  }
  return reconnect_time_;
}

bool ServerLink::CheckResponsive() {
  if (!is_responsive_ && reconnect_time_ <= loop_.Now()) StartProbe();
  return is_responsive_;
}

void ServerLink::MarkUnresponsive() {
  is_responsive_ = false;
  StartProbe();
}

void ServerLink::StartProbe() {
  if (!std::exchange(is_probing_, true)) probes_.Spawn(RunProbe());
}

// The server may have failed over, or moved to another host. Each interval counts separately,
// because the server can answer an earlier request and then fail before it answers the probe.
Task<> ServerLink::WatchSilence() {
  const Duration probe_interval = pool_.options().probe_interval;
  const Duration interval = std::min(kHeartbeatInterval, probe_interval);
  for (Duration silent_time{};;) {
    const std::uint64_t initial_reply_count = reply_count_;
    co_await SleepFor(loop_, interval);
    silent_time = reply_count_ == initial_reply_count ? silent_time + interval : Duration();
    if (silent_time >= probe_interval) is_responsive_ = false;
    if (silent_time > Duration()) pool_.RefreshView();
  }
}

Task<> ServerLink::RunProbe() {
  const std::uint64_t initial_reply_count = reply_count_;
  const PingRequest request;
  Task<Result<PingReply>> ping = channel_.Call(request, TimePoint::max());
  ping.Start();
  TaskScope watchers;
  watchers.Spawn(DisconnectIfDead(channel_, pool_.options().probe_interval));
  watchers.Spawn(WatchSilence());
  const Result<PingReply> reply = co_await ping;
  if (reply.ok()) {
    RecordReply();
    pool_.write_loads().AddReport(id_, reply->write_load);
    pool_.read_loads().AddReport(id_, reply->read_load);
  } else if (reply_count_ == initial_reply_count) {
    RecordConnectionFailure();
  }
  is_probing_ = false;
}

}  // namespace stripeflow::client
