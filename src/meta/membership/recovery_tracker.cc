#include "meta/membership/recovery_tracker.h"

namespace stripeflow::meta {
namespace {

// Servers that return together send their first heartbeats within this time.
constexpr Duration kRecoveryWindow = 2 * kHeartbeatInterval;

}  // namespace

void RecoveryTracker::NoteView(const ClusterView& earlier_view, const ClusterView& view) {
  for (const ServerInfo& server : view.servers) {
    const ServerInfo* earlier = earlier_view.FindServer(server.id);
    // A server that has just been added is not live at first either, but has had no outage.
    const bool was_up = earlier != nullptr ? earlier->is_live : earlier_view.revision == 0;
    if (was_up && !server.is_live) outages_[server.id] = {earlier_view.revision};
    const auto outage = outages_.find(server.id);
    if (outage != outages_.end() && server.HasLiveDisk() && earlier != nullptr &&
        !earlier->IsActing() && !earlier->is_live) {
      outage->second.end_time = clock_.Now();
    }
  }
}

bool RecoveryTracker::MayBeReturning(const ClusterView& view, const ServerInfo& server) const {
  return std::ranges::any_of(outages_, [&](const auto& entry) {
    const auto& [id, outage] = entry;
    return clock_.Now() < outage.end_time + kRecoveryWindow &&
           outage.start_revision < server.expired_revision && view.MayShareFile(server.id, id);
  });
}

}  // namespace stripeflow::meta
