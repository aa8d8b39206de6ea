#include "redundancy/space/peer_space.h"

#include "protocol/fragment.h"
#include "protocol/lost_domains.h"
#include "protocol/status_messages.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxSampleCount = 16;
// A paused peer delays the comparison by this much.
constexpr Duration kStatusTimeout = 2s;
// Unless a server has been down or slow, a shorter excess only means that this one is ahead with
// the writes in flight, or behind with a deletion.
constexpr Duration kMinExcessDuration = 2 * kHeartbeatInterval;
// With a mean free space below this fraction of the capacity, all servers are full, and their free
// space differs by a few records. Leaving some out would narrow a new file for its whole lifetime,
// although the next deletion frees space on all of them.
constexpr double kMinMeanFreeFraction = 0.02;
// The same for the start of a shortage. Parity makes equal disks differ by a few percent.
constexpr double kMinInitialMeanFreeFraction = 0.1;

// Until then, the bandwidth of all servers matters more than an even fill.
bool IsNearlyFull(const SpaceStatus& space) {
  return space.available_bytes < space.capacity_bytes / 4;
}

// The mean of the available `sizes` of a sample. A file needs several domains, so what fewer have
// beyond the others, such as one added host, is no reason to leave those others out.
std::uint64_t GetUsableMean(const ClusterView& view,
                            const std::map<ServerId, std::uint64_t>& sizes) {
  const bool has_one_domain = view.CountDomains() == 1;  // Then each disk counts as one.
  std::map<DomainId, std::uint64_t> domain_sizes;        // The largest of each.
  for (const auto& [server, size] : sizes) {
    std::uint64_t& domain_size = domain_sizes[has_one_domain ? server : view.GetDomain(server)];
    domain_size = std::max(domain_size, size);
  }
  std::vector<std::uint64_t> limits;
  limits.reserve(domain_sizes.size());
  for (const auto& entry : domain_sizes) limits.push_back(entry.second);
  std::ranges::sort(limits, std::greater());
  const std::size_t domain_count = has_one_domain ? view.servers.size() : view.CountDomains();
  const std::size_t excess_count =
      view.settings.redundancy == Redundancy::kParity ? 2 * GetLossBudget(view) : 0;
  // The sample may have only some of the domains.
  const std::uint64_t limit =
      limits[domain_count > excess_count ? limits.size() * excess_count / domain_count : 0];
  std::uint64_t total_size = 0;
  for (const auto& entry : sizes) total_size += std::min(entry.second, limit);
  return total_size / sizes.size();
}

}  // namespace

// A server that stays near this fraction of the mean fills up together with the others.
bool IsShortOfSpace(const SpaceStatus& space, std::uint64_t mean_available_bytes, bool was_short) {
  const double min_fraction = was_short ? kMinMeanFreeFraction : kMinInitialMeanFreeFraction;
  return IsNearlyFull(space) && mean_available_bytes >= min_fraction * space.capacity_bytes &&
         space.available_bytes < mean_available_bytes * (was_short ? 0.7 : 0.6);
}

PeerSpace::PeerSpace(RedundancyContext& context, ReserveKeeper& reserve)
    : context_(context),
      reserve_(reserve),
      compared_bytes_(context.store.GetStatistics().used_bytes) {}

bool PeerSpace::CheckOverfull(FileId file) {
  if (comparisons_.size() != 0) return is_overfull_;
  const StoreStatistics space = context_.store.GetStatistics();
  const double added_bytes = 1.0 * space.used_bytes - compared_bytes_;
  if (std::abs(added_bytes) > kSpaceResolution * space.capacity_bytes) {
    compared_bytes_ = space.used_bytes;
    comparisons_.Spawn(CompareAfterWrites(file, std::max(added_bytes, 0.0)));
  }
  return is_overfull_;
}

Task<> PeerSpace::CompareAfterWrites(FileId file, std::uint64_t added_bytes) {
  if (reserve_.HasWatchedServer() && reserve_.CanBorrow()) {
    const Result<LayoutPtr> layout = co_await context_.layouts.GetLayout(file);
    if (layout.ok()) reserve_.NoteGrowth(**layout, added_bytes);
  }
  co_await Compare();
}

Task<bool> PeerSpace::CheckShortage() {
  if (IsNearlyFull(GetOwnSpace()) || is_overfull_ || excess_time_ || reserve_.IsBorrowing()) {
    co_await Compare();
  } else {
    is_short_ = false;
  }
  co_return is_short_;
}

Task<> PeerSpace::Compare() {
  std::vector<Sample> samples = co_await FetchSamples(ChoosePeers());
  for (const Sample& sample : samples) {
    // This server may never be its delegate, and still gets a larger share of the parity.
    if (sample.is_slow) reserve_.NoteLaggingServer(sample.server);
    const SpaceStatus& space = sample.space;
    reserve_.RecordLag(sample.server,
                       std::min(sample.GetLag(), space.available_bytes + space.reserved_bytes),
                       space.available_bytes);
  }
  reserve_.RecordExcess(ComputeCoveredExcess(SelectPool(samples)));
  reserve_.UpdateLimit();
  // The free space of a lagging server is of no use to new stripes, but is borrowed instead.
  std::erase_if(samples,
                [this](const Sample& sample) { return reserve_.IsLagging(sample.server); });
  const SpaceStatus space = GetOwnSpace();
  std::map<ServerId, std::uint64_t> sizes = {{context_.server_id(), space.available_bytes}};
  for (const Sample& sample : samples) sizes[sample.server] = sample.space.available_bytes;
  const std::uint64_t mean_bytes = GetUsableMean(context_.peers.view(), sizes);
  const ServerInfo* self = context_.peers.view().FindServer(context_.server_id());
  const bool was_short = self != nullptr && self->is_short_of_space;
  is_short_ = IsShortOfSpace(space, mean_bytes, was_short);
  const TimePoint now = context_.loop.Now();
  excess_time_ = ExceedsMostPeers(SelectPool(samples)) ? std::optional(excess_time_.value_or(now))
                                                       : std::nullopt;
  const Duration min_duration = reserve_.HasWatchedServer() ? Duration() : kMinExcessDuration;
  is_overfull_ = (is_short_ && was_short) || (excess_time_ && now - *excess_time_ >= min_duration);
}

std::vector<ServerId> PeerSpace::ChoosePeers() const {
  std::vector<ServerId> chosen;
  std::vector<ServerId> others;
  for (const ServerInfo& server : context_.peers.view().servers) {
    if (server.HasLiveDisk() && !server.is_draining && server.id != context_.server_id())
      (reserve_.IsWatched(server.id) ? chosen : others).push_back(server.id);
  }
  const std::size_t count = std::min(others.size(), kMaxSampleCount);
  for (std::size_t index = 0; index < count; ++index)
    chosen.push_back(
        others[(index * others.size() / count + context_.server_id()) % others.size()]);
  return chosen;
}

Task<std::vector<PeerSpace::Sample>> PeerSpace::FetchSamples(std::vector<ServerId> servers) {
  std::vector<Sample> samples;
  const auto add_sample = [&](std::size_t index) -> Task<> {
    const StatusRequest request;
    const Result<ServerStatus> status =
        co_await context_.peers.Call(servers[index], request, kStatusTimeout);
    if (!status.ok() || status->space.capacity_bytes == 0) co_return;
    samples.push_back({servers[index], status->space, context_.store.GetStatistics(),
                       status->writes.load.IsSlow()});
  };
  co_await ForEachConcurrently(servers.size(), 4 * kMaxSampleCount, add_sample);
  co_return samples;
}

std::vector<PeerSpace::Sample> PeerSpace::SelectPool(std::vector<Sample> samples) const {
  const ClusterView& view = context_.peers.view();
  const PoolId pool = view.GetPool(context_.server_id());
  std::erase_if(samples, [&](const Sample& sample) { return view.GetPool(sample.server) != pool; });
  return samples;
}

// The median, so that the servers which borrow are no more than those which leave room for it. A
// much emptier peer is not in the same files, and their rebuild could not use its room.
std::uint64_t PeerSpace::ComputeCoveredExcess(const std::vector<Sample>& samples) {
  std::vector<std::uint64_t> sizes;
  sizes.reserve(samples.size());
  for (const Sample& sample : samples) {
    const SpaceStatus& space = sample.space;
    sizes.push_back(IsNearlyFull(space) ? std::min(sample.GetLag(), space.available_bytes) : 0);
  }
  std::ranges::sort(sizes);
  return sizes.empty() ? 0 : sizes[(sizes.size() - 1) / 2];
}

// A disk that is only smaller or larger than the others has no excess. At most about a third of the
// servers have one, so that the others can take their parity.
bool PeerSpace::ExceedsMostPeers(const std::vector<Sample>& samples) const {
  const ClusterView& view = context_.peers.view();
  std::vector<double> excesses;
  excesses.reserve(samples.size());
  for (const auto& [server, space, own, is_slow] : samples) {
    excesses.push_back(std::min(1.0 * own.used_bytes - space.used_bytes,
                                1.0 * space.available_bytes + space.reserved_bytes -
                                    own.available_bytes - own.withheld_bytes));
  }
  if (excesses.empty()) return false;
  std::ranges::sort(excesses);
  // Without parity, this server would lose that share of its further records. Half of it can make
  // up for an excess later, and narrower groups before then would be wasted.
  const double parity_share =
      1.0 * GetLossBudget(view) / std::min(view.servers.size(), kMaxGroupMemberCount);
  const StoreStatistics space = context_.store.GetStatistics();
  return excesses[excesses.size() / 3] >
         kSpaceResolution * space.capacity_bytes + parity_share / 2 * space.available_bytes;
}

SpaceStatus PeerSpace::GetOwnSpace() const {
  const StoreStatistics space = context_.store.GetStatistics();
  return {.capacity_bytes = space.capacity_bytes,
          .available_bytes = reserve_.GetUsableBytes(space)};
}

}  // namespace stripeflow
