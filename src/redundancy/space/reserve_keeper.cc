#include "redundancy/space/reserve_keeper.h"

#include "redundancy/store_access.h"
#include "store/log/commit_record.h"

namespace stripeflow {
namespace {

// A server is watched for this long after it was down or slow, and then while it lags.
constexpr Duration kMinWatchDuration = 1min;
// More are down only in an outage of the cluster, which leaves them all equally full.
constexpr std::size_t kMaxWatchedCount = 64;
// Of the capacity. The peers can still fill the room that an excess has borrowed, so it is at most
// the margin that the reserve leaves after a rebuild.
constexpr double kMaxExcessFraction = 1.0 / 32;
// Clients get the same margin of the older files' reserve, so that a full cluster has room for the
// copies of a rebalance. It counts as borrowed.
constexpr double kMaxRebalanceFraction = 1.0 / 32;

ClusterView RestrictView(ClusterView view, const Function<bool(const ServerInfo&)>& is_kept) {
  std::erase_if(view.servers, [&](const ServerInfo& server) { return !is_kept(server); });
  return view;
}

// The other live disks in the domain of server `id`.
std::size_t CountLiveNeighbors(const ClusterView& view, ServerId id) {
  if (view.CountDomains() == 1) return 0;  // Then each disk counts as a domain.
  return std::ranges::count_if(view.servers, [&](const ServerInfo& server) {
    return server.id != id && server.HasLiveDisk() && server.GetDomain() == view.GetDomain(id);
  });
}

// Including the reserve.
double GetCapacity(const StoreStatistics& space) {
  return space.capacity_bytes + space.withheld_bytes + 1;
}

}  // namespace

ReserveKeeper::ReserveKeeper(RedundancyContext& context)
    : context_(context), copied_bytes_(context.store.GetVariable(Variable::kRebuildCopiedBytes)) {
  if (context.IsActing()) return;
  // The copies are not from before the absence.
  const std::uint64_t used_bytes = context.store.GetStatistics().used_bytes;
  if (copied_bytes_ < used_bytes) min_used_bytes_ = used_bytes - copied_bytes_;
  UpdateLimit();
  tasks_.Spawn(SaveProgress());
}

void ReserveKeeper::UpdateLimit() {
  UpdateViews();
  const ClusterView& view = pool_view_ ? *pool_view_ : context_.peers.view();
  const StoreStatistics space = context_.store.GetStatistics();
  min_used_bytes_ = std::min(min_used_bytes_, space.used_bytes);
  if (std::ranges::none_of(view.servers, &ServerInfo::HasAbsentDisk)) {
    copied_bytes_ = 0;
    min_used_bytes_ = UINT64_MAX;
  }
  double fraction = ComputeFraction(view, space);
  spanning_bytes_ = linked_view_ ? std::min(spanning_bytes_, space.used_bytes) : 0;
  if (spanning_bytes_ != 0) {
    // Those files are rebuilt on all their pools, which takes less of each server.
    const double linked_fraction = std::max(ComputeFraction(*linked_view_, space), fraction);
    fraction += (linked_fraction - fraction) *
                std::min(spanning_bytes_ / GetCapacity(space) / linked_fraction, 1.0);
  }
  const double old_fraction =
      AddReserveOfOldFiles(fraction, linked_view_ ? *linked_view_ : view, space);
  const double rebalance_fraction = std::min(fraction - old_fraction, kMaxRebalanceFraction);
  fraction = old_fraction + rebalance_fraction;
  if (old_files_.is_listing_due()) fraction = std::min(fraction, client_fraction_);
  // The copies of a shard that has returned stay until the end of its repair.
  const bool has_copies = std::ranges::any_of(view.servers, [this](const ServerInfo& server) {
    return server.shard.has_returned && server.id != context_.server_id();
  });
  client_fraction_ = has_copies ? std::max(client_fraction_, fraction) : fraction;
  UpdateLags(view, space);
  borrowed_fraction_ =
      std::max(ComputeBorrowedFraction(view, GetCapacity(space)) - rebalance_fraction, 0.0);
  context_.store.SetClientFraction(client_fraction_, borrowed_fraction_);
}

// A lost domain is rebuilt within its pool.
void ReserveKeeper::UpdateViews() {
  const ClusterView& view = context_.peers.view();
  if (std::exchange(view_revision_, view.revision) == view.revision) return;
  old_files_.NoteServers(view);
  const std::size_t previous_size = pool_view_ ? pool_view_->servers.size() : SIZE_MAX;
  pool_view_.reset();
  linked_view_.reset();
  const ServerId self = context_.server_id();
  const PoolId pool = view.GetPool(self);
  if (view.pool_links.empty() || pool == kNoPool) return;
  pool_view_ = RestrictView(view, [pool](const ServerInfo& server) { return server.pool == pool; });
  if (pool_view_->servers.size() < previous_size) spanning_bytes_ = UINT64_MAX;
  if (pool >= view.pool_links.size() || view.pool_links[pool] == MakePoolSet(pool)) return;
  linked_view_ = RestrictView(
      view, [&](const ServerInfo& server) { return view.MayShareFile(self, server.id); });
}

double ReserveKeeper::ComputeFraction(const ClusterView& view, const StoreStatistics& space) const {
  const double capacity = GetCapacity(space);
  return GetClientFraction(view, context_.options.reserve_policy, copied_bytes_ / capacity,
                           min_used_bytes_ / capacity, capacity);
}

double ReserveKeeper::AddReserveOfOldFiles(double fraction, const ClusterView& view,
                                           const StoreStatistics& space) const {
  double remaining_weight = 1;
  double reserve_fraction = 0;
  for (const auto& entry : old_files_.sizes()) {
    const auto is_old = [&](const ServerInfo& server) {
      return old_files_.GetGeneration(server.id) <= entry.first;
    };
    const double old_fraction =
        std::min(ComputeFraction(RestrictView(view, is_old), space), fraction);
    const double size = std::min<double>(entry.second, space.used_bytes);
    const double weight = std::min(size / GetCapacity(space) / old_fraction, remaining_weight);
    remaining_weight -= weight;
    reserve_fraction += weight * (fraction - old_fraction);
  }
  return fraction - reserve_fraction;
}

void ReserveKeeper::UpdateLags(const ClusterView& view, const StoreStatistics& space) {
  for (const ServerInfo& server : view.servers) {
    if (server.HasLiveDisk()) seen_servers_.insert(server.id);
    // A disk can be replaced between two views.
    if (server.HasLiveDisk() && server.needs_repair) NoteLaggingServer(server.id);
    // One that has not been seen is probably starting together with this one.
    if (server.HasLiveDisk() || (!server.IsActing() && !seen_servers_.contains(server.id)) ||
        server.shard.is_evacuating) {
      continue;
    }
    NoteLaggingServer(server.id);
    RecordLag(server.id, UINT64_MAX, UINT64_MAX);
  }
  for (auto& [id, lag] : lags_) {
    lag.min_used_bytes = std::min(lag.min_used_bytes, space.used_bytes);
    const std::uint64_t added_bytes = space.used_bytes - lag.min_used_bytes;
    lag.excluded_bytes = std::min(lag.excluded_bytes, added_bytes);
    const double lag_bytes = 1.0 * std::min(lag.measured_bytes, added_bytes) - lag.excluded_bytes;
    lag.fraction = std::max(lag_bytes, 0.0) / GetCapacity(space);
    lag.live_fraction =
        view.IsActing(id) ? std::min(lag.live_fraction, lag.fraction) : lag.fraction;
  }
  std::erase_if(lags_, [&](const auto& entry) {
    const ServerInfo* server = view.FindServer(entry.first);
    const bool is_recent = context_.loop.Now() < entry.second.note_time + kMinWatchDuration;
    return server == nullptr || server->shard.is_evacuating ||
           (entry.second.fraction < kSpaceResolution && !is_recent);
  });
}

double ReserveKeeper::ComputeBorrowedFraction(const ClusterView& view, double capacity) const {
  std::vector<double> lags;
  double acting_lag = 0;
  double neighbor_fraction = 0;
  for (const auto& [id, lag] : lags_) {
    const bool is_acting = view.IsActing(id);
    if (!is_acting && lag.fraction < kSpaceResolution) continue;
    // The other disks of its domain are the only delegates and holders that keep a group whole.
    // While they share the room below its limit, the domain is no larger than the reserve assumes.
    const std::size_t neighbor_count = CountLiveNeighbors(view, id);
    if (neighbor_count != 0 && view.GetDomain(id) == view.GetDomain(context_.server_id())) {
      const double room = std::min(lag.available_bytes / capacity, client_fraction_);
      neighbor_fraction += (is_acting ? room : std::min(room, lag.fraction)) / neighbor_count;
    }
    if (lag.live_fraction >= kSpaceResolution) lags.push_back(lag.live_fraction);
    if (is_acting && neighbor_count != 0)
      acting_lag = std::max(acting_lag, lag.fraction - lag.live_fraction);
  }
  // GetClientFraction allows for an absent disk, but not for the narrower groups that relieve the
  // rest of its domain.
  if (acting_lag != 0) lags.push_back(acting_lag);
  const double lag_fraction =
      std::max(GetBorrowedFraction(view, client_fraction_, lags), neighbor_fraction);
  return std::min(lag_fraction + std::min(excess_bytes_ / capacity, kMaxExcessFraction),
                  GetMaxBorrowedFraction(client_fraction_));
}

void ReserveKeeper::NoteLaggingServer(ServerId server) {
  if (server != context_.server_id() && (lags_.size() < kMaxWatchedCount || IsWatched(server)))
    lags_[server].note_time = context_.loop.Now();
}

void ReserveKeeper::RecordLag(ServerId server, std::uint64_t lag_bytes,
                              std::uint64_t available_bytes) {
  const auto lag = lags_.find(server);
  if (lag == lags_.end()) return;
  lag->second.measured_bytes = lag_bytes;
  lag->second.available_bytes = available_bytes;
}

void ReserveKeeper::NoteGrowth(const Layout& layout, std::uint64_t size) {
  for (auto& [id, lag] : lags_) {
    if (!IsInServerSet(layout, id)) lag.excluded_bytes += size;
  }
}

bool ReserveKeeper::IsLagging(ServerId server) const {
  const auto lag = lags_.find(server);
  return lag != lags_.end() && lag->second.fraction >= kSpaceResolution && borrowed_fraction_ != 0;
}

bool ReserveKeeper::IsBorrowing() const {
  return borrowed_fraction_ != 0 && context_.store.GetStatistics().available_bytes == 0;
}

std::uint64_t ReserveKeeper::GetUsableBytes(const StoreStatistics& space) const {
  if (borrowed_fraction_ == 0) return space.available_bytes;
  const double limit = (client_fraction_ + borrowed_fraction_) * GetCapacity(space);
  return std::max<double>(limit - space.used_bytes, space.available_bytes);
}

void ReserveKeeper::NoteCopy(const Fragment& fragment) {
  const ServerInfo* home = context_.peers.view().FindServer(fragment.home);
  if (home == nullptr || !home->HasAbsentDisk()) return;
  const std::uint64_t step_size =
      kSpaceResolution / 4 * GetCapacity(context_.store.GetStatistics()) + 1;
  const std::uint64_t previous_step = copied_bytes_ / step_size;
  copied_bytes_ += fragment.GetSize();
  // On a small disk, the copies between two rounds of SaveProgress are a large part of the rebuild.
  if (copied_bytes_ / step_size != previous_step)
    AppendVariable(context_.store, Variable::kRebuildCopiedBytes, copied_bytes_);
  UpdateLimit();
}

Task<> ReserveKeeper::SaveProgress() {
  while (true) {
    co_await SleepFor(context_.loop, kHeartbeatInterval);
    old_files_.MeasureIfDue();
    if (min_used_bytes_ != UINT64_MAX || spanning_bytes_ != 0 || !lags_.empty()) UpdateLimit();
    if (copied_bytes_ == context_.store.GetVariable(Variable::kRebuildCopiedBytes)) continue;
    const Record record = SetVariable{Variable::kRebuildCopiedBytes, copied_bytes_};
    // After a failure, the next round tries again.
    std::ignore = co_await AppendRecord(context_, record);
  }
}

}  // namespace stripeflow
