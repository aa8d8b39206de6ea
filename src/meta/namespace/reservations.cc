#include "meta/namespace/reservations.h"

#include <set>

#include "meta/placement/placement_changes.h"

namespace stripeflow::meta {
namespace {

// Whether `servers` could replace those of `layout`.
bool AreServersValid(const ClusterView& view, const Layout& layout,
                     const std::vector<ServerId>& servers) {
  const auto is_member = [&](ServerId id) { return view.FindServer(id) != nullptr; };
  return servers.size() >= layout.stripe_count && servers.size() <= kMaxServerSetSize &&
         std::ranges::all_of(servers, is_member) &&
         std::set(servers.begin(), servers.end()).size() == servers.size();
}

}  // namespace

// The id was allocated after the reservation's `view_revision`. So until the next change of a
// server or of the floor, it is above the floor and the limits of all repairs, like that of any
// other new file.
Task<Status> CheckReservation(Operation& operation, const ClusterView& view,
                              const FileReservation& reservation, FileReservation current) {
  if (reservation.view_revision < current.view_revision &&
      AreServersValid(view, current.layout, reservation.layout.servers)) {
    SF_CO_ASSIGN_OR_RETURN(
        const bool is_view_compatible,
        co_await CheckOnlyPlacementChanged(operation, reservation.view_revision));
    if (is_view_compatible) {
      current.view_revision = reservation.view_revision;
      current.layout.servers = reservation.layout.servers;
    }
  }
  if (Encode(reservation) != Encode(current)) {
    co_return MakeError(kPreconditionError, "the reservation of file={} is outdated", current.id);
  }
  const std::string key = kFiles.GetKey(current.id);
  if (!operation.is_retry()) {
    operation.Watch(key, 0);
    co_return Status();
  }
  SF_CO_ASSIGN_OR_RETURN(const auto file, co_await operation.Read<FileInfo>(key));
  co_return file.exists() ? MakeError(EINVAL, "the reserved file={} exists", current.id) : Status();
}

void ReservationActivity::RecordUse(TimePoint now) {
  if (now >= burst_end_time_) burst_start_time_ = now;
  burst_end_time_ = now + kIdleTime;
}

Duration ReservationActivity::GetMaxFloorAge(TimePoint now, Duration idle_age) const {
  if (now >= burst_end_time_) return idle_age;
  return now - burst_start_time_ < kMaxFloorDelay ? Duration::max()
                                                  : std::max(idle_age, kMaxFloorDelay);
}

}  // namespace stripeflow::meta
