#include "meta/membership/crash_loop_tracker.h"

#include "protocol/shard_map.h"

namespace stripeflow::meta {
namespace {

constexpr std::uint32_t kMinAbsenceCount = 3;
// This many leases of service, or a rebuild delay of it, end a series of absences.
constexpr int kServiceLeaseCount = 30;
// In rebuild delays. A rebuild may lack room, which only the disk's return gives it.
constexpr int kMaxReturnDelayFactor = 6;

}  // namespace

void CrashLoopTracker::Update(const ClusterView& view) {
  const TimePoint now = clock_.Now();
  for (const ServerInfo& server : view.servers) {
    if (server.IsActing()) absences_.try_emplace(server.id);
  }
  for (auto& [id, absences] : absences_) {
    const bool was_absent = std::exchange(absences.is_absent, view.IsActing(id));
    if (!absences.is_absent) continue;
    if (was_absent) {
      absences.total_duration += now - absences.end_time;
    } else {
      ++absences.count;
      absences.start_time = now;
    }
    absences.end_time = now;
  }
  const Duration service_duration =
      std::min(rebuild_delay_, kServiceLeaseCount * view.settings.GetLeaseDuration());
  std::erase_if(absences_, [&](const auto& entry) {
    return !entry.second.is_absent && now - entry.second.end_time >= service_duration;
  });
}

bool CrashLoopTracker::IsInCrashLoop(ServerId id) const {
  const auto entry = absences_.find(id);
  return entry != absences_.end() && entry->second.count >= kMinAbsenceCount &&
         entry->second.total_duration >= rebuild_delay_;
}

bool CrashLoopTracker::DelaysReturn(const ClusterView& view, ServerId id) const {
  if (!IsInCrashLoop(id) || !view.IsActing(id)) return false;
  const bool is_rebuilt = view.FindServer(id)->shard.is_rebuilt;
  if (!CanWriteWithout(view, id) || (!is_rebuilt && !CanFailOver(view, id))) return false;
  return clock_.Now() - absences_.at(id).start_time <
         rebuild_delay_ * (is_rebuilt ? 1 : kMaxReturnDelayFactor);
}

}  // namespace stripeflow::meta
