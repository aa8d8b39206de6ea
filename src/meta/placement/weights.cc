#include "meta/placement/weights.h"

#include <cmath>
#include <numeric>

#include "meta/placement/placement_changes.h"

namespace stripeflow::meta {
namespace {

// A checkpoint lasts as long as its busiest server needs, so this costs it up to a ninth of its
// bandwidth. It is the limit of the highest weight over the mean, until the disks are nearly full.
constexpr double kMaxLoadFactor = 1.125;
constexpr double kNearlyFullFreeFraction = 0.25;

std::uint8_t FindWeight(const std::vector<ServerWeight>& weights, ServerId server) {
  const auto found = std::ranges::lower_bound(weights, server, {}, &ServerWeight::server);
  return found != weights.end() && found->server == server ? found->weight : kMeanPlacementWeight;
}

}  // namespace

std::vector<ServerWeight> ComputeWeights(const std::map<ServerId, FreeSpace>& spaces) {
  if (spaces.empty()) return {};
  std::vector<double> sizes;
  double capacity = 0;
  for (const auto& [server, space] : spaces) {
    sizes.push_back(space.available_bytes);
    capacity += 1.0 * space.capacity_bytes / spaces.size();
  }
  std::vector<double> sorted_sizes = sizes;
  std::ranges::sort(sorted_sizes);
  // The free space of an ordinary server, also after the cluster has doubled.
  const double base_size = sorted_sizes[sizes.size() / 4];
  const double resolution = std::max(kFreeSpaceResolution * capacity, 1.0);
  // A server may have used up `resolution` since its report.
  const auto get_safe_size = [resolution](double size) {
    return std::max(size - resolution, resolution / 8);
  };
  for (double& size : sizes)
    size = get_safe_size(std::abs(size - base_size) <= 2 * resolution ? base_size : size);
  const double mean_size = std::accumulate(sizes.begin(), sizes.end(), 0.0) / sizes.size();
  // Without weights, ENOSPC would come after `base_size` bytes on each server instead of
  // `mean_size`. The writes may lose as much bandwidth as they gain space.
  const double max_factor = base_size < kNearlyFullFreeFraction * capacity
                                ? std::max(kMaxLoadFactor, mean_size / get_safe_size(base_size))
                                : kMaxLoadFactor;
  const double proportional_factor = std::ranges::max(sizes) / mean_size;
  const double gain =
      proportional_factor > max_factor ? (max_factor - 1) / (proportional_factor - 1) : 1;
  std::vector<ServerWeight> weights;
  auto size = sizes.begin();
  for (const auto& entry : spaces) {
    const double factor = 1 + gain * (*size++ / mean_size - 1);
    const auto weight = static_cast<std::uint8_t>(
        std::clamp<double>(std::round(factor * kMeanPlacementWeight), 1, UINT8_MAX));
    if (weight != kMeanPlacementWeight) weights.push_back({entry.first, weight});
  }
  return weights;
}

Task<Result<EmptyReply>> ReportFreeSpace(Operation& operation,
                                         const ReportFreeSpaceRequest& request) {
  SF_CO_ASSIGN_OR_RETURN(const auto server,
                         co_await operation.Read<ServerRecord>(kServers.GetKey(request.server)));
  if (!server.exists() || server.value.is_removed)
    co_return MakeError(ENXIO, "server={} is not registered", request.server);
  operation.Write(kFreeSpaces.GetKey(request.server), request.space);
  co_return EmptyReply();
}

Task<Result<EmptyReply>> UpdateWeights(ViewCache& views, Operation& operation) {
  const KeyRange range = kFreeSpaces.GetRange();
  SF_CO_ASSIGN_OR_RETURN(const RangeResult reports, co_await ReadRange(operation.store(), range));
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views.GetCurrentView());
  std::map<ServerId, FreeSpace> spaces;
  for (const KeyValue& report : reports.entries) {
    const ServerInfo* server =
        view->FindServer(static_cast<ServerId>(kFreeSpaces.ParseId(report.key)));
    if (server == nullptr || server->IsActing() || server->is_draining) continue;
    SF_CO_ASSIGN_OR_RETURN(spaces[server->id], DecodeValue<FreeSpace>(report));
  }
  const std::vector<ServerWeight> weights = ComputeWeights(spaces);
  const auto is_outdated = [&](const ServerInfo& server) {
    const int weight = FindWeight(weights, server.id);
    const int tolerance = weights.empty() ? 0 : std::max(2, weight / 16);
    return std::abs(weight - server.placement_weight) > tolerance;
  };
  if (std::ranges::none_of(view->servers, is_outdated)) co_return EmptyReply();
  operation.Watch(kMembershipKey, view->revision);
  operation.Write(kWeightsKey, weights);
  SF_CO_RETURN_IF_ERROR(co_await WritePlacementChange(operation));
  co_return EmptyReply();
}

Status AddWeights(const RangeResult& weights, ClusterView& view) {
  SF_ASSIGN_OR_RETURN(const auto stored, DecodeStored<std::vector<ServerWeight>>(weights));
  for (ServerInfo& server : view.servers)
    server.placement_weight = FindWeight(stored.value, server.id);
  return {};
}

}  // namespace stripeflow::meta
