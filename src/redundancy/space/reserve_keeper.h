#pragma once

#include "redundancy/context.h"

namespace stripeflow {

// Keeps the part of this server's store that clients may fill at GetClientFraction.
class ReserveKeeper {
 public:
  explicit ReserveKeeper(RedundancyContext& context);

  // Call with every new cluster view.
  void UpdateLimit();
  // Call after storing a copy of `fragment` for its acting owner.
  void NoteCopy(const Fragment& fragment);

 private:
  // Follows deletions, and stores `copied_bytes_` so that a restart forgets little of it.
  Task<> SaveProgress();

  RedundancyContext& context_;
  std::uint64_t copied_bytes_;                 // Since a disk has become absent.
  std::uint64_t min_used_bytes_ = UINT64_MAX;  // In that time.
  double client_fraction_ = 0;
  Revision view_revision_ = 0;  // Of `pool_view_`.
  std::optional<ClusterView> pool_view_;
  TaskScope tasks_;
};

}  // namespace stripeflow
