#pragma once

#include <map>

#include "meta/membership/view_cache.h"
#include "protocol/meta_placement_messages.h"

// How the free space of the servers becomes ServerInfo::placement_weight.
namespace stripeflow::meta {

inline constexpr Duration kWeightUpdateInterval = 4s;
inline constexpr Table kFreeSpaces{"/stripeflow/free/"};           // Server id: FreeSpace.
inline constexpr const char* kWeightsKey = "/stripeflow/weights";  // Vector of ServerWeight.

struct ServerWeight {
  ServerId server = 0;
  std::uint8_t weight = kMeanPlacementWeight;
  SF_FIELDS(server, weight)
};

// Returns the weights that differ from kMeanPlacementWeight, by server.
std::vector<ServerWeight> ComputeWeights(const std::map<ServerId, FreeSpace>& spaces);

Task<Result<EmptyReply>> ReportFreeSpace(Operation& operation,
                                         const ReportFreeSpaceRequest& request);
// Changes the view only if a weight is off by more than the reports' resolution explains.
Task<Result<EmptyReply>> UpdateWeights(ViewCache& views, Operation& operation);
// `weights` is the read of kWeightsKey.
Status AddWeights(const RangeResult& weights, ClusterView& view);

}  // namespace stripeflow::meta
