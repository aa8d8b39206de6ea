#include "server/health/peer_load_sampler.h"

#include <algorithm>
#include <vector>

namespace stripeflow {
namespace {

// Three slow servers cannot be the median of this many.
constexpr std::size_t kMaxPeerCount = 7;
constexpr Duration kRequestInterval = 200ms;
constexpr Duration kRequestTimeout = 5s;

}  // namespace

PeerLoadSampler::PeerLoadSampler(EventLoop& loop, Network& network, const SecretKey& cluster_key,
                                 ServerId server_id, const ClusterView& view)
    : loop_(loop), server_id_(server_id), peers_(loop, network, cluster_key, view) {
  UpdatePeers(view);
}

// The peers are spread over all ids, because neighboring ids often share a rack.
void PeerLoadSampler::UpdatePeers(const ClusterView& view) {
  peers_.Update(view);
  std::vector<ServerId> ids = peers_.ListIds();
  std::erase_if(
      ids, [&](ServerId id) { return id == server_id_ || !view.FindServer(id)->HasLiveDisk(); });
  std::rotate(ids.begin(), std::ranges::upper_bound(ids, server_id_), ids.end());
  const std::size_t count = std::min(ids.size(), kMaxPeerCount);
  std::map<ServerId, Sample> samples;
  for (std::size_t index = 0; index < count; ++index) {
    const ServerId id = ids[index * ids.size() / count];
    samples[id] = samples_[id];
  }
  samples_ = std::move(samples);
}

void PeerLoadSampler::RequestReports() {
  const TimePoint now = loop_.Now();
  for (auto& [id, sample] : samples_) {
    if (now < sample.next_request_time) continue;
    sample.next_request_time = now + kRequestTimeout;
    requests_.Spawn(RequestLoad(id));
  }
}

std::vector<StallReport> PeerLoadSampler::ListStallReports(Duration max_age) const {
  std::vector<StallReport> reports;
  for (const auto& [id, sample] : samples_) {
    if (loop_.Now() <= sample.request_time + max_age) reports.push_back(sample.reply.stalls);
  }
  if (2 * reports.size() < samples_.size()) reports.clear();
  return reports;
}

std::optional<Load> PeerLoadSampler::GetMedianLoad(LoadReport PingReply::*direction) {
  RequestReports();
  const TimePoint now = loop_.Now();
  std::vector<Duration> delays;
  std::vector<double> rates;
  for (const auto& [id, sample] : samples_) {
    const LoadReport& report = sample.reply.*direction;
    if (report.rate_kib_per_s == 0) continue;
    rates.push_back(static_cast<double>(report.rate_kib_per_s) * kKiB);
    // Over a slow link a reply can be very late, and the peer has worked off its queue meanwhile.
    const Duration lateness = std::max(now - sample.reply_time - 2 * kRequestInterval, Duration());
    delays.push_back(std::max(report.queue_delay_us * 1us - lateness, Duration()));
  }
  if (rates.empty()) return std::nullopt;
  std::ranges::sort(delays);
  std::ranges::sort(rates);
  // Of two middle values, the faster one.
  return Load{delays[(delays.size() - 1) / 2], rates[rates.size() / 2]};
}

Task<> PeerLoadSampler::RequestLoad(ServerId peer) {
  const PingRequest request;
  const TimePoint request_time = loop_.Now();
  const Result<PingReply> reply = co_await peers_.Call(peer, request, kRequestTimeout);
  const auto sample = samples_.find(peer);
  if (sample == samples_.end() || !reply.ok()) co_return;
  sample->second = {*reply, request_time, loop_.Now(), loop_.Now() + kRequestInterval};
}

}  // namespace stripeflow
