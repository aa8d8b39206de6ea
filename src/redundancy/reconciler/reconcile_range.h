#pragma once

#include "protocol/peer_messages.h"
#include "redundancy/context.h"
#include "redundancy/weighted_semaphore.h"

namespace stripeflow {

struct ReconcileProgress {
  WindowRange range;  // What remains.
  // See ReconcileRequest.
  bool skips_protected = false;
  bool is_repair = false;
  bool is_reclamation = false;
  bool records_losses = false;
  std::uint8_t share_percent = 0;
  bool widens_groups = false;
  bool merges_groups = false;
  bool is_optional = false;
  // If set, each request holds a permit of `window_weight`.
  WeightedSemaphore* window_permits = nullptr;
  std::size_t window_weight = 0;
  // See ReconcileReply.
  WindowBound unprotected_end;
  std::optional<Extent> deferred_offsets;
  bool has_unreadable_data = false;
  bool has_narrow_groups = false;
};

// Has the coordinator of `file` reconcile `progress.range`, in passes that begin after
// `change_time`, which is not in the future. A range of several windows is cut into regions, which
// are requested concurrently. After an error, a new call continues from `progress`.
Task<Status> ReconcileRange(RedundancyContext& context, FileId file, ServerId coordinator,
                            TimePoint change_time, ReconcileProgress& progress);

}  // namespace stripeflow
