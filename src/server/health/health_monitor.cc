#include "server/health/health_monitor.h"

namespace stripeflow {
namespace {

constexpr int kSampleCountPerTimeout = 20;
constexpr Duration kMinBottleneckLatency = 50ms;
constexpr Duration kMinLocationIdleTime = 250ms;

}  // namespace

HealthMonitor::HealthMonitor(EventLoop& loop, Network& network, Store& store,
                             const ClusterView& view, Options options)
    : loop_(loop),
      options_(std::move(options)),
      timeout_(view.settings.GetLeaseDuration()),
      crawl_timeout_(timeout_ * 3 / 4),
      peer_loads_(loop, network, options_.cluster_key, options_.server_id, view),
      writes_(loop, view.settings.chunk_size, peer_loads_.MakeSource(&PingReply::write_load)),
      reads_(loop, view.settings.chunk_size, peer_loads_.MakeSource(&PingReply::read_load)),
      stalls_(loop, store, peer_loads_, writes_, reads_, timeout_) {
  tasks_.Spawn(Run());
}

Health HealthMonitor::GetHealth() const {
  if (stalls_.disk().GetLongestStallTime() >= timeout_) return Health::kDiskHung;
  if (options_.lacks_space_for_catch_up()) return Health::kDiskFull;
  if (loop_.Now() < unreachable_end_time_) return Health::kUnreachable;
  if (stalls_.is_stalling()) return Health::kStalling;
  if (crawl_time_ >= crawl_timeout_) return Health::kLatencyLimitExceeded;
  return writes_.stragglers.IsSlow() || reads_.stragglers.IsSlow() ? Health::kSlow : Health::kGood;
}

// Clients repeat their reports, so each counts only briefly.
void HealthMonitor::UpdateView(const ClusterView& view) {
  peer_loads_.UpdatePeers(view);
  const ServerInfo* self = view.FindServer(options_.server_id);
  if (self == nullptr || self->unfit_revision <= unfit_revision_) return;
  unfit_revision_ = self->unfit_revision;
  // The client's probes may have begun before this server could answer them.
  if (serving_start_time_ && loop_.Now() >= *serving_start_time_ + timeout_ / 2 &&
      !options_.is_refusing()) {
    unreachable_end_time_ = loop_.Now() + timeout_ / 4;
  }
}

void HealthMonitor::BeginLocation() {
  ++pending_location_count_;
  stalls_.NoteLocation();
}

void HealthMonitor::EndLocation(std::optional<Duration> latency) {
  stalls_.NoteLocation();
  --pending_location_count_;
  last_location_time_ = loop_.Now();
  if (latency) location_latency_ += (*latency - location_latency_) / 8;
}

Duration HealthMonitor::GetLocationLatency() const {
  const Duration idle_time = loop_.Now() - last_location_time_;
  const bool is_idle =
      pending_location_count_ == 0 && idle_time > std::max(kMinLocationIdleTime, location_latency_);
  return is_idle ? Duration() : location_latency_;
}

bool HealthMonitor::IsBottleneck(Duration lateness) {
  if (lateness > 2 * kMinBottleneckLatency && options_.is_returning()) return true;
  // A starved process serves so few flows that its slow state can expire between two of them.
  const auto is_slow = [this](const FlowHealth& flows) {
    return flows.stragglers.IsSlow() ||
           (crawl_time_ > Duration() && flows.load.GetLoad().delay > timeout_ / 2);
  };
  // Location records follow a bypass, however long ago that was.
  const bool is_write_slow =
      is_slow(writes_) || pending_location_count_ > 0 || GetLocationLatency() > Duration();
  if (!is_write_slow && !is_slow(reads_)) return false;
  const Duration latency = lateness + (is_write_slow ? GetLocationLatency() : Duration());
  const std::optional<Load> peers =
      peer_loads_.MakeSource(is_write_slow ? &PingReply::write_load : &PingReply::read_load)();
  return peers && latency > 2 * peers->delay + kMinBottleneckLatency;
}

Task<> HealthMonitor::Run() {
  const Duration interval = timeout_ / kSampleCountPerTimeout;
  for (Duration recent_lateness{};;) {
    const TimePoint due_time = loop_.Now() + interval;
    co_await SleepUntil(loop_, due_time);
    const Duration lateness = loop_.Now() - due_time;
    // A starved process takes few samples, but one pause must not be enough.
    const Duration weight = interval + std::min(lateness, 4 * interval);
    // Its timers fire at random points of its time slices, so one that is on time proves little.
    recent_lateness = std::max(lateness, recent_lateness / 2);
    crawl_time_ = std::clamp(crawl_time_ + (IsBottleneck(recent_lateness) ? weight : -interval),
                             Duration::zero(), crawl_timeout_);
    // If it cannot fail over, clients at least send their parity and size marks elsewhere.
    if (stalls_.is_stalling()) writes_.stragglers.MarkSlow();
    options_.on_sample();
  }
}

}  // namespace stripeflow
