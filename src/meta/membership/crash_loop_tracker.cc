#include "meta/membership/crash_loop_tracker.h"

#include "net/channel.h"
#include "protocol/shard_map.h"
#include "protocol/status_messages.h"

namespace stripeflow::meta {
namespace {

constexpr std::uint32_t kMinAbsenceCount = 3;
// This many leases of service, or a rebuild delay of it, end a series of absences.
constexpr int kServiceLeaseCount = 30;
constexpr int kMaxReturnDelayFactor = 6;  // In rebuild delays.
// A rebuild that copies nothing for this many leases has stalled.
constexpr int kStallLeaseCount = 6;
constexpr Duration kStatusTimeout = 500ms;

}  // namespace

void CrashLoopTracker::Update(const ClusterView& view) {
  const TimePoint now = loop_.Now();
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
    if (!was_absent || !view.FindServer(id)->shard.is_rebuild_due) absences.progress_time = now;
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

Task<bool> CrashLoopTracker::CheckReturnIsDelayed(const ClusterView& view, ServerId id) {
  if (!IsInCrashLoop(id) || !view.IsActing(id) || !CanWriteWithout(view, id)) co_return false;
  const ServerInfo& server = *view.FindServer(id);
  const Absences& absences = absences_.at(id);
  if (!absences.is_absent) co_return true;  // The next Update starts this absence.
  const Duration absence = loop_.Now() - absences.start_time;
  if (server.shard.is_rebuilt) co_return absence < rebuild_delay_;
  if (!CanFailOver(view, id) || absence >= kMaxReturnDelayFactor * rebuild_delay_) co_return false;
  const Duration stall_timeout = kStallLeaseCount * view.settings.GetLeaseDuration();
  co_return co_await CheckRebuildAdvances(id, server.address, stall_timeout);
}

// A rebuild stalls if it lacks room, or if a file lacks domains or has a checksum error. Calls then
// wait for the absent disk too.
Task<bool> CrashLoopTracker::CheckRebuildAdvances(ServerId id, std::string address,
                                                  Duration stall_timeout) {
  Channel channel(loop_, network_, credentials_, std::move(address), id);
  const StatusRequest request;
  const Result<ServerStatus> status = co_await channel.Call(request, loop_.Now() + kStatusTimeout);
  const auto entry = absences_.find(id);
  if (entry == absences_.end() || (status.ok() && status->rebuild.blocked_file != 0))
    co_return false;
  Absences& absences = entry->second;
  if (status.ok() && absences.rebuilt_bytes != status->rebuild.rebuilt_bytes) {
    absences.rebuilt_bytes = status->rebuild.rebuilt_bytes;
    absences.progress_time = loop_.Now();
  }
  co_return loop_.Now() - absences.progress_time < stall_timeout;
}

}  // namespace stripeflow::meta
